package io.orgledger.ledger.value;

import io.orgledger.api.RequestId;

/** Maps idempotency keys to request ids, and back. */
public final class IdempotencyKeys {
  /** Longer than any event id, so that an event id and an idempotency key never collide. */
  private static final String PREFIX = "k".repeat(Identifiers.MAX_BYTES);

  private IdempotencyKeys() {}

  public static RequestId toRequestId(String key) {
    return RequestId.of(PREFIX + key);
  }

  /** Returns the idempotency key in the text of a request id, or else that text. */
  public static String removePrefix(String idText) {
    return idText.length() > PREFIX.length() && idText.startsWith(PREFIX)
        ? idText.substring(PREFIX.length())
        : idText;
  }
}
