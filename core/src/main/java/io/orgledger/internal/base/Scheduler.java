package io.orgledger.internal.base;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The clock, random source and task queue of one replica's protocol thread. Protocol code runs only
 * on that thread, and has no other source of time or randomness.
 */
public interface Scheduler {
  /** Returns monotonic time with an arbitrary origin. */
  long getNanos();

  /**
   * Returns {@link #getNanos} as of the start of the current event, without reading the clock. It
   * is for deadlines and statistics of single requests, where an event's duration does not matter.
   */
  default long getEventNanos() {
    return getNanos();
  }

  /** Returns epoch milliseconds, which may jump in either direction. */
  long getWallMillis();

  /** Returns whether a test moves the wall clocks, so that their steps count as elapsed time. */
  default boolean hasSimulatedWallClock() {
    return false;
  }

  RandomGenerator getRandom();

  /** Returns the busy fraction of the CPU since the previous call; 0 if it is not measured. */
  default double sampleCpuLoad() {
    return 0;
  }

  /**
   * Returns the recent busy fraction of the machine or container, which includes the kernel's work
   * on packets; 0 if it is not measured.
   */
  default double getMachineLoad() {
    return 0;
  }

  /**
   * Returns a function that gives this process's busy fraction of the CPU since its previous call,
   * without the other work of the machine; 0 if it is not measured.
   */
  default DoubleSupplier createProcessLoadSampler() {
    return () -> 0;
  }

  /** Returns the total time in which the process was kept from running; 0 if it is not measured. */
  default long getPausedNanos() {
    return 0;
  }

  /** Runs {@code task} after the current event and the I/O that is ready, in submission order. */
  void execute(Runnable task);

  /**
   * Runs {@code computation} after the current event, possibly on another thread, and passes its
   * result to {@code callback} on the protocol thread. The computation must not block, and may read
   * only data that no longer changes, so its result does not depend on when it runs.
   */
  default <T> void computeAsync(Supplier<T> computation, Consumer<T> callback) {
    execute(() -> callback.accept(computation.get()));
  }

  /**
   * Like {@link #computeAsync}, for a computation of bounded steps, of which the last returns true.
   * Other work of its thread runs between them, but they do not wait for the protocol thread.
   */
  default void computeInSteps(BooleanSupplier step, Runnable onComplete) {
    computeAsync(
        step::getAsBoolean,
        isComplete -> {
          if (isComplete) {
            onComplete.run();
          } else {
            computeInSteps(step, onComplete);
          }
        });
  }

  /** Runs {@code task} once, no earlier than {@code delayNanos} from now. */
  Cancellable schedule(long delayNanos, Runnable task);

  /** Like {@link #schedule}, but {@code task} overtakes the queued tasks once it is due. */
  default Cancellable scheduleUrgently(long delayNanos, Runnable task) {
    return schedule(delayNanos, task);
  }

  /** A scheduled task. */
  interface Cancellable {
    /** Prevents the task from running; has no effect if it has run. */
    void cancel();
  }
}
