package io.orgledger.ledger.history;

import io.orgledger.ledger.usage.UsageEvent;
import org.jspecify.annotations.Nullable;

/**
 * An event in the change history.
 *
 * @param id null for the usage of a job, of a transaction, or of an application's command
 * @param version that of the write that saved it
 * @param lastInvoiceNumber the invoices of the same write with higher numbers follow the event
 */
public record RecordedEvent(
    @Nullable String id, UsageEvent event, long version, long lastInvoiceNumber) {
  /** Creates an event that precedes no invoice of its own write. */
  public RecordedEvent(@Nullable String id, UsageEvent event, long version) {
    this(id, event, version, Long.MAX_VALUE);
  }
}
