package io.orgledger.internal.health;

import static io.orgledger.internal.peer.TickClock.NEVER;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ShardProbe;
import io.orgledger.internal.store.StoreHealth;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a replica sees of its shards, its log and its process without asking a peer. A symptom is no
 * fault: every replica may have it, or load may cause it. {@link HealthCheck} decides that.
 */
public final class LocalHealthSignals {
  private static final long PAUSE_WINDOW_NANOS = SECONDS.toNanos(8);

  /** Fewer pauses are single events, which the failure detector tolerates or seals. */
  private static final int MIN_PAUSE_COUNT = 5;

  private static final long MIN_PAUSED_NANOS = PAUSE_WINDOW_NANOS / 4;

  /** With the 3 to 5 s of the trials, a fault of an unused shard is found within 10 s. */
  private static final int MIN_IDLE_SHARD_TICKS = 30;

  /**
   * With many shards the probes are this far apart. A larger fleet has more shards, so a fixed
   * interval would make their rate grow with its square.
   */
  private static final int IDLE_TICKS_PER_SHARD = 7;

  /** Averages over about 5 s. */
  private static final double LATE_TICK_WEIGHT = 0.02;

  private record Pause(long endNanos, long durationNanos) {}

  private static final class ShardState {
    long responseCount;
    long failureCount;
    long idleTickCount;

    /** The first tick with a failed or overdue request since the shard's last response. */
    long silenceStartTick = NEVER;

    /** A request has failed or been overdue since the shard was last checked. */
    boolean isSuspect;
  }

  private final Scheduler scheduler;
  private final TickClock clock;
  private final StoreHealth store;
  private final LocalMember localMember;
  private final LongSupplier commitStallNanos;
  private final Supplier<@Nullable FailedCommit> secondaryFailure;
  private final long overdueNanos;
  private final int idleShardTicks;
  private final List<ShardState> shards = new ArrayList<>();
  private final Queue<Pause> pauses = new ArrayDeque<>();
  private long totalPausedNanos;
  private long lastTickNanos;
  private double lateTickShare;
  private long stalledTickCount;
  private int nextShardIndex;

  public LocalHealthSignals(
      Scheduler scheduler,
      TickClock clock,
      StoreHealth store,
      LocalMember localMember,
      LongSupplier commitStallNanos,
      Supplier<@Nullable FailedCommit> secondaryFailure) {
    this.secondaryFailure = secondaryFailure;
    this.scheduler = scheduler;
    this.clock = clock;
    this.store = store;
    this.localMember = localMember;
    this.commitStallNanos = commitStallNanos;
    overdueNanos = clock.suspicionTicks * clock.tickNanos;
    totalPausedNanos = scheduler.getPausedNanos();
    lastTickNanos = scheduler.getNanos();
    int shardCount = store.getShardCount();
    idleShardTicks = Math.max(MIN_IDLE_SHARD_TICKS, IDLE_TICKS_PER_SHARD * shardCount);
    for (int index = 0; index < shardCount; index++) {
      ShardState state = new ShardState();
      state.idleTickCount = (long) index * (idleShardTicks - MIN_IDLE_SHARD_TICKS) / shardCount;
      shards.add(state);
    }
  }

  public void onTick() {
    long nowNanos = scheduler.getNanos();
    long pausedNanos = scheduler.getPausedNanos() - totalPausedNanos;
    totalPausedNanos += pausedNanos;
    boolean isLate = nowNanos - lastTickNanos - pausedNanos >= 2 * clock.tickNanos;
    lateTickShare += LATE_TICK_WEIGHT * ((isLate ? 1 : 0) - lateTickShare);
    lastTickNanos = nowNanos;
    if (pausedNanos > 0) {
      pauses.add(new Pause(nowNanos, pausedNanos));
    }
    pauses.removeIf(pause -> nowNanos - pause.endNanos() > PAUSE_WINDOW_NANOS);
    for (int index = 0; index < shards.size(); index++) {
      ShardState state = shards.get(index);
      updateShard(state, store.getShard(index), nowNanos);
      // A conflict is neither a response nor a failure, so the count can pass one interval.
      if (++state.idleTickCount % idleShardTicks == 0) {
        ShardProbe.sendRead(store, index);
      }
    }
    FailedCommit failed = secondaryFailure.get();
    if (failed != null) {
      shards.get(store.getShardIndex(failed.rootName())).isSuspect = true;
    }
    stalledTickCount = isCommitStalled() ? stalledTickCount + 1 : 0;
    if (stalledTickCount > 0 || describePauses() != null) {
      shards.get(store.getShardIndex(getRootName())).isSuspect = true;
    }
  }

  private void updateShard(ShardState state, StoreHealth.Shard shard, long nowNanos) {
    boolean hasFailed = shard.getFailureCount() != state.failureCount;
    if (hasFailed || shard.getResponseCount() != state.responseCount) {
      state.idleTickCount = 0;
    }
    if (shard.getResponseCount() != state.responseCount) {
      state.silenceStartTick = NEVER;
    } else if (state.silenceStartTick == NEVER
        && (hasFailed || shard.getSilenceNanos(nowNanos) >= overdueNanos)) {
      state.silenceStartTick = clock.getTick();
    }
    state.isSuspect |= hasFailed || shard.getWaitNanos(nowNanos) >= overdueNanos;
    state.responseCount = shard.getResponseCount();
    state.failureCount = shard.getFailureCount();
  }

  /** Returns the suspect shards in turn, silent ones first; -1 if there is none. */
  int takeSuspectShard() {
    boolean hasSilentShard = hasSilentShard(0);
    for (int count = 0; count < shards.size(); count++) {
      int index = nextShardIndex;
      nextShardIndex = (index + 1) % shards.size();
      if (hasSilentShard ? isSilent(index, 0) : shards.get(index).isSuspect) {
        shards.get(index).isSuspect = false;
        return index;
      }
    }
    return -1;
  }

  /** Returns whether a request failed or was overdue {@code minTicks} ago, with no answer since. */
  boolean isSilent(int shardIndex, long minTicks) {
    long startTick = shards.get(shardIndex).silenceStartTick;
    return startTick != NEVER && clock.getTicksSince(startTick) >= minTicks;
  }

  public boolean hasSilentShard(long minTicks) {
    for (int index = 0; index < shards.size(); index++) {
      if (isSilent(index, minTicks)) {
        return true;
      }
    }
    return false;
  }

  public boolean isCommitStalled() {
    return commitStallNanos.getAsLong() >= overdueNanos;
  }

  /** Returns whether a commit has been stalled, and a shard silent, for a seal wait. */
  public boolean isStoreLost() {
    return stalledTickCount >= clock.sealWaitTicks && hasSilentShard(clock.sealWaitTicks);
  }

  /** Returns null unless an attempt of the commit in flight has failed; a slow one may be large. */
  @Nullable String describeCommitFailure() {
    long nowNanos = scheduler.getNanos();
    long stallNanos = commitStallNanos.getAsLong();
    String failure =
        stallNanos == 0 ? null : store.findPutFailure(getRootName(), nowNanos - stallNanos);
    FailedCommit failed =
        failure == null ? secondaryFailure.get() : new FailedCommit(getRootName(), failure);
    return failed == null
        ? null
        : "it cannot commit " + failed.rootName() + " (" + failed.reason() + ")";
  }

  /** Returns null unless the process is paused repeatedly. */
  @Nullable String describePauses() {
    long pausedNanos = pauses.stream().mapToLong(Pause::durationNanos).sum();
    return pauses.size() < MIN_PAUSE_COUNT || pausedNanos < MIN_PAUSED_NANOS
        ? null
        : "its process was paused %d times for %d ms in all"
            .formatted(pauses.size(), NANOSECONDS.toMillis(pausedNanos));
  }

  /** Returns null unless most timers are late. Load may cause that, so it starts no trial. */
  public @Nullable String describeSlowThread() {
    return lateTickShare < 0.5
        ? null
        : "most timers of its protocol thread are over %d ms late: it is overloaded, or gets too little CPU"
            .formatted(NANOSECONDS.toMillis(clock.tickNanos));
  }

  boolean hasRecentPause() {
    return !pauses.isEmpty();
  }

  private String getRootName() {
    return ObjectNames.getRootName(localMember.getMember().logId());
  }
}
