package io.orgledger.internal.membership;

import static io.orgledger.internal.peer.TickClock.NEVER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.Throttle;
import io.orgledger.internal.peer.TickClock;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.Challenge;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A request through the store that all replicas advance their roots once. An idle replica writes
 * nothing and only misses its own neighbors, so without this a replica that it does not know, such
 * as one that joins behind a firewall, could not tell it from a dead one.
 */
final class HeartbeatRequest {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeartbeatRequest.class);
  private static final int POLL_INTERVAL_TICKS = 10;

  /** Covers the read of the challenge and the tick at which the answering commit starts. */
  private static final int ANSWER_MARGIN_TICKS = 2;

  private static final long MIN_PUT_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /**
   * A replica that has put a challenge relies on those of others for one tick per this many
   * members, if it sees any. Every replica may have a suspect, and one challenge serves them all.
   */
  private static final int MEMBERS_PER_SHARING_TICK = 5;

  /** A callback, and the number of polls that had started before it was added. */
  private record Waiter(Runnable onStored, long pollCount) {}

  private final Scheduler scheduler;
  private final Lifetime lifetime;
  private final TickClock clock;
  private final ObjectStore store;
  private final StoreClient storeClient;
  private final LocalMember localMember;
  private final MemberTable table;
  private final Metrics metrics;
  private final Consumer<Member> onChallenger;
  private final Throttle putThrottle;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long pollCount;
  private long lastAnsweredPollNumber;
  private long lastPutTick = NEVER;
  private long lastNonce;

  /** The tick of the latest poll if that found a new challenge of another replica. */
  private long otherChallengeTick = NEVER;

  private boolean putInFlight;
  private boolean pollInFlight;
  private long lastPollTick = NEVER;
  private @Nullable String lastEtag;
  private @Nullable Member successor;

  HeartbeatRequest(
      Scheduler scheduler,
      Lifetime lifetime,
      TickClock clock,
      ObjectStore store,
      StoreClient storeClient,
      LocalMember localMember,
      MemberTable table,
      Metrics metrics,
      Consumer<Member> onChallenger) {
    this.scheduler = scheduler;
    this.lifetime = lifetime;
    this.clock = clock;
    this.store = store;
    this.storeClient = storeClient;
    this.localMember = localMember;
    this.table = table;
    this.metrics = metrics;
    this.onChallenger = onChallenger;
    putThrottle = new Throttle(scheduler, MIN_PUT_INTERVAL_NANOS, this::putChallenge);
  }

  /** Returns the time after a challenge within which every working replica has committed. */
  long getAnswerTicks() {
    return POLL_INTERVAL_TICKS + ANSWER_MARGIN_TICKS + clock.sealWaitTicks;
  }

  /** Returns how long a join waits for one read of a silent peer's root. */
  long getRootReadTimeoutTicks() {
    return 2 * getAnswerTicks();
  }

  /** Runs {@code onStored} when the store has accepted a challenge put after this call. */
  void issueChallenge(Runnable onStored) {
    waiters.add(new Waiter(onStored, pollCount));
    putThrottle.requestRun();
  }

  /** Names {@code self}, whose log is not open yet, in a challenge, which stops its predecessor. */
  void announceSuccessor(Member self) {
    successor = self;
    issueChallenge(() -> {});
  }

  /** Polls for a challenge, which also shows an idle replica that it has lost the store. */
  void pollIfDue(RootHeartbeat heartbeat) {
    long ageTicks = clock.getTicksSince(lastPollTick);
    if (pollInFlight && ageTicks % POLL_INTERVAL_TICKS == clock.suspicionTicks + 1) {
      // Stands for the answers to the challenges that the overdue poll may miss.
      heartbeat.requestCommit();
    }
    if (pollInFlight || ageTicks < POLL_INTERVAL_TICKS) {
      return;
    }
    pollInFlight = true;
    lastPollTick = clock.getTick();
    long pollNumber = ++pollCount;
    store.get(
        new GetRequest(ObjectNames.CHALLENGE, 0, 0, lastEtag),
        result -> {
          pollInFlight = false;
          otherChallengeTick = NEVER;
          if (result instanceof Failed) {
            // The poll may have missed a challenge.
            heartbeat.requestCommit();
            return;
          }
          long previousPollNumber = lastAnsweredPollNumber;
          lastAnsweredPollNumber = pollNumber;
          if (result instanceof Found found && lifetime.isActive()) {
            boolean isNew = !found.etag().equals(lastEtag);
            lastEtag = found.etag();
            heartbeat.requestCommit();
            mergeChallenger(found.body());
            if (isNew) {
              // This challenge was stored after the previous poll had begun.
              takeWaiters(previousPollNumber).forEach(Runnable::run);
            }
          }
        });
  }

  private void mergeChallenger(ByteString body) {
    try {
      Challenge challenge =
          ObjectFormat.CHALLENGE.decode(ObjectNames.CHALLENGE, body, Challenge.parser());
      otherChallengeTick = challenge.getNonce() == lastNonce ? NEVER : clock.getTick();
      onChallenger.accept(MemberCodec.fromRecord(challenge.getChallenger()));
    } catch (CorruptObjectException e) {
      LOGGER.error("cannot identify the sender of a liveness challenge: {}", e.getMessage());
    }
  }

  /** Removes the callbacks that were added before the poll {@code pollNumber} began. */
  private List<Runnable> takeWaiters(long pollNumber) {
    List<Runnable> callbacks = new ArrayList<>();
    while (!waiters.isEmpty() && waiters.element().pollCount() < pollNumber) {
      callbacks.add(waiters.remove().onStored());
    }
    return callbacks;
  }

  private boolean reliesOnOtherChallenges() {
    return clock.getTicksSince(otherChallengeTick) <= POLL_INTERVAL_TICKS + ANSWER_MARGIN_TICKS
        && clock.getTicksSince(lastPutTick) < table.getRing().size() / MEMBERS_PER_SHARING_TICK;
  }

  private void putChallenge() {
    if (putInFlight || waiters.isEmpty()) {
      return;
    }
    Member self = localMember.getMember();
    Member challenger =
        successor != null && successor.generation() > self.generation() ? successor : self;
    if (challenger.equals(self) && reliesOnOtherChallenges()) {
      putThrottle.requestRun();
      return;
    }
    putInFlight = true;
    lastPutTick = clock.getTick();
    lastNonce = scheduler.getRandom().nextLong();
    List<Runnable> callbacks = takeWaiters(Long.MAX_VALUE);
    metrics.getCounter("liveness_challenges_total").increment();
    Challenge challenge =
        Challenge.newBuilder()
            .setChallenger(MemberCodec.toRecord(challenger))
            .setNonce(lastNonce)
            .build();
    storeClient.put(
        ObjectNames.CHALLENGE,
        ObjectFormat.CHALLENGE.encode(challenge),
        () -> {
          putInFlight = false;
          callbacks.forEach(Runnable::run);
          if (!waiters.isEmpty()) {
            putThrottle.requestRun();
          }
        });
  }
}
