package io.orgledger.server.json;

import io.orgledger.ledger.usage.UsageEvent;
import org.jspecify.annotations.Nullable;

/** One element of a batch. {@code id} and {@code org} are echoed in its result. */
public sealed interface ParsedEvent {
  @Nullable String id();

  @Nullable String org();

  record ValidEvent(String id, String org, UsageEvent event) implements ParsedEvent {}

  record InvalidEvent(@Nullable String id, @Nullable String org, String reason)
      implements ParsedEvent {}
}
