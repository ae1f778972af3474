package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.proto.StoredTimer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a large outbox message or timer input in an entry of its own, since each attempt rewrites
 * the record.
 */
final class Payloads {
  /** About what an attempt writes in any case. */
  private static final int MAX_INLINE_BYTES = 256;

  private Payloads() {}

  static ByteString readMessage(EntryOverlay overlay, String id, StoredOutboxEntry entry) {
    return entry.getSeparateMessageBytes() == 0
        ? entry.getMessage()
        : readPayload(overlay, getMessageName(id, entry));
  }

  static int getMessageBytes(StoredOutboxEntry entry) {
    return entry.getSeparateMessageBytes() + entry.getMessage().size();
  }

  /** Returns the stored form of {@code entry}, which replaces {@code previous}. */
  static @Nullable StoredOutboxEntry storeMessage(
      EntryOverlay overlay,
      String id,
      @Nullable StoredOutboxEntry previous,
      @Nullable StoredOutboxEntry entry) {
    if (entry != null && entry.getMessage().size() > MAX_INLINE_BYTES) {
      overlay.set(getMessageName(id, entry), entry.getMessage());
      return entry.toBuilder()
          .clearMessage()
          .setSeparateMessageBytes(entry.getMessage().size())
          .build();
    }
    if (previous != null
        && previous.getSeparateMessageBytes() != 0
        && (entry == null || entry.getSeparateMessageBytes() == 0)) {
      overlay.set(getMessageName(id, previous), null);
    }
    return entry;
  }

  static ByteString readInput(EntryOverlay overlay, String id, StoredTimer timer) {
    return timer.getSeparateInput()
        ? readPayload(overlay, StoredNames.TIMER_INPUT_PREFIX + id)
        : timer.getInput();
  }

  /**
   * Like {@link #storeMessage}. Most timers never fail, so only a failed one is divided, or one
   * that exceeds the limit of an entry.
   */
  static @Nullable StoredTimer storeInput(
      EntryOverlay overlay,
      String id,
      @Nullable StoredTimer previous,
      @Nullable StoredTimer timer) {
    if (timer != null
        && (timer.getFailureCount() > 0 || timer.getSerializedSize() > Limits.MAX_VALUE_BYTES)
        && timer.getInput().size() > MAX_INLINE_BYTES) {
      overlay.set(StoredNames.TIMER_INPUT_PREFIX + id, timer.getInput());
      return timer.toBuilder().clearInput().setSeparateInput(true).build();
    }
    if (previous != null
        && previous.getSeparateInput()
        && (timer == null || !timer.getSeparateInput())) {
      overlay.set(StoredNames.TIMER_INPUT_PREFIX + id, null);
    }
    return timer;
  }

  private static String getMessageName(String id, StoredOutboxEntry entry) {
    return StoredNames.OUTBOX_MESSAGE_PREFIX + entry.getOutbox() + '\0' + id;
  }

  private static ByteString readPayload(EntryOverlay overlay, String name) {
    ByteString payload = overlay.get(name);
    if (payload == null) {
      throw new RejectedException(
          ErrorCodes.CORRUPT_STATE, "a stored timer or outbox entry has lost its payload");
    }
    return payload;
  }
}
