package io.orgledger.api;

import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An atomic write to one key: a function over a {@link Transaction}.
 *
 * <pre>{@code
 * static final Command<Long, Long> CHARGE =
 *     Command.of("charge", 1, Codec.LONG, Codec.LONG,
 *         (transaction, cents) -> transaction.add("balance", -cents));
 * }</pre>
 *
 * <p>The function runs on the holder's protocol thread, so it must be fast and must not block. It
 * may run several times for one request, because it is aborted when it reads a page that is not in
 * memory, so it must have no effect outside the transaction. If it throws, nothing changes and the
 * request id stays unused.
 *
 * <p>The encoded result is stored with the request id and returned to duplicates, so every version
 * of a command must be able to decode the results of earlier versions.
 *
 * @param <I> the input type
 * @param <R> the result type
 */
public final class Command<I, R> extends Operation<I, R> {
  private final BiFunction<Transaction, I, R> function;
  private final @Nullable ToLongFunction<I> requestHasher;
  private final boolean adminOnly;

  private Command(
      String name,
      int version,
      Codec<I> inputCodec,
      Codec<R> resultCodec,
      BiFunction<Transaction, I, R> function,
      @Nullable ToLongFunction<I> requestHasher,
      boolean adminOnly) {
    super(name, version, inputCodec, resultCodec);
    this.function = function;
    this.requestHasher = requestHasher;
    this.adminOnly = adminOnly;
  }

  /**
   * Defines a command.
   *
   * @throws IllegalArgumentException if {@code name} is malformed or {@code version} is below 1
   */
  public static <I, R> Command<I, R> of(
      String name,
      int version,
      Codec<I> inputCodec,
      Codec<R> resultCodec,
      BiFunction<Transaction, I, R> function) {
    return new Command<>(name, version, inputCodec, resultCodec, function, null, false);
  }

  /**
   * Returns a copy whose requests are identified by the command name and {@code hasher}, instead of
   * the command name and the encoded input. Use it so that a retry encoded by another version is a
   * duplicate and not a conflict. {@code hasher} runs on the submitting thread, and must return the
   * same value in every process.
   */
  public Command<I, R> withRequestHash(ToLongFunction<I> hasher) {
    return copyWith(hasher, adminOnly);
  }

  /**
   * Returns a copy that a remote client can submit only with the admin token. Code that holds a
   * {@link Replica} can submit it, and timers can run it.
   */
  public Command<I, R> asAdminOnly() {
    return copyWith(requestHasher, true);
  }

  private Command<I, R> copyWith(@Nullable ToLongFunction<I> hasher, boolean newAdminOnly) {
    return new Command<>(
        getName(), getVersion(), getInputCodec(), getResultCodec(), function, hasher, newAdminOnly);
  }

  /** Returns whether remote clients need the admin token. */
  public boolean isAdminOnly() {
    return adminOnly;
  }

  /** Runs the function. One command may call this to include another in its transaction. */
  public R execute(Transaction transaction, I input) {
    return function.apply(transaction, input);
  }

  @Nullable ToLongFunction<I> getRequestHasher() {
    return requestHasher;
  }
}
