package io.orgledger.testkit.load;

/** Receives every attempt with its outcome, for example to record a history. */
@FunctionalInterface
public interface AttemptListener {
  AttemptListener NONE = (operation, answer, answerNanos) -> {};

  /**
   * Called concurrently on the workers' threads, and must not block. {@code operation} is valid
   * only during the call.
   */
  void onAttempt(Operation operation, Answer answer, long answerNanos);
}
