package io.orgledger.harness;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * A pool of one thread and no queue, whose rejection policy waits for that thread. The thread is
 * busy until {@link #releaseThread}.
 */
public final class BlockingPool implements Executor, AutoCloseable {
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final CompletableFuture<Thread> blockedCaller = new CompletableFuture<>();
  private final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(1, 1, 0, SECONDS, new SynchronousQueue<>(), this::enqueueTask);

  public BlockingPool() {
    pool.execute(released::join);
  }

  @Override
  public void execute(Runnable task) {
    pool.execute(task);
  }

  /** Returns the first thread that blocked in {@link #execute}. */
  public Thread waitForBlockedCaller() {
    return blockedCaller.orTimeout(10, SECONDS).join();
  }

  public void releaseThread() {
    released.complete(null);
  }

  @Override
  public void close() {
    releaseThread();
    pool.shutdown();
  }

  private void enqueueTask(Runnable task, ThreadPoolExecutor fullPool) {
    blockedCaller.complete(Thread.currentThread());
    try {
      while (!fullPool.getQueue().offer(task, 1, SECONDS)) {
        if (fullPool.isShutdown()) {
          throw new RejectedExecutionException("the pool is closed");
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RejectedExecutionException(e);
    }
  }
}
