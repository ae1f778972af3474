package io.orgledger.api;

import java.time.Duration;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * A kind of external effect, such as a webhook or a payment.
 *
 * <p>A command {@linkplain Transaction#enqueue enqueues} a message. After that write is saved, the
 * key's holder calls the registered {@link Handler}, at least once and always with the same id. The
 * handler's answer is saved by one write that removes the entry and runs the {@link Completion}, so
 * the completion takes effect once.
 *
 * <p>Each outbox has its own ids. A message is stored with the version of the definition that
 * enqueued it, and waits while the key's holder has not registered that version.
 *
 * @param name identifies the outbox in the stored state; same syntax as a command name
 * @param version the version of the encodings of messages and answers, from 1
 * @param messageCodec the codec of messages, which must keep decoding those of this version
 * @param answerCodec the codec of answers
 * @param completion applies an answer to the key's state
 * @param lateCompletion applies an answer whose entry is gone; null to ignore such answers
 * @param retryPolicy timeouts, backoff and maximum age
 * @param hasExternalReceiver see {@link #withExternalReceiver}
 * @param <M> the message type
 * @param <A> the answer type
 */
public record Outbox<M, A>(
    String name,
    int version,
    Codec<M> messageCodec,
    Codec<A> answerCodec,
    Completion<M, A> completion,
    @Nullable Completion<M, A> lateCompletion,
    RetryPolicy retryPolicy,
    boolean hasExternalReceiver) {
  /** Validates {@code name} and {@code version}. */
  public Outbox {
    Operation.checkName(name);
    Arguments.checkPositive("version", version);
  }

  /** Defines an outbox whose handler may write to other keys. */
  public Outbox(
      String name,
      int version,
      Codec<M> messageCodec,
      Codec<A> answerCodec,
      Completion<M, A> completion,
      @Nullable Completion<M, A> lateCompletion,
      RetryPolicy retryPolicy) {
    this(name, version, messageCodec, answerCodec, completion, lateCompletion, retryPolicy, false);
  }

  /** Defines version 1 of an outbox. */
  public Outbox(
      String name,
      Codec<M> messageCodec,
      Codec<A> answerCodec,
      Completion<M, A> completion,
      RetryPolicy retryPolicy) {
    this(name, 1, messageCodec, answerCodec, completion, null, retryPolicy);
  }

  /** Defines version 1 of an outbox, with {@link RetryPolicy#DEFAULT}. */
  public static <M, A> Outbox<M, A> of(
      String name, Codec<M> messageCodec, Codec<A> answerCodec, Completion<M, A> completion) {
    return of(name, 1, messageCodec, answerCodec, completion);
  }

  /**
   * Defines an outbox with {@link RetryPolicy#DEFAULT}. Give it a new {@code version} when the
   * encoding or the meaning of its messages or answers changes.
   */
  public static <M, A> Outbox<M, A> of(
      String name,
      int version,
      Codec<M> messageCodec,
      Codec<A> answerCodec,
      Completion<M, A> completion) {
    return new Outbox<>(
        name, version, messageCodec, answerCodec, completion, null, RetryPolicy.DEFAULT);
  }

  /** Returns a copy with {@code policy}. The policy of the registered definition applies. */
  public Outbox<M, A> withRetryPolicy(RetryPolicy policy) {
    return new Outbox<>(
        name,
        version,
        messageCodec,
        answerCodec,
        completion,
        lateCompletion,
        policy,
        hasExternalReceiver);
  }

  /**
   * Returns a copy that declares that its handler causes no write to any key of this cluster. Its
   * deliveries continue during an export. Those of other outboxes wait, so that a restore neither
   * loses nor doubles what they move between keys. The registered definition applies.
   */
  public Outbox<M, A> withExternalReceiver() {
    return new Outbox<>(
        name, version, messageCodec, answerCodec, completion, lateCompletion, retryPolicy, true);
  }

  /**
   * Returns a copy that passes to {@code function} each answer whose entry is already cancelled,
   * cleared or answered by another attempt, unless the key was {@linkplain Transaction#clearKey
   * erased} since it was enqueued. It may get one answer several times. Nothing is sent again for
   * such an entry, so an answer is lost if the replica that received it stops.
   */
  public Outbox<M, A> withLateCompletion(Completion<M, A> function) {
    return new Outbox<>(
        name,
        version,
        messageCodec,
        answerCodec,
        completion,
        function,
        retryPolicy,
        hasExternalReceiver);
  }

  /**
   * Performs the external effect.
   *
   * @param <M> the message type
   * @param <A> the answer type
   */
  @FunctionalInterface
  public interface Handler<M, A> {
    /**
     * Starts one attempt, on this outbox's threads or a given callback executor, and should return
     * without blocking. Throwing, completing exceptionally or exceeding the attempt timeout leads
     * to another attempt. Attempts can overlap, so the receiver must deduplicate by key and id, and
     * also by outbox if it serves several.
     */
    CompletionStage<A> deliver(Delivery<M> delivery);
  }

  /**
   * Applies an answer, under the rules of a {@link Command}.
   *
   * @param <M> the message type
   * @param <A> the answer type
   */
  @FunctionalInterface
  public interface Completion<M, A> {
    /**
     * Runs in the write that removes the entry {@code id}. If it throws, the attempt has failed.
     */
    void complete(Transaction transaction, String id, M message, A answer);
  }

  /**
   * One attempt to deliver a message.
   *
   * @param key the key of the entry
   * @param id the id of the entry, the same in every attempt
   * @param round the round that saved this attempt, which a receiver can use as a fencing token
   * @param attempt the number of this attempt, from 1
   * @param message the message
   * @param <M> the message type
   */
  public record Delivery<M>(String key, String id, long round, int attempt, M message) {}

  /**
   * When an unanswered entry is delivered again.
   *
   * @param attemptTimeout how long to wait for an answer
   * @param initialBackoff the delay after the first failure, which doubles with each failure
   * @param maxBackoff the limit of that delay
   * @param maxAge the time from the first attempt after which the entry is parked
   */
  public record RetryPolicy(
      Duration attemptTimeout, Duration initialBackoff, Duration maxBackoff, Duration maxAge) {
    /** A timeout of 30 seconds, backoff from 1 second to 10 minutes, parked after 20 hours. */
    public static final RetryPolicy DEFAULT =
        new RetryPolicy(
            Duration.ofSeconds(30),
            Duration.ofSeconds(1),
            Duration.ofMinutes(10),
            Duration.ofHours(20));

    /** Validates that all durations are positive and at most 100 years. */
    public RetryPolicy {
      Arguments.checkPositive("attemptTimeout", attemptTimeout);
      Arguments.checkPositive("initialBackoff", initialBackoff);
      Arguments.checkPositive("maxBackoff", maxBackoff);
      Arguments.checkPositive("maxAge", maxAge);
    }
  }
}
