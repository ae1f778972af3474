package io.orgledger.testkit.load;

import io.netty.channel.EventLoop;
import io.orgledger.testkit.load.Answer.Status;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Batches, sends and retries the operations of one generator thread, to which it is confined. */
final class LoadWorker {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int MAX_BACKOFF_DOUBLINGS = 5;
  private static final int MAX_OUTSTANDING_COUNT = 500_000;
  private static final int MAX_QUANTITY = 1_000;

  private record Retry(long dueNanos, Operation operation) {}

  private final EventLoop eventLoop;
  private final LoadSettings settings;
  private final AnswerRecorder recorder;
  private final Transport transport;

  /** Not seeded: a run with an earlier run's seed must not repeat its request ids. */
  private final SplittableRandom random =
      new SplittableRandom(UUID.randomUUID().getLeastSignificantBits());

  private final PriorityQueue<Retry> retries =
      new PriorityQueue<>(Comparator.comparingLong(Retry::dueNanos));
  private final List<Operation> batch = new ArrayList<>();
  private CompletableFuture<Void> phase = CompletableFuture.completedFuture(null);
  private @Nullable OperationSource source;
  private Instant timestamp = Instant.EPOCH;
  private boolean retriesRefusals;
  private long minBackoffNanos;
  private int outstandingCount;

  LoadWorker(
      EventLoop eventLoop,
      LoadSettings settings,
      AnswerRecorder recorder,
      Transport.Factory transports) {
    this.eventLoop = eventLoop;
    this.settings = settings;
    this.recorder = recorder;
    transport = transports.create(eventLoop, settings.meter(), this::handleAnswer);
  }

  /** Runs a phase, which ends when all of its operations have. Callable from any thread. */
  CompletableFuture<Void> runPhase(
      OperationSource phaseSource, boolean retriesRefusals, long minBackoffNanos) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    eventLoop.execute(
        () -> {
          source = phaseSource;
          this.retriesRefusals = retriesRefusals;
          this.minBackoffNanos = minBackoffNanos;
          phase = completion;
          runTick(EpochClock.getNanos());
        });
    return completion;
  }

  /** Ends the arrivals of the current phase. Callable from any thread. */
  void stopArrivals() {
    eventLoop.execute(() -> source = (worker, nowNanos) -> false);
  }

  void closeTransport() {
    transport.close();
  }

  /** Returns the number of operations that were sent and have not ended. */
  int getOutstandingCount() {
    return outstandingCount;
  }

  Event createEvent(int keyIndex, long nowNanos, int propertyBytes) {
    long epochSecond = nowNanos / EpochClock.NANOS_PER_SECOND;
    if (timestamp.getEpochSecond() != epochSecond) {
      timestamp = Instant.ofEpochSecond(epochSecond);
    }
    String id = new UUID(random.nextLong(), random.nextLong()).toString();
    int meterCount = settings.meterCount();
    String meter =
        meterCount == 0 ? settings.meter() : settings.meter() + random.nextInt(meterCount);
    byte[] randomBytes = new byte[propertyBytes * 3 / 4];
    random.nextBytes(randomBytes);
    String properties =
        propertyBytes == 0
            ? ""
            : "{\"text\":\"" + Base64.getEncoder().encodeToString(randomBytes) + "\"}";
    return new Event(id, keyIndex, meter, 1 + random.nextInt(MAX_QUANTITY), timestamp, properties);
  }

  /** Adds a write to the batch. The batch is scheduled at the arrival of its last write. */
  void submitWrite(Event event, long arrivalNanos) {
    if (outstandingCount >= MAX_OUTSTANDING_COUNT) {
      recorder.recordDroppedWrite();
      return;
    }
    batch.add(new Operation(event.keyIndex, event));
    if (batch.size() == settings.batchSize()) {
      flushBatch(arrivalNanos);
    }
  }

  void submitRead(int keyIndex, boolean isListing, long arrivalNanos) {
    if (outstandingCount < MAX_OUTSTANDING_COUNT) {
      startOperations(List.of(new Operation(keyIndex, null, isListing)), arrivalNanos);
    }
  }

  private void flushBatch(long scheduledNanos) {
    List<Operation> operations = List.copyOf(batch);
    batch.clear();
    startOperations(operations, scheduledNanos);
  }

  private void startOperations(List<Operation> operations, long scheduledNanos) {
    outstandingCount += operations.size();
    for (Operation operation : operations) {
      operation.scheduledNanos = scheduledNanos;
    }
    sendAttempt(operations);
  }

  private void sendAttempt(List<Operation> operations) {
    long nowNanos = EpochClock.getNanos();
    for (Operation operation : operations) {
      recorder.recordAttempt(operation, nowNanos);
    }
    transport.send(operations);
  }

  private void runTick(long dueNanos) {
    try {
      long nowNanos = EpochClock.getNanos();
      recorder.recordTick(dueNanos, nowNanos);
      transport.poll(nowNanos);
      sendRetries(nowNanos);
      if (source != null && !source.submitOperations(this, nowNanos)) {
        source = null;
        if (!batch.isEmpty()) {
          flushBatch(nowNanos);
        }
      }
      transport.flush();
      if (source == null && outstandingCount == 0) {
        recorder.finishPhase();
        phase.complete(null);
      } else {
        eventLoop.schedule(() -> runTick(nowNanos + TICK_NANOS), TICK_NANOS, TimeUnit.NANOSECONDS);
      }
    } catch (RuntimeException | Error e) {
      phase.completeExceptionally(e);
    }
  }

  private void sendRetries(long nowNanos) {
    List<Operation> writes = new ArrayList<>();
    while (!retries.isEmpty() && retries.element().dueNanos() <= nowNanos) {
      Operation operation = retries.remove().operation();
      if (operation.event == null) {
        sendAttempt(List.of(operation));
      } else {
        writes.add(operation);
      }
    }
    for (int index = 0; index < writes.size(); index += settings.batchSize()) {
      sendAttempt(writes.subList(index, Math.min(writes.size(), index + settings.batchSize())));
    }
  }

  private void handleAnswer(Operation operation, Answer answer) {
    long nowNanos = EpochClock.getNanos();
    recorder.recordAnswer(operation, answer, nowNanos);
    if (isRetryable(operation, answer.status())
        && nowNanos - operation.scheduledNanos < settings.retryTimeout().toNanos()) {
      int doublings = Math.min(operation.attemptCount - 1, MAX_BACKOFF_DOUBLINGS);
      long backoffNanos = minBackoffNanos << doublings;
      retries.add(new Retry(nowNanos + backoffNanos + random.nextLong(backoffNanos), operation));
    } else {
      outstandingCount--;
      recorder.recordCompletion(operation, answer.status().isSuccess(), nowNanos);
    }
  }

  private boolean isRetryable(Operation operation, Status status) {
    return switch (status) {
      case SAVED, DUPLICATE, READ, REJECTED -> false;
      // Only an acknowledgement resolves an earlier attempt of unknown outcome.
      case UNAVAILABLE, NOT_SENT ->
          retriesRefusals || (operation.event != null && operation.event.isUncertain);
      case UNKNOWN, DISCONNECTED -> true;
    };
  }
}
