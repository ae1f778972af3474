package io.orgledger.testkit.load;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/** What the answers have shown about each key of a partition. Shared by all workers. */
final class KeyTable {
  /** The longest gap in a key's traffic that still brackets the time of a round change. */
  private static final long BRACKET_NANOS = EpochClock.NANOS_PER_SECOND;

  // A key's fields are adjacent, so that an answer costs one cache miss.
  private static final int ACKNOWLEDGED = 0;
  private static final int UNCERTAIN = 1;
  private static final int VERSION = 2;
  private static final int ROUND = 3;
  private static final int ANSWER_NANOS = 4;
  private static final int CHANGE_NANOS = 5;
  private static final int BRACKETED_CHANGE_NANOS = 6;
  private static final int FIELD_COUNT = 8;

  private final KeySpace keys;
  private final AtomicLongArray fields;

  KeyTable(KeySpace keys) {
    this.keys = keys;
    fields = new AtomicLongArray(Math.multiplyExact(keys.getPartitionSize(), FIELD_COUNT));
  }

  void markAcknowledged(Event event) {
    if (!event.isAcknowledged) {
      event.isAcknowledged = true;
      fields.addAndGet(getRow(event.keyIndex) + ACKNOWLEDGED, event.quantity);
      if (event.isUncertain) {
        fields.addAndGet(getRow(event.keyIndex) + UNCERTAIN, -event.quantity);
      }
    }
  }

  void markUncertain(Event event) {
    if (!event.isAcknowledged && !event.isUncertain) {
      event.isUncertain = true;
      fields.addAndGet(getRow(event.keyIndex) + UNCERTAIN, event.quantity);
    }
  }

  /** Records a successful answer, and returns by how much it raised the key's known round. */
  long recordAnswer(Operation operation, Answer answer, long nowNanos) {
    int row = getRow(operation.keyIndex);
    fields.accumulateAndGet(row + VERSION, answer.version(), Math::max);
    long previousAnswerNanos = fields.get(row + ANSWER_NANOS);
    long previousRound = fields.getAndAccumulate(row + ROUND, answer.round(), Math::max);
    fields.lazySet(row + ANSWER_NANOS, nowNanos);
    if (previousRound == 0 || answer.round() <= previousRound) {
      return 0;
    }
    fields.set(row + CHANGE_NANOS, nowNanos);
    if (operation.scheduledNanos - previousAnswerNanos <= BRACKET_NANOS) {
      fields.set(row + BRACKETED_CHANGE_NANOS, nowNanos);
    }
    return answer.round() - previousRound;
  }

  long getVersion(int keyIndex) {
    return fields.get(getRow(keyIndex) + VERSION);
  }

  /** Returns the time of the first answer at the key's latest round, or 0 if it never changed. */
  long getChangeNanos(int keyIndex) {
    return fields.get(getRow(keyIndex) + CHANGE_NANOS);
  }

  /** Like {@link #getChangeNanos}, for the changes that closely followed an earlier answer. */
  long getBracketedChangeNanos(int keyIndex) {
    return fields.get(getRow(keyIndex) + BRACKETED_CHANGE_NANOS);
  }

  ExpectedTotals getExpectedTotals(String meter) {
    return new ExpectedTotals(keys, meter, getColumn(ACKNOWLEDGED), getColumn(UNCERTAIN));
  }

  private long[] getColumn(int field) {
    long[] column = new long[keys.getPartitionSize()];
    Arrays.setAll(column, offset -> fields.get(offset * FIELD_COUNT + field));
    return column;
  }

  private int getRow(int keyIndex) {
    return keys.getOffset(keyIndex) * FIELD_COUNT;
  }
}
