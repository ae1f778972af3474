package io.orgledger.api;

import io.orgledger.internal.base.Text;

/**
 * One invocation of a command, encoded and ready to be submitted any number of times.
 *
 * @param key the key to write
 * @param requestId the id that makes a retry a duplicate
 * @param command the command to run
 * @param input the input, as the command's codec encoded it
 * @param requestHash identifies the content; the same id with another hash is a conflict
 * @param storesResult whether the result is stored for duplicates
 * @param <R> the result type
 */
public record Write<R>(
    String key,
    RequestId requestId,
    Command<?, R> command,
    byte[] input,
    long requestHash,
    boolean storesResult) {
  /** Validates {@code key}, and copies {@code input}, whose array a caller or codec may reuse. */
  public Write {
    Text.checkIdentifier("key", key, Limits.MAX_KEY_BYTES);
    input = input.clone();
  }

  /** Creates a write whose result is stored. */
  public Write(
      String key, RequestId requestId, Command<?, R> command, byte[] input, long requestHash) {
    this(key, requestId, command, input, requestHash, /* storesResult= */ true);
  }

  /**
   * Returns a copy whose result is not stored with its id. It is still applied once, but a
   * duplicate has {@link ErrorCodes#RESULT_NOT_STORED} in place of a value. So can a {@code SAVED}
   * result, if the library had to resend the write. A retry must be such a copy too.
   */
  public Write<R> withoutStoredResult() {
    return new Write<>(key, requestId, command, input, requestHash, /* storesResult= */ false);
  }

  /**
   * Encodes {@code input} and computes the request hash, on the calling thread.
   *
   * @throws IllegalArgumentException if {@code key} is empty, too long, or not well-formed Unicode
   */
  public static <I, R> Write<R> of(
      String key, RequestId requestId, Command<I, R> command, I input) {
    byte[] encodedInput = command.getInputCodec().encode(input);
    return new Write<>(
        key, requestId, command, encodedInput, command.computeRequestHash(input, encodedInput));
  }
}
