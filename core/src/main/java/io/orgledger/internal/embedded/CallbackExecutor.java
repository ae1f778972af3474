package io.orgledger.internal.embedded;

import io.orgledger.internal.loop.CallbackDispatcher;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.NonBlockingExecutor;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Completes a replica's futures. Unless the application has set an executor, two classes of large
 * results have their own threads, so that decoding them delays no smaller result. Thread-safe.
 */
final class CallbackExecutor implements NonBlockingExecutor {
  private static final int MAX_SMALL_RESULT_BYTES = 32 << 10;
  private static final int MAX_MEDIUM_RESULT_BYTES = 512 << 10;

  private final Executor small;
  private final Executor medium;
  private final Executor large;

  CallbackExecutor(@Nullable Executor configured, CallbackDispatcher dispatcher) {
    int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
    small =
        configured != null
            ? dispatcher.wrapExecutor(Callbacks.checkExecutor("callbackExecutor", configured))
            : Callbacks.createPool();
    medium = configured != null ? small : Callbacks.createPool(threadCount);
    large = configured != null ? small : Callbacks.createPool(threadCount);
  }

  static boolean isSmall(int resultBytes) {
    return resultBytes <= MAX_SMALL_RESULT_BYTES;
  }

  /** Returns the executor for a result that is not small. */
  Executor selectBySize(int resultBytes) {
    return resultBytes <= MAX_MEDIUM_RESULT_BYTES ? medium : large;
  }

  @Override
  public void execute(Runnable callback) {
    Callbacks.execute(small, callback);
  }
}
