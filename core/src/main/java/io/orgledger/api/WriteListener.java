package io.orgledger.api;

/**
 * Receives the results of {@link Replica#submitAll}.
 *
 * @param <R> the result type
 */
@FunctionalInterface
public interface WriteListener<R> {
  /** Called once for the write at {@code index} of the submitted list, in no particular order. */
  void onResult(int index, WriteResult<R> result);
}
