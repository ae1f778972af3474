package io.orgledger.api;

import org.jspecify.annotations.Nullable;

/**
 * Applies the outcome of a {@linkplain Transaction#send message} to its sender, once, under the
 * rules of a {@link Command} and in the namespace of the message's command.
 *
 * @param <I> the input type of the message's command
 */
@FunctionalInterface
public interface MessageCompletion<I> {
  /**
   * Runs in the write that removes the message. If it throws, the message stays pending, and this
   * runs again later with the same outcome.
   *
   * @param rejectionCode null if {@code receiverKey} has applied the command. Otherwise that key
   *     has rejected it and never applies it, so the sender can undo its own part
   */
  void complete(
      Transaction transaction, String receiverKey, I input, @Nullable String rejectionCode);
}
