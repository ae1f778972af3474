package io.orgledger.internal.execution;

import io.orgledger.api.NameRange;
import io.orgledger.internal.proto.MessageAttempt;
import io.orgledger.internal.proto.PendingSequences;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;

/**
 * The first {@link #SIZE} pending messages from one sender to one receiver. Only those are
 * attempted, and each attempt shows which others are completed. That bounds the receiver's
 * receipts, however long a message stays pending (safety rule 58).
 */
final class MessageWindow {
  static final int SIZE = 1024;

  private static final int SEQUENCE_DIGITS = 16;

  /** Where a pending message is, relative to the window. */
  sealed interface Position {}

  /** The message may be attempted. {@code header} has the sequences that its attempt reports. */
  record Inside(MessageAttempt header) implements Position {}

  /** By {@code retryMillis}, each message of the window is due for another attempt. */
  record Outside(long retryMillis) implements Position {}

  private MessageWindow() {}

  /** Returns the position of the pending message {@code storedId}. May miss a page. */
  static Position findPosition(EntryOverlay overlay, String storedId) {
    long sequence = parseSequence(storedId);
    var earlierIds = new NameRange(getReceiverId(storedId), storedId);
    List<String> earlier = DueTable.OUTBOX.listIds(overlay, earlierIds, 1);
    long firstSequence = earlier.isEmpty() ? sequence : parseSequence(earlier.get(0));
    MessageAttempt.Builder header =
        MessageAttempt.newBuilder().setFirstPendingSequence(firstSequence);
    if (sequence - firstSequence < SIZE) {
      return new Inside(header.build());
    }
    earlier = DueTable.OUTBOX.listIds(overlay, earlierIds, SIZE);
    if (earlier.size() == SIZE) {
      return new Outside(
          Collections.max(
              DueTable.OUTBOX.list(
                  overlay, earlierIds, SIZE, (id, entry) -> entry.getNextAttemptMillis())));
    }
    PendingSequences.Builder pending = header.getPendingBuilder().setEndSequence(sequence);
    earlier.forEach(id -> pending.addSequences(parseSequence(id)));
    return new Inside(header.build());
  }

  /** Returns the part of {@code storedId} that the messages to one receiver share. */
  static String getReceiverId(String storedId) {
    return storedId.substring(0, storedId.length() - SEQUENCE_DIGITS);
  }

  private static long parseSequence(String id) {
    return HexFormat.fromHexDigitsToLong(id, id.length() - SEQUENCE_DIGITS, id.length());
  }
}
