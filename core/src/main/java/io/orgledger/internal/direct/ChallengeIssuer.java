package io.orgledger.internal.direct;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.Challenge;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Makes every running replica commit once. Concurrent requests share a put. */
final class ChallengeIssuer {
  private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Scheduler scheduler;
  private final StoreClient client;
  private List<Runnable> waitingCallbacks = new ArrayList<>();

  ChallengeIssuer(Scheduler scheduler, StoreClient client) {
    this.scheduler = scheduler;
    this.client = client;
  }

  /** Runs {@code onStored} when the store has accepted a challenge put after this call. */
  void issueChallenge(Runnable onStored) {
    if (waitingCallbacks.isEmpty()) {
      scheduler.schedule(BATCH_DELAY_NANOS, this::putChallenge);
    }
    waitingCallbacks.add(onStored);
  }

  private void putChallenge() {
    List<Runnable> callbacks = waitingCallbacks;
    waitingCallbacks = new ArrayList<>();
    Challenge challenge =
        Challenge.newBuilder()
            // Replicas look up only a live challenger.
            .setChallenger(MemberRecord.newBuilder().setState(MemberRecord.State.SEALED))
            .setNonce(scheduler.getRandom().nextLong())
            .build();
    client.put(
        ObjectNames.CHALLENGE,
        ObjectFormat.CHALLENGE.encode(challenge),
        () -> callbacks.forEach(Runnable::run));
  }
}
