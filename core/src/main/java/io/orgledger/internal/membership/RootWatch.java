package io.orgledger.internal.membership;

import static io.orgledger.internal.peer.TickClock.NEVER;

import io.orgledger.internal.peer.Link;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.proto.Reachability;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Polls the root of one suspect, and seals it if it does not advance. */
final class RootWatch {
  private static final int FAST_POLL_TICKS = 2;
  private static final int SLOW_POLL_TICKS = 6;
  private static final int UNREADABLE_POLL_TICKS = 100;

  /** The root of a working suspect advances within this time; if not, probing goes past it. */
  private static final int PRESUMED_DEAD_TICKS = 4;

  /** The decisions that depend on more than this suspect. */
  interface Policy {
    /** Returns why the log may be sealed if its root is unchanged, or null if it may not. */
    LogSealer.@Nullable Reason findSealReason(RootWatch watch);

    /** Returns whether this replica is the first to seal, and may do so by the end of a fence. */
    boolean expectsSeal(RootWatch watch);
  }

  final Link link;

  /** The suspect was pinging this replica as its neighbor, so it commits without a challenge. */
  final boolean isMutual;

  /** The start of the short wait that follows a refused connection, or {@code NEVER}. */
  long refusalTick = NEVER;

  private final TickClock clock;
  private final LogSealer sealer;
  private final HeartbeatRequest challenge;
  private final RootHeartbeat heartbeat;
  private final Policy policy;

  private LogSealer.@Nullable Open baseline;

  /** The fence of {@link #baseline}, from its start until the outcome of its seal. */
  private @Nullable RootFence fence;

  private long firstSequence;
  private long baselineTick;
  private long lastReadTick = NEVER;
  private long lastAdvanceTick = NEVER;

  /** The healthy tick count from which the suspect has had a reason to advance its root. */
  private long waitStart = NEVER;

  /** The healthy tick count at the start of the pending read, or {@code NEVER} without one. */
  private long readStart = NEVER;

  private boolean requestInFlight;
  private boolean readRequested;
  private boolean unreadable;
  private boolean wasUnreadable;
  private boolean cancelled;

  RootWatch(
      TickClock clock,
      LogSealer sealer,
      HeartbeatRequest challenge,
      RootHeartbeat heartbeat,
      Policy policy,
      Link link,
      boolean isMutual) {
    this.clock = clock;
    this.sealer = sealer;
    this.challenge = challenge;
    this.heartbeat = heartbeat;
    this.policy = policy;
    this.link = link;
    this.isMutual = isMutual;
  }

  void cancel() {
    cancelled = true;
  }

  boolean isRequestInFlight() {
    return requestInFlight;
  }

  boolean isUnreadable() {
    return unreadable;
  }

  /** Returns whether a read is overdue although this replica's own commits succeed. */
  boolean hasReadTimedOut() {
    return readStart != NEVER
        && heartbeat.getHealthyTickCount() - readStart >= challenge.getRootReadTimeoutTicks();
  }

  /** Returns for how many healthy ticks the root has stayed unchanged although it should not. */
  long getStalledTicks() {
    return waitStart == NEVER ? 0 : heartbeat.getHealthyTickCount() - waitStart;
  }

  /** A killed process may have had one put in flight, so a second one proves that it runs. */
  boolean hasAdvancedTwice() {
    return baseline != null && baseline.root().getSequence() > firstSequence + 1;
  }

  boolean isAdvancing() {
    return clock.getTicksSince(lastAdvanceTick) <= challenge.getAnswerTicks();
  }

  boolean isPresumedDead() {
    return unreadable
        || (!isAdvancing()
            && (link.refused
                || (baseline != null && lastReadTick - baselineTick >= PRESUMED_DEAD_TICKS)));
  }

  Reachability getPublishedReachability() {
    return baseline == null ? Reachability.getDefaultInstance() : baseline.root().getReachability();
  }

  boolean isReadDue() {
    long ageTicks = clock.getTicksSince(lastReadTick);
    if (unreadable) {
      return !requestInFlight && ageTicks >= UNREADABLE_POLL_TICKS;
    }
    // In a partition, writes wait until one side has read the other's count, and then its seal.
    boolean isInPartition =
        (isMutual && isAdvancing())
            || (getPublishedReachability().getMemberCount() > 0 && !isPresumedDead());
    int intervalTicks = isInPartition ? 1 : isMutual ? FAST_POLL_TICKS : SLOW_POLL_TICKS;
    return !requestInFlight && ageTicks >= intervalTicks;
  }

  /** Reads the root now, or after the request in flight. */
  void readRoot() {
    if (requestInFlight) {
      readRequested = true;
      return;
    }
    requestInFlight = true;
    readRequested = false;
    lastReadTick = clock.getTick();
    readStart = heartbeat.getHealthyTickCount();
    sealer.readRoot(link.logId, baseline, this::onRootStatus);
  }

  /**
   * Starts the fence or the seal that is due. The seal needs no further read, since its put fails
   * if the root has changed. With a request in flight, its response repeats this call.
   */
  void sealIfDue() {
    LogSealer.Open root = baseline;
    if (root == null || requestInFlight || unreadable || cancelled) {
      return;
    }
    LogSealer.Reason reason = policy.findSealReason(this);
    boolean isUrgent = !wasUnreadable && policy.expectsSeal(this);
    if (fence == null && (reason != null || isUrgent)) {
      fence =
          sealer.startFence(
              link.logId, root, () -> !cancelled && hasBaseline(root.etag()), isUrgent);
    }
    if (fence != null && reason != null) {
      requestInFlight = true;
      sealer.finishSeal(
          link.logId,
          fence,
          reason,
          status -> {
            fence = null;
            onRootStatus(status);
          });
    }
  }

  private void onRootStatus(LogSealer.RootStatus status) {
    requestInFlight = false;
    readStart = NEVER;
    unreadable = status instanceof LogSealer.Unreadable;
    wasUnreadable |= unreadable;
    cancelled |= status instanceof LogSealer.Ended;
    if (cancelled || !(status instanceof LogSealer.Open open)) {
      return;
    }
    if (!open.equals(baseline)) {
      restartWait(open);
    }
    sealIfDue();
    if (readRequested && !requestInFlight) {
      readRoot();
    }
  }

  private boolean hasBaseline(@Nullable String etag) {
    return baseline != null && Objects.equals(baseline.etag(), etag);
  }

  private void restartWait(LogSealer.Open root) {
    if (baseline == null) {
      firstSequence = root.root().getSequence();
    } else {
      lastAdvanceTick = clock.getTick();
    }
    baseline = root;
    fence = null;
    sealer.closeAttachment(root);
    baselineTick = clock.getTick();
    waitStart = isMutual ? heartbeat.getHealthyTickCount() : NEVER;
    if (!isMutual) {
      String etag = root.etag();
      challenge.issueChallenge(
          () -> {
            if (hasBaseline(etag)) {
              waitStart = heartbeat.getHealthyTickCount();
            }
          });
    }
  }
}
