package io.orgledger.internal.membership;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.StoreClient;

/**
 * What all parts of one replica's membership share.
 *
 * <p>Timeouts are counted in ticks, two per ping interval. A pause of this process, however long,
 * counts as one tick, so a replica that is slow itself is slower to suspect others.
 */
final class MembershipContext {
  static final int PING_INTERVAL_TICKS = 2;

  /** A tick so long before the first that every timeout since then has expired. */
  static final long NEVER = Long.MIN_VALUE / 2;

  final Scheduler scheduler;
  final ObjectStore store;
  final StoreClient storeClient;
  final Metrics metrics;
  final MembershipSettings settings;
  final MemberTable table = new MemberTable();
  final long tickNanos;
  final long suspicionTicks;
  final long sealWaitTicks;

  long tick;
  boolean stopped;

  private Member self;
  private MemberRecord selfRecord;

  MembershipContext(
      Scheduler scheduler, ObjectStore store, Metrics metrics, MembershipSettings settings) {
    this.scheduler = scheduler;
    this.store = store;
    this.metrics = metrics;
    this.settings = settings;
    storeClient = new StoreClient(store, scheduler, () -> !stopped);
    tickNanos = settings.pingIntervalNanos() / PING_INTERVAL_TICKS;
    suspicionTicks = toTicks(settings.suspicionTimeoutNanos());
    sealWaitTicks = toTicks(settings.sealWaitNanos());
    self = new Member(0, settings.name(), 0, settings.address(), Member.State.SEALED);
    selfRecord = MemberCodec.toRecord(self);
  }

  /** Returns this replica's latest log, which has log id 0 before the first. */
  Member getSelf() {
    return self;
  }

  MemberRecord getSelfRecord() {
    return selfRecord;
  }

  void setSelf(Member member) {
    self = member;
    selfRecord = MemberCodec.toRecord(member);
  }

  long toTicks(long nanos) {
    return (nanos + tickNanos - 1) / tickNanos;
  }

  long getTicksSince(long earlierTick) {
    return tick - earlierTick;
  }

  /** Runs {@code task} after {@code delayNanos}, unless membership has stopped by then. */
  void schedule(long delayNanos, Runnable task) {
    scheduler.schedule(
        delayNanos,
        () -> {
          if (!stopped) {
            task.run();
          }
        });
  }
}
