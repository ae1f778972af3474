package io.orgledger.internal.embedded;

import static io.orgledger.internal.quarantine.InvocationCostSampler.SAMPLE_INTERVAL_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.loop.Callbacks;
import io.orgledger.internal.loop.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that samples the protocol thread, and acts for it while it is in one event for too long.
 * A stall is measured in samples, so a pause of the whole process counts as one.
 */
final class Watchdog {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);

  private static final long EXPIRY_SAMPLE_COUNT = MILLISECONDS.toNanos(250) / SAMPLE_INTERVAL_NANOS;

  /** Peers tolerate any shorter stall. */
  private static final long UNREADY_SAMPLE_COUNT = SECONDS.toNanos(1) / SAMPLE_INTERVAL_NANOS;

  private static final long HANG_NANOS = SECONDS.toNanos(10);

  private final EventLoop loop;
  private final InvocationSupervisor runs;
  private final Listener listener;
  private final long hangSampleCount;
  private final Metrics.Counter stallCount;

  /** The protocol thread may be blocked in the logger. */
  private final Executor logExecutor = Callbacks.createPool();

  private volatile @Nullable String stallReason;
  private long lastEventNanos;
  private long stalledSampleCount;

  /** Called on the watchdog's thread. */
  interface Listener {
    /** Called repeatedly while no timeout of the protocol thread can fire. */
    void onStall();

    /** Called once for a stall that has outlasted the command timeout by 10 seconds. */
    void onHang(String reason);
  }

  Watchdog(
      EventLoop loop,
      InvocationSupervisor runs,
      long commandTimeoutNanos,
      Metrics metrics,
      Listener listener) {
    this.loop = loop;
    this.runs = runs;
    this.listener = listener;
    hangSampleCount = (commandTimeoutNanos + HANG_NANOS) / SAMPLE_INTERVAL_NANOS;
    stallCount = metrics.getCounter("protocol_stalls_total");
  }

  /** Samples the calling thread until the loop stops. */
  void start() {
    var protocolThread = new ThreadProbe(Thread.currentThread());
    runs.start(protocolThread);
    Thread thread = new Thread(() -> sampleUntilStopped(protocolThread), "orgledger-watchdog");
    thread.setDaemon(true);
    thread.start();
  }

  /** Returns null unless the protocol thread is stalled. Any thread. */
  @Nullable String findStallReason() {
    return stallReason;
  }

  private void sampleUntilStopped(ThreadProbe protocolThread) {
    while (!loop.isStopped()) {
      LockSupport.parkNanos(SAMPLE_INTERVAL_NANOS);
      try {
        Callbacks.run(() -> takeSample(protocolThread));
      } catch (OutOfMemoryError transientIfARunFillsTheHeap) {
        // The next sample repeats the work.
      }
    }
    runs.stop();
  }

  private void takeSample(ThreadProbe protocolThread) {
    long eventNanos = loop.getEventNanos();
    boolean isNewEvent = eventNanos != lastEventNanos;
    lastEventNanos = eventNanos;
    stalledSampleCount = isNewEvent ? 0 : stalledSampleCount + 1;
    if (isNewEvent) {
      stallReason = null;
    } else if (stalledSampleCount == UNREADY_SAMPLE_COUNT) {
      String reason = "its protocol thread is stalled " + runs.describeCurrentRun();
      Throwable stack = protocolThread.captureStack();
      stallReason = reason;
      loop.execute(stallCount::increment);
      logExecutor.execute(() -> LOG.warn("the replica is not ready: {}", reason, stack));
    }
    runs.takeSample(isNewEvent);
    if (!isNewEvent && stalledSampleCount % EXPIRY_SAMPLE_COUNT == 0) {
      listener.onStall();
    }
    if (stalledSampleCount == hangSampleCount) {
      listener.onHang(String.valueOf(stallReason));
    }
  }
}
