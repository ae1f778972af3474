package io.orgledger.internal.membership;

import static io.orgledger.internal.peer.TickClock.NEVER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberCodec;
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
import java.util.ArrayList;
import java.util.List;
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

  private final Scheduler scheduler;
  private final Lifetime lifetime;
  private final TickClock clock;
  private final ObjectStore store;
  private final StoreClient storeClient;
  private final LocalMember localMember;
  private final Metrics metrics;
  private final Consumer<Member> onChallenger;
  private final Throttle putThrottle;
  private List<Runnable> waitingCallbacks = new ArrayList<>();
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
      Metrics metrics,
      Consumer<Member> onChallenger) {
    this.scheduler = scheduler;
    this.lifetime = lifetime;
    this.clock = clock;
    this.store = store;
    this.storeClient = storeClient;
    this.localMember = localMember;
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
    waitingCallbacks.add(onStored);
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
    if (pollInFlight && ageTicks > clock.suspicionTicks) {
      heartbeat.requestCommit();
    }
    if (pollInFlight || ageTicks < POLL_INTERVAL_TICKS) {
      return;
    }
    pollInFlight = true;
    lastPollTick = clock.getTick();
    store.get(
        new GetRequest(ObjectNames.CHALLENGE, 0, 0, lastEtag),
        result -> {
          pollInFlight = false;
          if (result instanceof Failed) {
            // The poll may have missed a challenge.
            heartbeat.requestCommit();
          } else if (result instanceof Found found && lifetime.isActive()) {
            lastEtag = found.etag();
            heartbeat.requestCommit();
            mergeChallenger(found.body());
          }
        });
  }

  private void mergeChallenger(ByteString body) {
    try {
      Challenge challenge =
          ObjectFormat.CHALLENGE.decode(ObjectNames.CHALLENGE, body, Challenge.parser());
      onChallenger.accept(MemberCodec.fromRecord(challenge.getChallenger()));
    } catch (CorruptObjectException e) {
      LOGGER.error("cannot identify the sender of a liveness challenge: {}", e.getMessage());
    }
  }

  private void putChallenge() {
    if (putInFlight || waitingCallbacks.isEmpty()) {
      return;
    }
    putInFlight = true;
    List<Runnable> callbacks = waitingCallbacks;
    waitingCallbacks = new ArrayList<>();
    metrics.getCounter("liveness_challenges_total").increment();
    Member self = localMember.getMember();
    Member challenger =
        successor != null && successor.generation() > self.generation() ? successor : self;
    Challenge challenge =
        Challenge.newBuilder()
            .setChallenger(MemberCodec.toRecord(challenger))
            .setNonce(scheduler.getRandom().nextLong())
            .build();
    storeClient.put(
        ObjectNames.CHALLENGE,
        ObjectFormat.CHALLENGE.encode(challenge),
        () -> {
          putInFlight = false;
          callbacks.forEach(Runnable::run);
          if (!waitingCallbacks.isEmpty()) {
            putThrottle.requestRun();
          }
        });
  }
}
