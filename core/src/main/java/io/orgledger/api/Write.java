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
 * @param <R> the result type
 */
public record Write<R>(
    String key, RequestId requestId, Command<?, R> command, byte[] input, long requestHash) {
  /** Validates {@code key}. */
  public Write {
    Text.checkIdentifier("key", key, Limits.MAX_KEY_BYTES);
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
