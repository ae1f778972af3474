package io.orgledger.internal.upgrade;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.ReleaseInfo;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.Release;
import io.orgledger.internal.store.StoreClient;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the releases of a replica's members. It fences a member that is below the cluster's
 * feature level, and raises that level once all live members have allowed it for the rise delay.
 */
public final class FeatureLevelMonitor {
  /** Leaves a day for a rollback to the previous release. */
  public static final Duration DEFAULT_RISE_DELAY = Duration.ofHours(24);

  private static final Logger LOGGER = LoggerFactory.getLogger(FeatureLevelMonitor.class);
  private static final long TICK_NANOS = SECONDS.toNanos(1);
  private static final int POLL_INTERVAL_TICKS = 10;

  /**
   * A replica reads the member objects of only this many members, or the GETs of a start would grow
   * with the square of the fleet. One replica suffices to fence a member or to stop a rise, and the
   * pings after a join tell the releases of all members that could allow one.
   */
  private static final int SUCCESSOR_COUNT = 8;

  private final Scheduler scheduler;
  private final StoreClient store;
  private final MemberReleases releases;
  private final Supplier<View> view;
  private final long riseDelayMillis;
  private final Metrics.Counter fencedCount;
  private final Set<Long> fencedLogIds = new HashSet<>();

  /** The members whose release was unknown at the previous tick. Most send a message meanwhile. */
  private Set<Long> silentLogIds = Set.of();

  private long tick;
  private boolean hasFinishedRise;
  private long riseMillis;

  public FeatureLevelMonitor(
      Scheduler scheduler,
      StoreClient store,
      MemberReleases releases,
      Supplier<View> view,
      Duration riseDelay,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.store = store;
    this.releases = releases;
    this.view = view;
    riseDelayMillis = riseDelay.toMillis();
    hasFinishedRise = store.getFeatureLevel() == FeatureLevel.LATEST;
    fencedCount = metrics.getCounter("unsupported_members_fenced_total");
    metrics.setGauge("feature_level", () -> store.getFeatureLevel().getNumber());
    metrics.setGauge("feature_level_rise_time_seconds", () -> riseMillis / 1000);
  }

  /** Runs while the store client is active. */
  public void start() {
    scheduler.schedule(TICK_NANOS, this::runTick);
  }

  private void runTick() {
    releases.retainMembers(view.get());
    List<Member> members = listLiveMembers();
    List<Member> silentMembers =
        selectSuccessors(members).filter(member -> releases.findRelease(member) == null).toList();
    List<Member> unread =
        silentMembers.stream().filter(member -> silentLogIds.contains(member.logId())).toList();
    silentLogIds = silentMembers.stream().map(Member::logId).collect(Collectors.toSet());
    readReleases(unread.iterator());
  }

  /** Returns the next members after this replica in the cyclic order of names. */
  private Stream<Member> selectSuccessors(List<Member> members) {
    return members.stream()
        .sorted(
            Comparator.comparing(
                    (Member member) -> member.name().compareTo(releases.getOwnName()) < 0)
                .thenComparing(Member::name))
        .limit(1 + SUCCESSOR_COUNT);
  }

  private List<Member> listLiveMembers() {
    // A member without a name has no member object, and its monitors seal it.
    return view.get().getMembers().stream()
        .filter(member -> member.isLive() && member.isPrimary() && !member.name().isEmpty())
        .toList();
  }

  /** Returns the version of the release of {@code member}, or null while that is unknown. */
  public @Nullable String findVersion(Member member) {
    ReleaseInfo release = releases.findRelease(member);
    return release == null || release.getVersion().isEmpty() ? null : release.getVersion();
  }

  private void readReleases(Iterator<Member> members) {
    while (members.hasNext()) {
      Member member = members.next();
      if (releases.findRelease(member) == null) {
        MemberReleases.readRelease(
            store,
            MemberCodec.getObjectName(member),
            release -> {
              // The default instance allows no rise, and causes no fence.
              releases.recordRelease(
                  member.logId(), release == null ? ReleaseInfo.getDefaultInstance() : release);
              readReleases(members);
            });
        return;
      }
    }
    listLiveMembers().forEach(this::fenceIfUnsupported);
    if (hasFinishedRise || tick++ % POLL_INTERVAL_TICKS != 0) {
      start();
      return;
    }
    new FeatureLevelRise(store).updateRecord(this::advanceRise, this::finishPoll);
  }

  private void fenceIfUnsupported(Member member) {
    ReleaseInfo release = releases.findRelease(member);
    if (release == null
        || release.getMaxFeatureLevel() == 0
        || Release.supportsLevel(release, store.getFeatureLevel())
        || !fencedLogIds.add(member.logId())) {
      return;
    }
    fencedCount.increment();
    LOGGER.error(
        "fencing replica {} at {}: its release is {}, which does not support the cluster's feature level {}",
        member.name(),
        member.address(),
        release.getVersion(),
        store.getFeatureLevel().getNumber());
    new ReplicaFence(store).fenceMember(member, () -> {});
  }

  private ClusterRecord advanceRise(ClusterRecord record) {
    riseMillis = 0;
    List<@Nullable ReleaseInfo> live =
        listLiveMembers().stream().<@Nullable ReleaseInfo>map(releases::findRelease).toList();
    if (FeatureLevelStore.getLevel(record) == FeatureLevel.LATEST) {
      return record;
    }
    if (live.stream().anyMatch(release -> release != null && !Release.allowsRise(release))) {
      return record.toBuilder().clearRiseAllowedSinceMillis().build();
    }
    long sinceMillis = record.getRiseAllowedSinceMillis();
    riseMillis = sinceMillis == 0 ? 0 : sinceMillis + riseDelayMillis;
    if (live.isEmpty() || live.contains(null)) {
      return record;
    }
    // One wrong clock does not shorten the delay.
    long wallMillis = scheduler.getWallMillis();
    long storeMillis = store.getClockMillis() == 0 ? wallMillis : store.getClockMillis();
    long latestMillis = Math.max(wallMillis, storeMillis);
    if (sinceMillis == 0 || sinceMillis > latestMillis) {
      return record.toBuilder().setRiseAllowedSinceMillis(latestMillis).build();
    }
    return Math.min(wallMillis, storeMillis) >= riseMillis
        ? FeatureLevelRise.raiseLevel(record)
        : record;
  }

  private void finishPoll() {
    hasFinishedRise = store.getFeatureLevel() == FeatureLevel.LATEST;
    start();
  }
}
