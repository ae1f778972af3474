package io.orgledger.testkit.simulation.model;

import io.orgledger.api.Codec;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * The input of the simulated application's only command.
 *
 * @param id the same in every retry, and in the firing or completion that the action causes
 * @param attemptId unique to one submission, so that a history shows which of them was applied
 * @param index selects the entry or timer
 * @param amount a value's size in bytes, a change of the balance, or a timer's delay in ms
 */
public record Action(Kind kind, long id, long attemptId, int index, int amount) {
  static final Codec<Action> CODEC = Codec.of(Action::encode, Action::decode);

  private static final int ENCODED_BYTES = 25;

  /** What an action does. Clients never submit the last two. */
  public enum Kind {
    PUT,
    DELETE,
    /** Rejected if the balance would be negative. */
    ADD,
    ERASE,
    SET_TIMER,
    CANCEL_TIMER,
    ENQUEUE,
    FIRE_TIMER,
    COMPLETE_DELIVERY
  }

  public Action withAttemptId(long newAttemptId) {
    return new Action(kind, id, newAttemptId, index, amount);
  }

  Action withKind(Kind newKind) {
    return new Action(newKind, id, attemptId, index, amount);
  }

  /** Returns whether the result has a checksum of the state; other actions load few pages. */
  boolean readsWholeState() {
    return id % 4 == 0;
  }

  byte[] createValue() {
    return createValue(amount);
  }

  /** Returns the first {@code byteCount} bytes of the value. */
  byte[] createValue(int byteCount) {
    byte[] value = new byte[byteCount];
    new SplittableRandom(id).nextBytes(value);
    return value;
  }

  private byte[] encode() {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .put((byte) kind.ordinal())
        .putLong(id)
        .putLong(attemptId)
        .putInt(index)
        .putInt(amount)
        .array();
  }

  private static Action decode(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new Action(
        Kind.values()[buffer.get()],
        buffer.getLong(),
        buffer.getLong(),
        buffer.getInt(),
        buffer.getInt());
  }
}
