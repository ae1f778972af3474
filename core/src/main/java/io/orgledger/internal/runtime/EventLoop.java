package io.orgledger.internal.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.orgledger.internal.base.Scheduler;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The protocol thread of one replica, reader or client, and the threads that do its I/O.
 *
 * <p>With up to two processors the protocol thread also does the I/O, since a second thread would
 * only add context switches. With more, the store and the network have a thread each, which takes
 * signing, TLS, encoding and system calls off the protocol thread.
 */
public final class EventLoop implements Scheduler, Executor, AutoCloseable {
  private static final int MAX_SINGLE_THREAD_PROCESSOR_COUNT = 2;

  private final VertxInternal vertx;
  private final EventExecutor protocolExecutor;
  private final ContextInternal storeContext;
  private final ContextInternal networkContext;
  private final Consumer<Throwable> onFatalError;
  private final RandomGenerator random;
  private final Runnable runQueuedTasks = this::runQueuedTasks;
  private final Object queueLock = new Object();

  private List<Runnable> queuedTasks = new ArrayList<>();
  private List<Runnable> spareTasks = new ArrayList<>();
  private boolean runScheduled;
  private volatile boolean stopped;

  /**
   * Starts the threads. {@code onFatalError} runs at most once, on the protocol thread, with the
   * exception that escaped from an event; no event runs after it.
   */
  public EventLoop(Consumer<Throwable> onFatalError) {
    this(
        onFatalError,
        Runtime.getRuntime().availableProcessors() > MAX_SINGLE_THREAD_PROCESSOR_COUNT);
  }

  /** Starts the threads; without {@code separateIoThreads} there is only the protocol thread. */
  public EventLoop(Consumer<Throwable> onFatalError, boolean separateIoThreads) {
    this.onFatalError = onFatalError;
    VertxOptions options =
        new VertxOptions()
            .setEventLoopPoolSize(separateIoThreads ? 3 : 1)
            .setWorkerPoolSize(2)
            .setPreferNativeTransport(true)
            .setFileSystemOptions(
                new FileSystemOptions()
                    .setClassPathResolvingEnabled(false)
                    .setFileCachingEnabled(false));
    vertx = (VertxInternal) Vertx.vertx(options);
    // Contexts take the event loops of the pool in turn.
    protocolExecutor = vertx.createEventLoopContext().nettyEventLoop();
    storeContext = vertx.createEventLoopContext();
    networkContext = vertx.createEventLoopContext();
    // Log ids and nonces come from this generator, so its seed must not depend on the clock.
    random = new SplittableRandom(new SecureRandom().nextLong());
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  /**
   * Queues {@code task} from any thread. All tasks queued before the protocol thread wakes share
   * one wake-up. The task is dropped if the loop has stopped.
   */
  @Override
  public void execute(Runnable task) {
    synchronized (queueLock) {
      if (stopped) {
        return;
      }
      queuedTasks.add(task);
      if (runScheduled) {
        return;
      }
      runScheduled = true;
    }
    try {
      protocolExecutor.execute(runQueuedTasks);
    } catch (RejectedExecutionException e) {
      // Another thread closed the loop after the check above.
      stopped = true;
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    var timer = protocolExecutor.schedule(() -> runEvent(task), delayNanos, NANOSECONDS);
    return () -> timer.cancel(false);
  }

  public boolean isProtocolThread() {
    return protocolExecutor.inEventLoop();
  }

  /** Returns whether an event has failed or {@link #close} was called. */
  public boolean isStopped() {
    return stopped;
  }

  /** Stops all events and closes all sockets. Waits for the threads, unless called on one. */
  @Override
  public void close() {
    stopped = true;
    Future<Void> closed = vertx.close();
    if (!Context.isOnVertxThread()) {
      closed.toCompletionStage().toCompletableFuture().join();
    }
  }

  ContextInternal getStoreContext() {
    return storeContext;
  }

  ContextInternal getNetworkContext() {
    return networkContext;
  }

  private void runQueuedTasks() {
    List<Runnable> tasks;
    synchronized (queueLock) {
      tasks = queuedTasks;
      queuedTasks = spareTasks;
    }
    for (Runnable task : tasks) {
      runEvent(task);
    }
    tasks.clear();
    spareTasks = tasks;
    synchronized (queueLock) {
      runScheduled = !queuedTasks.isEmpty();
      if (!runScheduled) {
        return;
      }
    }
    // Netty empties its task queue before it polls, but runs a timer only after the next poll.
    protocolExecutor.schedule(runQueuedTasks, 0, NANOSECONDS);
  }

  private void runEvent(Runnable task) {
    if (stopped) {
      return;
    }
    try {
      task.run();
    } catch (Throwable error) {
      stopped = true;
      onFatalError.accept(error);
    }
  }
}
