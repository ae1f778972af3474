package io.orgledger.internal.balance;

import static io.orgledger.internal.balance.YieldRule.computeMedian;
import static java.util.Objects.requireNonNull;

import io.orgledger.internal.balance.WeightController.Decision;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.peer.Overlay;
import io.orgledger.internal.peer.PeerLinks;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.HotKey;
import io.orgledger.internal.placement.KeyAssignment;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.LoadReport;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectStore;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives this replica's {@link Advertisement} from its load, from feature level 3 on. */
public final class Advertiser {
  private static final Logger LOGGER = LoggerFactory.getLogger(Advertiser.class);

  /** Among fewer members, one hot key makes the others look spare. */
  private static final double MAX_ASSIGNING_SHARE = 1.0 / 8;

  /** Before a dominant key leaves. A withdrawal takes effect within the first of them. */
  private static final int STRAINED_PERIOD_COUNT = 2;

  /** Without a load balancer's requests, a higher load leaves no margin for stolen time. */
  private static final int MAX_WITHDRAWN_LOAD_PERCENT = 70;

  /**
   * In this period and the previous one. Without them, as with Java clients, little would leave.
   */
  private static final int MIN_WITHDRAWAL_FORWARD_COUNT = 100;

  private final Scheduler scheduler;
  private final ObjectStore store;
  private final MembershipSettings settings;
  private final LocalMember localMember;
  private final MemberTable table;
  private final FleetObserver observer;
  private final Consumer<String> sealLog;
  private final RequestCounter requests = new RequestCounter();
  private final WeightController weights = new WeightController();
  private final HotKeySelector hotKeySelector = new HotKeySelector();
  private final LoadClassifier classifier = new LoadClassifier();
  private final StolenTimeDetector stolenTime = new StolenTimeDetector();
  private final IdleDetector idleness = new IdleDetector();
  private final KeyPins pins = new KeyPins();
  private final WithdrawalController withdrawals = new WithdrawalController();
  private final SealController seals = new SealController();
  private final Metrics.Counter forwardCount;
  private final Metrics.Counter withdrawalCount;
  private final Metrics.Counter assignmentCount;
  private final Metrics.Counter reductionCount;
  private final Metrics.Counter increaseCount;
  private @Nullable LoadSampler sampler;
  private @Nullable LoadReport load;
  private long logId;
  private boolean hasFault;
  private int strainedPeriodCount;
  private long forwardsBeforePeriod;
  private long forwardsBeforePreviousPeriod;
  private List<HotKey> hotKeys = List.of();
  private LoadClass loadClass = LoadClass.NORMAL;

  public Advertiser(
      Scheduler scheduler,
      TickClock clock,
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
    observer = new FleetObserver(clock, store, settings, localMember, table, overlay, links);
    reductionCount = metrics.getCounter("weight_reductions_total");
    increaseCount = metrics.getCounter("weight_increases_total");
    metrics.setGauge("weight_percent", () -> Math.round(100 * weights.getFraction()));
    metrics.setGauge("hot_keys", () -> hotKeys.size());
    metrics.setGauge("pinned_keys", () -> pins.getPinnedKeyHashes().size());
    forwardCount = metrics.getCounter("forwards_total");
    withdrawalCount = metrics.getCounter("withdrawals_total");
    assignmentCount = metrics.getCounter("key_assignments_total");
    table.addListener((member, source) -> updateAssignments(member));
    metrics.setGauge("queue_delay_micros", () -> load == null ? 0 : load.getQueueDelayMicros());
  }

  public RequestCounter getRequestCounter() {
    return requests;
  }

  /** Returns null before the first period. */
  public @Nullable LoadReport findLoad() {
    boolean hasBacklog = isWithdrawn() || (sampler != null && sampler.wasLatestSampleDelayed());
    return load != null && hasBacklog ? load.toBuilder().setHasBacklog(true).build() : load;
  }

  /** Returns whether a load balancer should send no requests here. */
  public boolean isWithdrawn() {
    return withdrawals.isWithdrawn() || hasShedMostKeys();
  }

  public boolean hasShedMostKeys() {
    return weights.isWithdrawn();
  }

  /**
   * Returns whether the replica may give up its keys for the fault that {@link #onTick} has
   * reported. Below feature level 3 no member reports its load, so the fault alone decides.
   */
  public boolean mayYieldForFault() {
    return sampler == null || seals.isYielding();
  }

  /** Must precede the state {@code DRAINING}, so that peers learn of both together. */
  public void onDrainStarting() {
    if (pins.hasDominantKey()) {
      reportAssignments(pins.assignAllKeys(observer.rankSuccessors(LoadClass.BUSY)));
      publishIfChanged();
    }
  }

  /**
   * Publishes what has changed, which includes a new log and a rise of the feature level.
   *
   * @param hasFault whether a peer would serve this replica's keys better
   */
  public void onTick(boolean hasFault) {
    if (!store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3)) {
      return;
    }
    if (sampler == null) {
      sampler = new LoadSampler(scheduler, this::finishPeriod, this::withdrawIfUseful);
    }
    this.hasFault = hasFault;
    seals.onTick(hasFault, localMember.getMember().isLive());
    publishIfChanged();
  }

  private LoadClass selectLoadClass() {
    LoadClass claim = weights.findClaim();
    return Collections.max(
        List.of(
            stolenTime.isStolen() ? LoadClass.BUSY : loadClass,
            withdrawals.isWithdrawn() ? withdrawals.getLoadClass() : loadClass,
            hasFault && seals.mayClaim() ? LoadClass.IMPAIRED : loadClass,
            claim != null ? claim : loadClass));
  }

  private void publishIfChanged() {
    Member self = localMember.getMember();
    if (self.logId() != logId) {
      logId = self.logId();
      pins.clear();
    }
    double weight = settings.weight().configured();
    var intended =
        new Advertisement(
            0,
            weight,
            weight * weights.getFraction(),
            pins.getPinnedKeyHashes(),
            hotKeys,
            selectLoadClass(),
            pins.getAssignments());
    int revision = self.advertisement().revision();
    if (self.isLive() && !self.advertisement().equals(intended.withRevision(revision))) {
      table.merge(
          self.withAdvertisement(intended.withRevision(revision + 1)), MemberTable.Source.LOCAL);
    }
  }

  private void finishPeriod(LoadSampler.Period period) {
    forwardsBeforePreviousPeriod = forwardsBeforePeriod;
    forwardsBeforePeriod = forwardCount.getValue();
    RequestCounter.Rates rates =
        requests.finishPeriod(period.seconds(), HotKeySelector.MIN_RETAINED_REQUESTS_PER_SECOND);
    YieldRule rule = observer.createYieldRule();
    List<LoadReport> peerLoads = observer.listJoinedLoads();
    if (!peerLoads.isEmpty()) {
      stolenTime.finishPeriod(period, computeMedian(peerLoads, LoadReport::getQueueDelayMicros));
    }
    load =
        LoadReport.newBuilder()
            .setQueueDelayMicros(period.meanDelayMicros())
            .setStolenDelayMicros(stolenTime.getDelayMicros())
            .setCpuPercent(period.loadPercent())
            .setForeignCpuPercent(period.loadPercent() - period.cpuPercent())
            .setRequestsPerSecond((int) rates.requestsPerSecond())
            .build();
    LoadClass previousClass = loadClass;
    // Without its requests a slow machine would look spare, also just after its return.
    loadClass =
        withdrawals.isWithdrawn()
            ? loadClass
            : classifier.finishPeriod(
                period,
                computeMedian(peerLoads, LoadReport::getCpuPercent),
                computeMedian(peerLoads, LoadReport::getQueueDelayMicros));
    if (loadClass == LoadClass.BUSY && previousClass != LoadClass.BUSY) {
      weights.onBecameBusy();
    }
    if (stolenTime.isStolen()) {
      withdrawIfUseful();
      withdrawals.extendWithdrawal();
    }
    idleness.finishPeriod(period, rates.requestsPerSecond(), rule.peerLoads());
    withdrawals.finishPeriod(rule);
    withdrawals.returnIfIdle(idleness.getIdlePeriodCount());
    seals.finishPeriod(hasFault, weights.getFraction(), rule);
    boolean isDelayed = period.isDelayed() || stolenTime.isStolen();
    pins.finishPeriod(
        mayPinKeys() ? rates.busiestKeys() : List.of(),
        peerLoads.isEmpty()
            ? KeyPins.UNKNOWN_RATE
            : computeMedian(peerLoads, LoadReport::getRequestsPerSecond),
        isDelayed);
    if (isAdapting()) {
      assignKeysIfStrained(isDelayed, period.loadPercent(), rule);
      adaptWeight(period, rule);
    } else {
      weights.skipPeriod();
    }
    hotKeys = hotKeySelector.selectKeys(rates.busiestKeys(), period, observer::isHotElsewhere);
    publishIfChanged();
  }

  private boolean isAdapting() {
    return settings.weight().isAdaptive()
        && localMember.getMember().state().compareTo(Member.State.JOINED) <= 0;
  }

  private boolean mayPinKeys() {
    return isAdapting() && localMember.getMember().state() == Member.State.JOINED;
  }

  private void withdrawIfUseful() {
    if (isAdapting()
        && !withdrawals.isWithdrawn()
        && forwardCount.getValue() - forwardsBeforePreviousPeriod >= MIN_WITHDRAWAL_FORWARD_COUNT
        && withdrawals.tryWithdraw(
            observer.createYieldRule(),
            observer.countNeighborsWithBacklog(),
            load != null && load.getQueueDelayMicros() >= LoadSampler.MIN_SATURATED_DELAY_MICROS)) {
      withdrawalCount.increment();
      weights.onLoadMoved();
      LOGGER.info(
          "replica {} is delayed, and asks for no requests: stolenDelayMicros={}",
          settings.name(),
          stolenTime.getDelayMicros());
    }
  }

  private void assignKeysIfStrained(boolean isDelayed, int loadPercent, YieldRule rule) {
    boolean isStrained = isDelayed || (isWithdrawn() && loadPercent > MAX_WITHDRAWN_LOAD_PERCENT);
    strainedPeriodCount = isStrained && rule.hasCalmPeers() ? strainedPeriodCount + 1 : 0;
    if (strainedPeriodCount >= STRAINED_PERIOD_COUNT
        && pins.hasDominantKey()
        && rule.computeOwnShare() <= MAX_ASSIGNING_SHARE) {
      LoadClass maxClass = isDelayed ? LoadClass.NORMAL : LoadClass.SPARE;
      reportAssignments(pins.assignMovableKeys(observer.rankSuccessors(maxClass), isDelayed));
    }
  }

  private void reportAssignments(List<KeyAssignment> assignments) {
    for (KeyAssignment assignment : assignments) {
      assignmentCount.increment();
      weights.onLoadMoved();
      LOGGER.info(
          "replica {} assigns a dominant key: keyHash={} successor={}",
          settings.name(),
          Long.toHexString(assignment.keyHash()),
          requireNonNull(table.findMember(assignment.logId())).name());
    }
  }

  private void updateAssignments(Member member) {
    pins.closeAssignments(member);
    for (KeyAssignment assignment : member.advertisement().assignments()) {
      if (assignment.logId() == logId && member.isLive() && mayPinKeys()) {
        pins.adoptKey(assignment);
        weights.onLoadMoved();
      }
    }
  }

  private void adaptWeight(LoadSampler.Period period, YieldRule rule) {
    Decision decision = weights.finishPeriod(period, rule, pins.hasDominantKey());
    if (decision == Decision.KEEP) {
      decision = weights.restoreIfIdle(idleness.getIdlePeriodCount());
    }
    double fraction = weights.getFraction();
    if (decision == Decision.KEEP) {
      return;
    }
    (decision != Decision.INCREASE ? reductionCount : increaseCount).increment();
    LOGGER.info(
        "replica {} changes its weight: percent={} queueDelayMicros={} peerQueueDelayMicros={} pinnedKeyCount={}",
        settings.name(),
        Math.round(100 * fraction),
        period.meanDelayMicros(),
        rule.computeMedian(LoadReport::getQueueDelayMicros),
        pins.getPinnedKeyHashes().size());
    if (decision == Decision.REDUCE_AND_SEAL) {
      sealLog.accept(
          "it gets %d%% of a core, and its events wait for %d ms"
              .formatted(period.cpuPercent(), period.meanDelayMicros() / 1000));
    }
  }
}
