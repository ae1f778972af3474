package io.orgledger.ledger.history;

import io.orgledger.ledger.usage.UsageEvent;
import org.jspecify.annotations.Nullable;

/**
 * An event in the change history.
 *
 * @param id null for the usage of a job, of a transaction, or of an application's command
 * @param version that of the write that saved it
 */
public record RecordedEvent(@Nullable String id, UsageEvent event, long version) {}
