package io.orgledger.internal.bucket;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.proto.Challenge;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.LossEpoch;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Raises the loss epoch of a cluster whose replicas may be running, and waits until they have read
 * it or no longer trust the previous one. Any of them may take over a key that loses writes
 * afterwards (safety rule 63).
 *
 * @param rootReader returns the roots of all members, by log id
 */
record LossAnnouncement(Bucket bucket, BlockingShard shard, Supplier<Map<Long, Root>> rootReader) {
  /** Also above the interval in which a replica reads the {@code cluster} object. */
  private static final long LEASE_WAIT_NANOS = LossEpoch.LEASE_NANOS + SECONDS.toNanos(1);

  /** Above the time in which a running replica answers a challenge with a root. */
  private static final long CHALLENGE_WAIT_NANOS = SECONDS.toNanos(3);

  /** Returns the roots that no challenge advances, by log id. Their replicas have stopped. */
  Map<Long, Root> findStoppedRoots() {
    Map<Long, Root> roots = new HashMap<>(rootReader.get());
    issueChallenge();
    roots.entrySet().retainAll(rootReader.get().entrySet());
    return roots;
  }

  /** Blocks, and throws if a running replica has not read the epoch. */
  void raiseEpoch() {
    long epochMillis = LossEpoch.computeNextEpoch(bucket.getRecord(), System.currentTimeMillis());
    bucket.updateRecord(
        record -> LossEpoch.raiseEpoch(record, epochMillis, /* mayHaveDelivered= */ true));
    sleepNanos(LEASE_WAIT_NANOS);
    // The roots of release 0.3.0 do not state the epoch.
    if (FeatureLevelStore.getLevel(bucket.getRecord()).isAtLeast(FeatureLevel.LEVEL_4)) {
      checkRunningLogs(epochMillis);
    }
  }

  private void checkRunningLogs(long epochMillis) {
    Map<Long, Root> earlierRoots = rootReader.get();
    issueChallenge();
    for (Root root : rootReader.get().values()) {
      if (root.getState() == LogState.LOG_STATE_OPEN
          && !root.equals(earlierRoots.get(root.getLogId()))
          && root.getLossEpochMillis() < epochMillis) {
        throw Futures.newFailure(
            ("the replica of log %s is running, but has not read the object 'cluster', and could"
                    + " repeat invoice numbers: stop that replica or repair its access to the"
                    + " store, and repeat the command")
                .formatted(ObjectNames.formatLogId(root.getLogId())));
      }
    }
  }

  private void issueChallenge() {
    Challenge challenge =
        Challenge.newBuilder()
            // Replicas look up only a live challenger.
            .setChallenger(MemberRecord.newBuilder().setState(MemberRecord.State.SEALED))
            .setNonce(new SecureRandom().nextLong())
            .build();
    shard.putObject(
        ObjectNames.CHALLENGE, ObjectFormat.CHALLENGE.encode(challenge), PutCondition.NONE);
    sleepNanos(CHALLENGE_WAIT_NANOS);
  }

  private static void sleepNanos(long nanos) {
    try {
      NANOSECONDS.sleep(nanos);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Futures.newFailure("interrupted before the replicas have read the loss epoch");
    }
  }
}
