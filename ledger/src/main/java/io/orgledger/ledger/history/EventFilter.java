package io.orgledger.ledger.history;

import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.value.InvalidInputException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Selects events. A null component selects all.
 *
 * @param from the inclusive lower bound of their timestamps
 * @param to the exclusive upper bound
 */
public record EventFilter(@Nullable String meter, @Nullable Instant from, @Nullable Instant to) {
  /** Validates that {@code to} does not precede {@code from}. */
  public EventFilter {
    if (from != null && to != null && to.isBefore(from)) {
      throw new InvalidInputException("to", "not be before from " + from, to.toString());
    }
  }

  boolean matchesEvent(UsageEvent event) {
    return (meter == null || meter.equals(event.meter()))
        && (from == null || !event.timestamp().isBefore(from))
        && (to == null || event.timestamp().isBefore(to));
  }
}
