package io.orgledger.testkit.load;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The acknowledged writes of {@link Series#HANDOFF}, one by one, so that a report can match them
 * with the moves of their keys. Primitive, since a million objects would lengthen GC pauses. Not
 * thread safe.
 */
public final class HandoffWrites {
  private static final int FIELD_COUNT = 5;

  private long[] fields;
  private int length;

  /**
   * One write, with epoch times.
   *
   * @param changeNanos the time of the key's first answer at the new round
   */
  public record HandoffWrite(
      int keyIndex, long scheduledNanos, long answerNanos, long changeNanos, boolean isBracketed) {}

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  HandoffWrites(long[] fields) {
    this.fields = fields;
    length = fields.length;
  }

  public void add(HandoffWrite write) {
    if (length == fields.length) {
      fields = Arrays.copyOf(fields, Math.max(FIELD_COUNT, 2 * length));
    }
    fields[length++] = write.keyIndex();
    fields[length++] = write.scheduledNanos();
    // Differences have fewer digits in a result file.
    fields[length++] = write.answerNanos() - write.scheduledNanos();
    fields[length++] = write.changeNanos() - write.answerNanos();
    fields[length++] = write.isBracketed() ? 1 : 0;
  }

  public Stream<HandoffWrite> stream() {
    return IntStream.range(0, length / FIELD_COUNT).mapToObj(this::getWrite);
  }

  @JsonValue
  long[] getFields() {
    return Arrays.copyOf(fields, length);
  }

  private HandoffWrite getWrite(int index) {
    int offset = index * FIELD_COUNT;
    long scheduledNanos = fields[offset + 1];
    long answerNanos = scheduledNanos + fields[offset + 2];
    return new HandoffWrite(
        (int) fields[offset],
        scheduledNanos,
        answerNanos,
        answerNanos + fields[offset + 3],
        fields[offset + 4] != 0);
  }
}
