package io.orgledger.testkit.load;

import io.orgledger.testkit.load.Answer.Status;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks one worker's answers, and records them in the key table and the measurements. */
final class AnswerRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerRecorder.class);
  private static final int MAX_LOGGED_WRONG_ANSWERS = 5;

  private final LoadSettings settings;
  private final KeyTable keyTable;
  private final AttemptListener listener;
  private final Measurements measurements = new Measurements();
  private final LongAdder acknowledgedCount = new LongAdder();
  private final HandoffClassifier handoffClassifier;

  AnswerRecorder(LoadSettings settings, KeyTable keyTable, AttemptListener listener) {
    this.settings = settings;
    this.keyTable = keyTable;
    this.listener = listener;
    handoffClassifier = new HandoffClassifier(keyTable, measurements);
  }

  /** Valid between phases. */
  Measurements getMeasurements() {
    return measurements;
  }

  /** Callable from any thread. */
  long getAcknowledgedCount() {
    return acknowledgedCount.sum();
  }

  void recordTick(long dueNanos, long nowNanos) {
    measurements.recordLatency(Series.GENERATOR_LAG, dueNanos, nowNanos - dueNanos);
    handoffClassifier.classifyWrites(nowNanos);
  }

  void finishPhase() {
    handoffClassifier.classifyWrites(Long.MAX_VALUE);
  }

  void recordDroppedWrite() {
    measurements.addCount(Counter.DROPPED_WRITES, 1);
  }

  void recordAttempt(Operation operation, long nowNanos) {
    operation.attemptNanos = nowNanos;
    operation.attemptCount++;
    if (operation.event == null) {
      operation.minimumVersion = keyTable.getVersion(operation.keyIndex);
    }
  }

  void recordAnswer(Operation operation, Answer answer, long nowNanos) {
    listener.onAttempt(operation, answer, nowNanos);
    Status status = answer.status();
    if (status.isSuccess()) {
      long roundIncrease = keyTable.recordAnswer(operation, answer, nowNanos);
      measurements.addCount(Counter.ROUND_CHANGES, roundIncrease);
    }
    if (status == Status.REJECTED) {
      recordWrongAnswer(operation, answer, "a valid request was rejected");
    } else if (operation.event != null) {
      recordWriteAnswer(operation, operation.event, answer, nowNanos);
    } else if (status == Status.READ && answer.version() < operation.minimumVersion) {
      recordWrongAnswer(operation, answer, "expected version >= " + operation.minimumVersion);
    }
  }

  void recordCompletion(Operation operation, boolean isSuccess, long nowNanos) {
    long scheduledNanos = operation.scheduledNanos;
    long latencyNanos = nowNanos - scheduledNanos;
    if (operation.event == null) {
      measurements.recordLatency(Series.READ, scheduledNanos, latencyNanos);
      measurements.addCount(Counter.FAILED_READS, isSuccess ? 0 : 1);
      return;
    }
    measurements.recordLatency(Series.WRITE, scheduledNanos, latencyNanos);
    if (operation.sentNanos != 0) {
      measurements.recordLatency(
          Series.LAST_ATTEMPT, scheduledNanos, nowNanos - operation.sentNanos);
    }
    Series keyGroup = settings.keyGroups().apply(operation.keyIndex);
    if (keyGroup != null) {
      measurements.recordLatency(keyGroup, scheduledNanos, latencyNanos);
    }
    if (isSuccess) {
      acknowledgedCount.increment();
      measurements.recordLatency(Series.ACKNOWLEDGED, nowNanos, latencyNanos);
      handoffClassifier.addWrite(operation.keyIndex, scheduledNanos, nowNanos);
    } else {
      measurements.addCount(Counter.FAILED_WRITES, 1);
      measurements.recordLatency(Series.FAILED_WRITE, scheduledNanos, latencyNanos);
      if (latencyNanos >= settings.retryTimeout().toNanos()) {
        // Its answers have no round, and omitting it would hide a handoff that never finished.
        measurements.recordLatency(Series.HANDOFF, scheduledNanos, latencyNanos);
      }
    }
  }

  private void recordWriteAnswer(Operation operation, Event event, Answer answer, long nowNanos) {
    switch (answer.status()) {
      case SAVED -> {
        if (event.savedVersion != 0 && event.savedVersion != answer.version()) {
          recordWrongAnswer(operation, answer, "already saved at version " + event.savedVersion);
        }
        event.savedVersion = answer.version();
        keyTable.markAcknowledged(event);
      }
      case DUPLICATE -> {
        measurements.addCount(Counter.DUPLICATE_ANSWERS, 1);
        keyTable.markAcknowledged(event);
      }
      case UNAVAILABLE -> {
        measurements.addCount(Counter.UNAVAILABLE_ANSWERS, 1);
        measurements.recordLatency(Series.REFUSAL, nowNanos, nowNanos - operation.attemptNanos);
      }
      case UNKNOWN -> {
        measurements.addCount(Counter.UNKNOWN_ANSWERS, 1);
        keyTable.markUncertain(event);
      }
      case DISCONNECTED -> {
        measurements.addCount(Counter.CONNECTION_FAILURES, 1);
        keyTable.markUncertain(event);
      }
      case NOT_SENT -> measurements.addCount(Counter.CONNECTION_FAILURES, 1);
      case READ, REJECTED -> throw new IllegalArgumentException("not a write outcome: " + answer);
    }
  }

  private void recordWrongAnswer(Operation operation, Answer answer, String problem) {
    measurements.addCount(Counter.WRONG_ANSWERS, 1);
    if (measurements.getCount(Counter.WRONG_ANSWERS) <= MAX_LOGGED_WRONG_ANSWERS) {
      LOG.error("key={}: {}, got {}", KeySpace.getKey(operation.keyIndex), problem, answer);
    }
  }
}
