package io.orgledger.internal.balance;

import io.orgledger.internal.balance.RequestCounter.KeyRate;
import io.orgledger.internal.balance.WeightController.Decision;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.Link;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.HotKey;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.LoadReport;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives this replica's {@link Advertisement} from its load, from feature level 3 on. */
public final class Advertiser {
  private static final Logger LOGGER = LoggerFactory.getLogger(Advertiser.class);

  private static final int MAX_PINNED_KEY_COUNT = 4;

  /** A key with this multiple of a peer's whole rate would take the overload with it. */
  private static final int PINNED_RATE_FACTOR = 2;

  /** In periods. An overloaded thread may read no request for several of them. */
  private static final int MAX_DOMINANT_KEY_AGE = 5;

  private final Scheduler scheduler;
  private final ObjectStore store;
  private final MembershipSettings settings;
  private final LocalMember localMember;
  private final MemberTable table;
  private final Overlay overlay;
  private final PeerLinks links;
  private final Consumer<String> sealLog;
  private final RequestCounter requests = new RequestCounter();
  private final WeightController weights = new WeightController();
  private final HotKeySelector hotKeySelector = new HotKeySelector();
  private final LoadClassifier classifier = new LoadClassifier();
  private final Metrics.Counter reductionCount;
  private final Metrics.Counter increaseCount;
  private @Nullable LoadSampler sampler;
  private @Nullable LoadReport load;
  private List<Long> dominantKeyHashes = List.of();
  private int dominantKeyAge;
  private List<Long> pinnedKeyHashes = List.of();
  private Advertisement intended;

  public Advertiser(
      Scheduler scheduler,
      ObjectStore store,
      MembershipSettings settings,
      LocalMember localMember,
      MemberTable table,
      Overlay overlay,
      PeerLinks links,
      Metrics metrics,
      Consumer<String> sealLog) {
    this.sealLog = sealLog;
    this.scheduler = scheduler;
    this.store = store;
    this.settings = settings;
    this.localMember = localMember;
    this.table = table;
    this.overlay = overlay;
    this.links = links;
    intended = Advertisement.of(settings.weight().configured());
    reductionCount = metrics.getCounter("weight_reductions_total");
    increaseCount = metrics.getCounter("weight_increases_total");
    metrics.setGauge("weight_percent", () -> Math.round(100 * weights.getFraction()));
    metrics.setGauge("hot_keys", () -> intended.hotKeys().size());
    metrics.setGauge("queue_delay_micros", () -> load == null ? 0 : load.getQueueDelayMicros());
  }

  public RequestCounter getRequestCounter() {
    return requests;
  }

  /** Returns null before the first period. */
  public @Nullable LoadReport findLoad() {
    return load;
  }

  /** Returns why a load balancer should send no requests here, or null. */
  public @Nullable String findWithdrawalReason() {
    return weights.isWithdrawn()
        ? "it has lowered its weight, being much slower than its peers: it gets too little CPU, or has a hot key"
        : null;
  }

  /** Publishes what has changed, which includes a new log and a rise of the feature level. */
  public void onTick() {
    if (!store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3)) {
      return;
    }
    if (sampler == null) {
      sampler = new LoadSampler(scheduler, this::finishPeriod);
    }
    publishIfChanged();
  }

  private void publishIfChanged() {
    Member self = localMember.getMember();
    int revision = self.advertisement().revision();
    if (self.isLive() && !self.advertisement().equals(intended.withRevision(revision))) {
      table.merge(
          self.withAdvertisement(intended.withRevision(revision + 1)), MemberTable.Source.LOCAL);
    }
  }

  private void finishPeriod(LoadSampler.Period period) {
    RequestCounter.Rates rates =
        requests.finishPeriod(period.seconds(), HotKeySelector.MIN_RETAINED_REQUESTS_PER_SECOND);
    load =
        LoadReport.newBuilder()
            .setQueueDelayMicros(period.meanDelayMicros())
            .setCpuPercent(period.loadPercent())
            .setRequestsPerSecond((int) rates.requestsPerSecond())
            .build();
    WeightController.Fleet fleet = describeFleet();
    LoadClass loadClass =
        classifier.finishPeriod(
            period,
            fleet.computeMedian(LoadReport::getCpuPercent),
            fleet.computeMedian(LoadReport::getQueueDelayMicros));
    if (loadClass == LoadClass.BUSY && intended.loadClass() != LoadClass.BUSY) {
      weights.onBecameBusy();
    }
    if (settings.weight().isAdaptive() && localMember.getMember().state() == Member.State.JOINED) {
      adaptWeight(period, fleet, rates.busiestKeys());
    }
    List<HotKey> hotKeys =
        hotKeySelector.selectKeys(rates.busiestKeys(), period, this::isHotElsewhere);
    double weight = settings.weight().configured();
    intended =
        new Advertisement(
            0, weight, weight * weights.getFraction(), pinnedKeyHashes, hotKeys, loadClass);
    publishIfChanged();
  }

  private void adaptWeight(
      LoadSampler.Period period, WeightController.Fleet fleet, List<KeyRate> busiestKeys) {
    updateDominantKeys(busiestKeys, fleet.computeMedian(LoadReport::getRequestsPerSecond));
    Decision decision = weights.finishPeriod(period, fleet, !dominantKeyHashes.isEmpty());
    double fraction = weights.getFraction();
    if (decision == Decision.KEEP) {
      return;
    }
    if (fraction == 1
        || (decision != Decision.INCREASE
            && period.isShortOfCpu()
            && dominantKeyHashes.isEmpty())) {
      pinnedKeyHashes = List.of();
    } else if (decision == Decision.REDUCE) {
      pinDominantKeys();
    }
    (decision != Decision.INCREASE ? reductionCount : increaseCount).increment();
    LOGGER.info(
        "replica {} changes its weight: percent={} queueDelayMicros={} peerQueueDelayMicros={} pinnedKeyCount={}",
        settings.name(),
        Math.round(100 * fraction),
        period.meanDelayMicros(),
        fleet.computeMedian(LoadReport::getQueueDelayMicros),
        pinnedKeyHashes.size());
    if (decision == Decision.REDUCE_AND_SEAL) {
      sealLog.accept(
          "it gets %d%% of a core, and its events wait for %d ms"
              .formatted(period.cpuPercent(), period.meanDelayMicros() / 1000));
    }
  }

  private void updateDominantKeys(List<KeyRate> busiestKeys, int peerRequestsPerSecond) {
    List<Long> keyHashes =
        busiestKeys.stream()
            .filter(key -> key.requestsPerSecond() > PINNED_RATE_FACTOR * peerRequestsPerSecond)
            .map(KeyRate::keyHash)
            .toList();
    if (!keyHashes.isEmpty() || ++dominantKeyAge > MAX_DOMINANT_KEY_AGE) {
      dominantKeyHashes = keyHashes;
      dominantKeyAge = 0;
    }
  }

  private void pinDominantKeys() {
    pinnedKeyHashes =
        Stream.concat(dominantKeyHashes.stream(), pinnedKeyHashes.stream())
            .distinct()
            .limit(MAX_PINNED_KEY_COUNT)
            .toList();
  }

  private WeightController.Fleet describeFleet() {
    List<LoadReport> peerLoads = new ArrayList<>();
    for (Member peer : overlay.getPeers()) {
      Link link = links.getLink(peer);
      if (peer.state() == Member.State.JOINED
          && !peer.advertisement().isReduced()
          && link.load != null) {
        peerLoads.add(link.load);
      }
    }
    double totalWeight = settings.weight().configured();
    double shedWeight = 0;
    for (Member member : table.getRing().values()) {
      if (member.state() == Member.State.JOINED
          && member.logId() != localMember.getMember().logId()) {
        totalWeight += member.advertisement().configuredWeight();
        shedWeight += member.advertisement().configuredWeight() - member.advertisement().weight();
      }
    }
    return new WeightController.Fleet(
        peerLoads,
        settings.weight().configured() / totalWeight,
        shedWeight / totalWeight,
        table.getMembers().size() > table.getRing().size());
  }

  private boolean isHotElsewhere(long keyHash) {
    return table.getMembers().stream()
        .flatMap(member -> member.advertisement().hotKeys().stream())
        .anyMatch(key -> key.keyHash() == keyHash);
  }
}
