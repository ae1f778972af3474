package io.orgledger.internal.execution;

import static io.orgledger.internal.execution.StoredNames.MESSAGES;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.orgledger.api.Codec;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.api.NameRange;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.proto.MessageReceipts;
import io.orgledger.internal.proto.StoredOutboxEntry;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a key stores about messages (safety rules 58 and 59). It is an ordinary namespace, so
 * exports and standbys carry it. Its entries have no content of a message, and no key.
 */
final class MessageTable {

  static final String OUTBOX_NAME = MESSAGES.name();

  /** Counter: the sequence number of the last message that the key has sent. */
  private static final String SEQUENCE = "n";

  /** Counter: the part of {@link #SEQUENCE} that losses of saved writes have skipped. */
  private static final String SEQUENCE_OFFSET = "o";

  /** Counter: the senders that have receipts. It never decreases. */
  private static final String SENDER_COUNT = "s";

  /** The version of the last write that sent, received or completed a message. */
  private static final String LAST_VERSION = "v";

  /** Followed by the hash of a sender. The value is its {@link MessageReceipts}. */
  private static final String RECEIPTS_PREFIX = "r";

  private static final int KEY_HASH_BYTES = 16;
  private static final HexFormat HEX = HexFormat.of();

  private MessageTable() {}

  static String checkReceiver(String key) {
    try {
      return Messages.checkKey(key);
    } catch (IllegalArgumentException e) {
      throw new RejectedException(ErrorCodes.INVALID, String.valueOf(e.getMessage()));
    }
  }

  /** Returns the sequence number of a new message, of which no receiver has a receipt. */
  static <T extends StateReader & Transaction> long takeSequence(T transaction) {
    recordWrite(transaction);
    transaction.runInNamespace(
        MESSAGES, () -> transaction.skipLostValues(SEQUENCE, SEQUENCE_OFFSET));
    long sequence = getLong(transaction, SEQUENCE) + 1;
    setLong(transaction, SEQUENCE, sequence);
    return sequence;
  }

  /** Returns an outbox entry id. Those of one receiver are adjacent, and sort by sequence. */
  static String formatId(String receiverKey, long sequence) {
    return hashKey(receiverKey) + HEX.toHexDigits(sequence);
  }

  private static List<ScheduledItems.Item<StoredOutboxEntry>> listFirstPending(
      StateReader view, NameRange range) {
    return ScheduledItems.OUTBOX.listItems(view.entries, MESSAGES, range, 1);
  }

  /** Returns null if {@code senderKey} has no receipts, and the key admits no further sender. */
  static @Nullable MessageReceipts openReceipts(StateReader transaction, String senderKey) {
    ByteString value = transaction.entries.get(MESSAGES, RECEIPTS_PREFIX + hashKey(senderKey));
    if (value != null) {
      return createCodec(MessageReceipts.parser()).decode(value.toByteArray());
    }
    long senderCount = getLong(transaction, SENDER_COUNT);
    if (senderCount >= Limits.MAX_SENDER_COUNT) {
      return null;
    }
    setLong(transaction, SENDER_COUNT, senderCount + 1);
    return MessageReceipts.getDefaultInstance();
  }

  static void putReceipts(StateReader transaction, String senderKey, MessageReceipts receipts) {
    recordWrite(transaction);
    transaction.entries.set(
        MESSAGES, RECEIPTS_PREFIX + hashKey(senderKey), receipts.toByteString());
  }

  /** Marks this write as one side of a message, which no restore may undo. */
  static void recordWrite(StateReader transaction) {
    // The read gives the change record the old value, which reads of the past need.
    if (getLong(transaction, LAST_VERSION) != transaction.getVersion()) {
      setLong(transaction, LAST_VERSION, transaction.getVersion());
    }
  }

  /** Rejects a restore that would undo one side of a message. */
  static void checkRestore(StateReader view, long targetVersion) {
    long lastVersion = getLong(view, LAST_VERSION);
    if (lastVersion > targetVersion) {
      throw new RejectedException(
          ErrorCodes.MESSAGE_CONFLICT,
          ("version %d sent, received or completed a message, such as a transfer, whose other key"
                  + " a restore to version %d would not change; restore to version %d or later")
              .formatted(lastVersion, targetVersion, lastVersion));
    }
  }

  /** Rejects the removal of a sender's state before it has the outcome of each message. */
  static void checkNonePending(StateReader view) {
    if (getLong(view, SEQUENCE) > 0 && !listFirstPending(view, NameRange.ALL).isEmpty()) {
      if (RestorePause.findValue(view) != null) {
        // Not saved, since the request repeats an erasure under its original id.
        throw new RejectedException(
            ErrorCodes.UNAVAILABLE,
            "the restored key has messages, such as transfers, that are still pending; resume its"
                + " messages, and try again");
      }
      throw new RejectedException(
          ErrorCodes.MESSAGE_CONFLICT,
          "the key has sent messages, such as transfers, that are still pending; resume it if it is"
              + " paused, and try again with a new request id");
    }
  }

  /** Returns whether the key has ever sent or received a message. */
  static boolean hasMessages(StateReader view) {
    return getLong(view, LAST_VERSION) != 0;
  }

  /** Returns the entries that an erasure keeps, since a delayed attempt may still arrive. */
  static List<EntryTable.Row> listRows(StateReader view) {
    return getLong(view, LAST_VERSION) == 0
        ? List.of()
        : view.entries.scan(MESSAGES, NameRange.ALL, Direction.ASCENDING, Integer.MAX_VALUE);
  }

  static <T extends MessageLite> Codec<T> createCodec(Parser<T> parser) {
    return Codec.of(
        MessageLite::toByteArray,
        bytes -> {
          try {
            return parser.parseFrom(bytes);
          } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException(e);
          }
        });
  }

  private static long getLong(StateReader view, String name) {
    ByteString value = view.entries.get(MESSAGES, name);
    return value == null ? 0 : Codec.LONG.decode(value.toByteArray());
  }

  private static void setLong(StateReader transaction, String name, long value) {
    transaction.entries.set(MESSAGES, name, ByteString.copyFrom(Codec.LONG.encode(value)));
  }

  /** Cryptographic, because callers choose keys, and two senders must not share receipts. */
  private static String hashKey(String key) {
    try {
      return HEX.formatHex(
          MessageDigest.getInstance("SHA-256").digest(key.getBytes(UTF_8)), 0, KEY_HASH_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }
}
