package io.orgledger.testkit.load;

import io.orgledger.testkit.load.HandoffWrites.HandoffWrite;
import java.nio.LongBuffer;
import java.util.ArrayDeque;

/**
 * Selects the writes whose lifetime, from scheduled send to answer, overlaps the two seconds around
 * a round change of their key. The time of a change is that of the first answer at the new round.
 *
 * <p>On a key with little traffic that answer may come long after the change, and is then an
 * ordinary write. {@link Series#BRACKETED_HANDOFF} therefore counts only the changes whose first
 * operation was scheduled at most a second after the key's previous answer.
 */
final class HandoffClassifier {
  private static final long WINDOW_NANOS = EpochClock.NANOS_PER_SECOND;
  private static final int FIELD_COUNT = 3;
  private static final int CHUNK_WRITE_COUNT = 1_024;

  private final KeyTable keyTable;
  private final Measurements measurements;

  /** Answered writes, oldest first. Primitive, since a million objects would lengthen GC pauses. */
  private final ArrayDeque<LongBuffer> chunks = new ArrayDeque<>();

  private int readIndex;

  HandoffClassifier(KeyTable keyTable, Measurements measurements) {
    this.keyTable = keyTable;
    this.measurements = measurements;
  }

  void addWrite(int keyIndex, long scheduledNanos, long answerNanos) {
    if (chunks.isEmpty() || !chunks.getLast().hasRemaining()) {
      chunks.add(LongBuffer.allocate(CHUNK_WRITE_COUNT * FIELD_COUNT));
    }
    chunks.getLast().put(answerNanos).put(scheduledNanos).put(keyIndex);
  }

  /** Classifies the writes that no change after {@code nowNanos} can overlap. */
  void classifyWrites(long nowNanos) {
    while (!chunks.isEmpty()) {
      LongBuffer chunk = chunks.getFirst();
      if (readIndex == chunk.position() || chunk.get(readIndex) > nowNanos - WINDOW_NANOS) {
        return;
      }
      classifyWrite((int) chunk.get(readIndex + 2), chunk.get(readIndex + 1), chunk.get(readIndex));
      readIndex += FIELD_COUNT;
      if (readIndex == chunk.capacity()) {
        chunks.removeFirst();
        readIndex = 0;
      }
    }
  }

  private void classifyWrite(int keyIndex, long scheduledNanos, long answerNanos) {
    long changeNanos = keyTable.getChangeNanos(keyIndex);
    long latencyNanos = answerNanos - scheduledNanos;
    if (changeNanos < scheduledNanos - WINDOW_NANOS) {
      measurements.recordLatency(Series.UNMOVED_KEY, scheduledNanos, latencyNanos);
      return;
    }
    measurements.recordLatency(Series.HANDOFF, scheduledNanos, latencyNanos);
    boolean isBracketed =
        keyTable.getBracketedChangeNanos(keyIndex) >= scheduledNanos - WINDOW_NANOS;
    if (isBracketed) {
      measurements.recordLatency(Series.BRACKETED_HANDOFF, scheduledNanos, latencyNanos);
    }
    measurements
        .getHandoffWrites()
        .add(new HandoffWrite(keyIndex, scheduledNanos, answerNanos, changeNanos, isBracketed));
  }
}
