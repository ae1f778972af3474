package io.orgledger.ledger.entry;

import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.EventOperation;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.JsonTexts;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The usage event of a transaction. There is at most one, as in every change record. */
final class TransactionEvents {
  private static final Duration MAX_AGE = Duration.ofDays(35);
  private static final Duration MAX_LEAD = Duration.ofHours(1);

  private TransactionEvents() {}

  /** Returns the validated event of {@code request}, or null if it has none. */
  static @Nullable UsageEvent findEvent(TransactionRequest request) {
    List<EntryOperation> operations =
        request.getOperationsList().stream().filter(EntryOperation::hasEvent).toList();
    if (operations.size() > 1) {
      throw new InvalidInputException(
          "operations may have at most one event, got " + operations.size());
    }
    if (operations.isEmpty()) {
      return null;
    }
    EventOperation event = operations.get(0).getEvent();
    if (!event.getPropertiesJson().isEmpty()) {
      JsonTexts.checkJson("properties", event.getPropertiesJson());
    }
    return convertEvent(event);
  }

  static void recordEvent(Transaction transaction, EventOperation operation) {
    UsageEvent event = convertEvent(operation);
    try {
      transaction.checkTimestampAge(event.timestamp());
      transaction.checkTimestampLead(event.timestamp());
    } catch (RejectedException e) {
      checkRange(event.timestamp(), transaction.getTime());
      throw e;
    }
    Usage.RECORD.execute(transaction, event);
  }

  /** The request id recognizes a retry, so only the key's request floor leaves a doubt. */
  private static void checkRange(Instant timestamp, Instant now) {
    if (timestamp.isBefore(now.minus(MAX_AGE)) || timestamp.isAfter(now.plus(MAX_LEAD))) {
      throw new InvalidInputException(
          "timestamp",
          "be from 35 days before to one hour after the current time " + now,
          timestamp.toString());
    }
  }

  private static UsageEvent convertEvent(EventOperation operation) {
    return new UsageEvent(
        operation.getMeter(),
        Decimals.parseDecimal("quantity", operation.getQuantity()),
        Instant.ofEpochMilli(operation.getTimestampMillis()),
        /* propertiesHash= */ 0,
        operation.getPropertiesJson());
  }
}
