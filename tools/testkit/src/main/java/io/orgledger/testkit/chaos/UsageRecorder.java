package io.orgledger.testkit.chaos;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Empty;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.QueryResult;
import io.orgledger.api.StoreReader;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.testkit.history.HistoryWriter;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Kind;
import io.orgledger.testkit.history.proto.Outcome;
import io.orgledger.testkit.load.Answer;
import io.orgledger.testkit.load.AttemptListener;
import io.orgledger.testkit.load.Event;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.LoadSettings;
import io.orgledger.testkit.load.Operation;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Writes the load generator's attempts, and store reads of the keys that it writes, to a history.
 */
final class UsageRecorder implements AttemptListener {
  private final HistoryWriter history;
  private final String meter;
  private volatile int lastWrittenKeyIndex;

  UsageRecorder(HistoryWriter history, LoadSettings settings) {
    this.history = history;
    meter = settings.meter();
    lastWrittenKeyIndex = settings.keys().getKeyIndex(0);
  }

  @Override
  public void onAttempt(Operation operation, Answer answer, long answerNanos) {
    long startMicros = TimeUnit.NANOSECONDS.toMicros(operation.getAttemptNanos());
    long scheduledMicros = TimeUnit.NANOSECONDS.toMicros(operation.getScheduledNanos());
    Attempt.Builder attempt =
        Attempt.newBuilder()
            .setKeyIndex(operation.keyIndex)
            .setStartMicros(startMicros)
            .setDurationMicros(TimeUnit.NANOSECONDS.toMicros(answerNanos) - startMicros)
            .setDelayMicros(Math.max(0, startMicros - scheduledMicros))
            .setOutcome(Outcome.valueOf(answer.status().name()))
            .setRound(answer.round())
            .setVersion(answer.version());
    Event event = operation.event;
    if (event == null) {
      attempt.setKind(Kind.OWNER_READ);
    } else {
      attempt.setId(UUID.fromString(event.id).getLeastSignificantBits()).setAmount(event.quantity);
    }
    switch (answer.status()) {
      case READ -> attempt.setResult(Long.parseLong(requireNonNull(answer.detail())));
      case SAVED -> lastWrittenKeyIndex = operation.keyIndex;
      case REJECTED -> attempt.setErrorCode(String.valueOf(answer.detail()));
      default -> {}
    }
    history.writeAttempt(attempt);
  }

  /** Reads the key of the latest acknowledgement, where a stale read is the most likely. */
  CompletableFuture<?> recordStoreRead(StoreReader reader) {
    int keyIndex = lastWrittenKeyIndex;
    Attempt.Builder attempt =
        Attempt.newBuilder()
            .setKind(Kind.STORE_READ)
            .setKeyIndex(keyIndex)
            .setOutcome(Outcome.UNAVAILABLE)
            .setStartMicros(HistoryWriter.getMicros());
    return reader
        .query(KeySpace.getKey(keyIndex), Usage.READ, Empty.INSTANCE)
        .handle(
            (result, failure) -> {
              attempt.setDurationMicros(HistoryWriter.getMicros() - attempt.getStartMicros());
              if (failure != null) {
                // The store may be down, but it must never look corrupt.
                if (!(failure instanceof OrgledgerException e
                    && e.getReason() == OrgledgerException.Reason.TIMEOUT)) {
                  attempt.setOutcome(Outcome.REJECTED).setErrorCode(failure.toString());
                }
              } else if (result.status() == QueryResult.Status.OK) {
                attempt
                    .setOutcome(Outcome.READ)
                    .setRound(result.round())
                    .setVersion(result.version())
                    .setResult(result.requireValue().getTotal(meter).longValueExact());
              } else {
                attempt.setOutcome(Outcome.valueOf(result.status().name()));
                attempt.setErrorCode(result.errorCode());
              }
              history.writeAttempt(attempt);
              return attempt;
            });
  }
}
