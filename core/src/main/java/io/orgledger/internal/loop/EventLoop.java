package io.orgledger.internal.loop;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.orgledger.internal.base.Scheduler;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.dns.AddressResolverOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.internal.resolver.NameResolver;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The protocol thread of one replica, reader or client, and the threads that do its I/O.
 *
 * <p>With one processor the protocol thread also does the I/O, since a second thread would only add
 * context switches. A second processor gives the store a thread, which takes signing, TLS and
 * system calls off the protocol thread while a failover saturates it. A third gives the network one
 * too.
 *
 * <p>Queued tasks run in batches. A long batch is interrupted for I/O and for urgent tasks, so that
 * an overloaded replica does not look dead. Timers wait for its end, and so measure the backlog.
 */
public final class EventLoop implements Scheduler, Executor, AutoCloseable {
  private static final int MAX_THREAD_COUNT = 3;

  static final long SLICE_NANOS = MILLISECONDS.toNanos(20);

  /**
   * Batches follow each other without a poll for I/O until they have taken this long. A lone
   * request passes through four of them, and a poll costs more than most.
   */
  private static final long MAX_UNPOLLED_NANOS = MICROSECONDS.toNanos(500);

  private static final long CLOSE_TIMEOUT_MILLIS = 5_000;

  private final VertxInternal vertx;
  private final NameResolver peerResolver;
  private final EventExecutor protocolExecutor;
  private final ContextInternal storeContext;
  private final ContextInternal networkContext;
  private final Consumer<Throwable> onFatalError;
  private final RandomGenerator random;

  /** Created by the first move of a key, since its classes would lengthen the start. */
  private @Nullable CpuLoadSampler cpuLoad;

  /** Started by its first use, since clients and readers have none. */
  private @Nullable PauseDetector pauseDetector;

  private final Runnable runQueuedTasks = this::runQueuedTasks;
  private final Object queueLock = new Object();

  private ArrayDeque<Runnable> queuedTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> queuedFirstTasks = new ArrayDeque<>();
  private boolean runScheduled;

  /** Volatile for the watchdog. */
  private volatile long eventNanos = System.nanoTime();

  private volatile boolean stopped;

  // Protocol thread.
  private ArrayDeque<Runnable> batch = new ArrayDeque<>();
  private final ArrayDeque<Runnable> firstTasks = new ArrayDeque<>();
  private final ArrayDeque<Timer> deferredTimers = new ArrayDeque<>();

  /**
   * Starts the threads. {@code onFatalError} runs at most once, on the protocol thread, with the
   * exception that escaped from an event; no event runs after it.
   */
  public EventLoop(Consumer<Throwable> onFatalError) {
    this(onFatalError, Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));
  }

  /** Starts the threads; without {@code separateIoThreads} there is only the protocol thread. */
  public EventLoop(Consumer<Throwable> onFatalError, boolean separateIoThreads) {
    this(onFatalError, separateIoThreads ? MAX_THREAD_COUNT : 1);
  }

  private EventLoop(Consumer<Throwable> onFatalError, int threadCount) {
    this.onFatalError = onFatalError;
    VertxOptions options =
        new VertxOptions()
            .setEventLoopPoolSize(threadCount)
            .setWorkerPoolSize(2)
            .setPreferNativeTransport(true)
            .setFileSystemOptions(
                new FileSystemOptions()
                    .setClassPathResolvingEnabled(false)
                    .setFileCachingEnabled(false));
    vertx = (VertxInternal) Vertx.vertx(options);
    // Contexts take the event loops of the pool in turn, so of two the network gets the first.
    protocolExecutor = vertx.createEventLoopContext().nettyEventLoop();
    storeContext = vertx.createEventLoopContext();
    networkContext = vertx.createEventLoopContext();
    // Log ids and nonces come from this generator, so its seed must not depend on the clock.
    random = new SplittableRandom(new SecureRandom().nextLong());
    peerResolver = new NameResolver(vertx, new AddressResolverOptions().setCacheMaxTimeToLive(0));
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public long getEventNanos() {
    return eventNanos;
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
    queueTask(task, /* runsFirst= */ false);
  }

  /**
   * Like {@link #execute}, but {@code task} runs at the start of the next slice. Unlike urgent
   * tasks, any number of these delays the I/O by one slice at most.
   */
  public void executeFirst(Runnable task) {
    queueTask(task, /* runsFirst= */ true);
  }

  private void queueTask(Runnable task, boolean runsFirst) {
    synchronized (queueLock) {
      if (stopped) {
        return;
      }
      (runsFirst ? queuedFirstTasks : queuedTasks).add(task);
      if (runScheduled) {
        return;
      }
      runScheduled = true;
    }
    submitToThread(runQueuedTasks);
  }

  @Override
  public DoubleSupplier createProcessLoadSampler() {
    return new CpuLoadSampler()::sampleProcessLoad;
  }

  @Override
  public double getMachineLoad() {
    return CpuLoadSampler.readMachineLoad();
  }

  @Override
  public double sampleCpuLoad() {
    if (cpuLoad == null) {
      cpuLoad = new CpuLoadSampler();
    }
    return cpuLoad.sampleLoad();
  }

  @Override
  public long getPausedNanos() {
    if (pauseDetector == null) {
      pauseDetector = new PauseDetector();
      pauseDetector.start(this::isStopped);
    }
    return pauseDetector.getPausedNanos();
  }

  /** Uses the store thread if there is one, since it is the least busy. */
  @Override
  public <T> void computeAsync(Supplier<T> computation, Consumer<T> callback) {
    if (storeContext.nettyEventLoop().inEventLoop()) {
      Scheduler.super.computeAsync(computation, callback);
      return;
    }
    storeContext.runOnContext(
        unused ->
            runComputation(
                () -> {
                  T result = computation.get();
                  execute(() -> callback.accept(result));
                }));
  }

  /** With one thread, steps follow each slice, and do not wait for the rest of the batch. */
  @Override
  public void computeInSteps(BooleanSupplier step, Runnable onComplete) {
    long nowNanos = System.nanoTime();
    storeContext.runOnContext(unused -> runSteps(step, onComplete, nowNanos));
  }

  /** Runs for half as long as the thread's other work did, and so gets a third of a busy thread. */
  private void runSteps(BooleanSupplier step, Runnable onComplete, long scheduledNanos) {
    long startNanos = System.nanoTime();
    long limitNanos = Math.min(SLICE_NANOS, (startNanos - scheduledNanos) / 2);
    runComputation(
        () -> {
          while (!step.getAsBoolean()) {
            long nowNanos = System.nanoTime();
            if (stopped) {
              return;
            } else if (nowNanos - startNanos >= limitNanos) {
              // A timer runs only after the next poll for the store's I/O.
              storeContext
                  .nettyEventLoop()
                  .schedule(() -> runSteps(step, onComplete, nowNanos), 0, NANOSECONDS);
              return;
            }
          }
          execute(onComplete);
        });
  }

  private void runComputation(Runnable computation) {
    try {
      computation.run();
    } catch (RuntimeException | Error error) {
      // Stops the loop, like the failure of any event.
      execute(
          () -> {
            throw error;
          });
    }
  }

  /** Runs {@code task} ahead of the queued tasks. Any thread; the caller bounds the number. */
  public void executeUrgently(Runnable task) {
    submitToThread(() -> runEvent(task));
  }

  /** Runs {@code task} periodically, ahead of the queued tasks, until the loop stops. */
  public void repeatUrgently(long intervalNanos, Runnable task) {
    protocolExecutor.scheduleWithFixedDelay(
        () -> runEvent(task), intervalNanos, intervalNanos, NANOSECONDS);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer = new Timer(task);
    var future = protocolExecutor.schedule(timer::expire, delayNanos, NANOSECONDS);
    return () -> {
      timer.cancelled = true;
      future.cancel(false);
    };
  }

  @Override
  public Cancellable scheduleUrgently(long delayNanos, Runnable task) {
    var future = protocolExecutor.schedule(() -> runEvent(task), delayNanos, NANOSECONDS);
    return () -> future.cancel(false);
  }

  public boolean isProtocolThread() {
    return protocolExecutor.inEventLoop();
  }

  /** Returns whether an event has failed or {@link #close} was called. */
  public boolean isStopped() {
    return stopped;
  }

  /**
   * Stops all events and closes all sockets. Waits for the threads, unless called on one, and not
   * for long, since application code may block one.
   */
  @Override
  public void close() {
    stopped = true;
    Future<Void> closed = vertx.close();
    if (!Context.isOnVertxThread()) {
      closed
          .toCompletionStage()
          .toCompletableFuture()
          .completeOnTimeout(null, CLOSE_TIMEOUT_MILLIS, MILLISECONDS)
          .join();
    }
  }

  public ContextInternal getStoreContext() {
    return storeContext;
  }

  /**
   * Returns a resolver without a cache, since a restarted replica's name moves to a new address.
   */
  public NameResolver getPeerResolver() {
    return peerResolver;
  }

  public ContextInternal getNetworkContext() {
    return networkContext;
  }

  /** Runs {@code task} on the network thread, which is at once if the caller is that thread. */
  public void runOnNetworkThread(Runnable task) {
    if (networkContext.nettyEventLoop().inEventLoop()) {
      task.run();
    } else {
      networkContext.runOnContext(unused -> task.run());
    }
  }

  private void submitToThread(Runnable task) {
    try {
      protocolExecutor.execute(task);
    } catch (RejectedExecutionException e) {
      // Another thread has closed the loop.
      stopped = true;
    }
  }

  private void runQueuedTasks() {
    long startNanos = System.nanoTime();
    while (runSlice(startNanos)) {
      if (System.nanoTime() - startNanos >= MAX_UNPOLLED_NANOS) {
        // Netty empties its task queue before it polls, but runs a timer only after the next poll.
        protocolExecutor.schedule(runQueuedTasks, 0, NANOSECONDS);
        return;
      }
    }
  }

  /** Runs one batch until it or the slice ends, and returns whether tasks remain. */
  private boolean runSlice(long startNanos) {
    synchronized (queueLock) {
      while (!queuedFirstTasks.isEmpty()) {
        firstTasks.add(queuedFirstTasks.remove());
      }
      if (batch.isEmpty()) {
        ArrayDeque<Runnable> empty = batch;
        batch = queuedTasks;
        queuedTasks = empty;
      }
    }
    // The batch keeps half of the slice, so a sequence of store requests cannot starve it.
    runTasks(firstTasks, startNanos, SLICE_NANOS / 2);
    runTasks(batch, startNanos, SLICE_NANOS);
    if (!batch.isEmpty()) {
      return true;
    }
    synchronized (queueLock) {
      while (!deferredTimers.isEmpty()) {
        queuedTasks.addFirst(deferredTimers.removeLast());
      }
      runScheduled = !queuedTasks.isEmpty() || !queuedFirstTasks.isEmpty() || !firstTasks.isEmpty();
      return runScheduled;
    }
  }

  /** Runs at least one of any {@code tasks}, and more until {@code limitNanos} after the start. */
  private void runTasks(ArrayDeque<Runnable> tasks, long startNanos, long limitNanos) {
    while (!tasks.isEmpty()) {
      runEvent(tasks.remove());
      if (!tasks.isEmpty() && System.nanoTime() - startNanos >= limitNanos) {
        return;
      }
    }
  }

  private void runEvent(Runnable task) {
    if (stopped) {
      return;
    }
    eventNanos = System.nanoTime();
    try {
      task.run();
    } catch (Throwable error) {
      stopped = true;
      onFatalError.accept(error);
    }
  }

  private final class Timer implements Runnable {
    private final Runnable task;
    private volatile boolean cancelled;

    Timer(Runnable task) {
      this.task = task;
    }

    void expire() {
      if (batch.isEmpty()) {
        runEvent(this);
      } else {
        deferredTimers.add(this);
      }
    }

    @Override
    public void run() {
      if (!cancelled) {
        task.run();
      }
    }
  }
}
