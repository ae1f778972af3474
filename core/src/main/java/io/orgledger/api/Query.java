package io.orgledger.api;

import java.util.function.BiFunction;

/**
 * A read of one key: a function over a {@link StateView} of one version.
 *
 * <p>Like a {@link Command}, the function must be fast, must not block, may run several times, and
 * must have no side effects. A key without writes has an empty state at version 0.
 *
 * @param <I> the input type
 * @param <R> the result type
 */
public final class Query<I, R> extends Operation<I, R> {
  private final BiFunction<StateView, I, R> function;

  private Query(
      String name,
      int version,
      Codec<I> inputCodec,
      Codec<R> resultCodec,
      BiFunction<StateView, I, R> function) {
    super(name, version, inputCodec, resultCodec);
    this.function = function;
  }

  /**
   * Defines a query.
   *
   * @throws IllegalArgumentException if {@code name} is malformed or {@code version} is below 1
   */
  public static <I, R> Query<I, R> of(
      String name,
      int version,
      Codec<I> inputCodec,
      Codec<R> resultCodec,
      BiFunction<StateView, I, R> function) {
    return new Query<>(name, version, inputCodec, resultCodec, function);
  }

  /** Runs the function. A command may call this with its transaction. */
  public R execute(StateView view, I input) {
    return function.apply(view, input);
  }
}
