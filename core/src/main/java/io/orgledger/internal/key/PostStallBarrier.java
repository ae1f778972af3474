package io.orgledger.internal.key;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.log.LogWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Defers the runs of application code after a stall of the protocol thread, until the store shows
 * the log open. Peers may have sealed it meanwhile, and quarantined an operation that waits here.
 */
final class PostStallBarrier {
  /** Peers tolerate any shorter stall. */
  private static final long MIN_STALL_NANOS = SECONDS.toNanos(1);

  private final LogWriter log;
  private List<Runnable> deferredTasks = new ArrayList<>();
  private long lastActiveNanos;
  private int pendingConfirmationCount;

  PostStallBarrier(LogWriter log, long nowNanos) {
    this.log = log;
    lastActiveNanos = nowNanos;
  }

  /** Must be called much more often than once a second. */
  void detectStall(long nowNanos) {
    if (nowNanos - lastActiveNanos >= MIN_STALL_NANOS) {
      pendingConfirmationCount++;
      log.confirmOpen(this::finishConfirmation);
    }
    lastActiveNanos = nowNanos;
  }

  boolean isClosed(long nowNanos) {
    detectStall(nowNanos);
    return pendingConfirmationCount > 0;
  }

  /** Runs {@code task}, which must check {@link #isClosed} again, if the log is found open. */
  void deferTask(Runnable task) {
    deferredTasks.add(task);
  }

  private void finishConfirmation() {
    if (--pendingConfirmationCount == 0) {
      List<Runnable> tasks = deferredTasks;
      deferredTasks = new ArrayList<>();
      tasks.forEach(Runnable::run);
    }
  }
}
