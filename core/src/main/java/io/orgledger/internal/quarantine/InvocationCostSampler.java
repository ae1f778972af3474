package io.orgledger.internal.quarantine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds up, from periodic samples, what each operation on each key has cost during one event of the
 * protocol thread. Many slow runs in one event stall the replica as one long run does.
 *
 * <p>A run is charged for the thread's CPU time, and for one sample interval whenever it is found
 * waiting. Elapsed time is never used, so a process pause or a garbage collection of any length
 * adds at most one interval, and a wait for a core adds nothing. Runs that fewer than two samples
 * find are not charged, so neither is a busy key.
 */
public final class InvocationCostSampler {
  public static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  private final Supplier<ThreadUsage> usageReader;
  private final Map<List<String>, Long> blockedNanosByOperation = new HashMap<>();
  private @Nullable Invocation previousRun;
  private ThreadUsage previousUsage = new ThreadUsage(0, 0, false);
  private long blockedNanos;
  private long allocatedBytes;

  /**
   * The counters of the protocol thread.
   *
   * @param isWaiting whether it sleeps, waits for a lock, or is in a native call such as a read
   */
  public record ThreadUsage(long cpuNanos, long allocatedBytes, boolean isWaiting) {}

  public InvocationCostSampler(Supplier<ThreadUsage> usageReader) {
    this.usageReader = usageReader;
  }

  /** Discards the times, because the protocol thread has started another event. */
  public void startEvent() {
    blockedNanosByOperation.clear();
  }

  /** Records a sample that found the protocol thread in {@code run}, or between runs. */
  public void recordSample(@Nullable Invocation run) {
    boolean isSameRun = run != null && run.equals(previousRun);
    previousRun = run;
    if (!isSameRun) {
      blockedNanos = 0;
      allocatedBytes = 0;
    }
    if (run == null) {
      return;
    }
    ThreadUsage usage = usageReader.get();
    if (isSameRun) {
      long cpuNanos = usage.cpuNanos() - previousUsage.cpuNanos();
      blockedNanos =
          blockedNanosByOperation.merge(
              List.of(run.key(), run.operation()),
              Math.max(cpuNanos, usage.isWaiting() ? SAMPLE_INTERVAL_NANOS : 0),
              Long::sum);
      allocatedBytes += usage.allocatedBytes() - previousUsage.allocatedBytes();
    }
    previousUsage = usage;
  }

  /**
   * Returns the time of the event's runs with the key and operation of the last sample, or 0 if
   * that was the first sample of its run.
   */
  public long getBlockedNanos() {
    return blockedNanos;
  }

  /** Returns what the run of the last sample has allocated since its first sample. */
  public long getAllocatedBytes() {
    return allocatedBytes;
  }
}
