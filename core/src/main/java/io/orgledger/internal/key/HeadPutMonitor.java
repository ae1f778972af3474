package io.orgledger.internal.key;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.FailingObjects;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Watches the head puts of checkpoints. While one fails, its key's logged writes cannot leave the
 * heap. Once such writes are many, a large write needs a recent head put of its own key, so that
 * further failing keys cannot fill the rest of the {@link LogBacklog}.
 */
final class HeadPutMonitor {
  private static final long MAX_HEAD_PUT_AGE_NANOS = SECONDS.toNanos(30);

  private final Scheduler scheduler;
  private final FailingObjects failingObjects;
  private final LogBacklog backlog;
  private final Map<HeldKey, HeadPut> putsByKey = new LinkedHashMap<>();

  /** When the put of a due key was last found to be failing. Earlier puts may predate its fault. */
  private long lastStallNanos;

  private static final class HeadPut {
    final long startNanos;
    final long logBytes;
    boolean isStalled;

    HeadPut(long startNanos, long logBytes) {
      this.startNanos = startNanos;
      this.logBytes = logBytes;
    }
  }

  HeadPutMonitor(Scheduler scheduler, FailingObjects failingObjects, LogBacklog backlog) {
    this.scheduler = scheduler;
    this.failingObjects = failingObjects;
    this.backlog = backlog;
  }

  /** Adds the put of a checkpoint whose pages have {@code logBytes} of saved writes. */
  void addPut(HeldKey held, long logBytes) {
    putsByKey.put(held, new HeadPut(scheduler.getNanos(), logBytes));
  }

  void finishPut(HeldKey held) {
    putsByKey.remove(held);
    held.headPutNanos = scheduler.getNanos();
  }

  void runTick() {
    long nowNanos = scheduler.getNanos();
    long stalledBytes = 0;
    for (var entry : putsByKey.entrySet()) {
      HeldKey held = entry.getKey();
      HeadPut put = entry.getValue();
      if (!backlog.isDue(held)) {
        continue;
      }
      if (!put.isStalled
          && failingObjects.hasKeyFailedWithin(held.getKey(), nowNanos - put.startNanos)) {
        put.isStalled = true;
        lastStallNanos = nowNanos;
      }
      stalledBytes += put.isStalled ? Math.min(put.logBytes, held.logBytes) : 0;
    }
    backlog.setStalledLogBytes(stalledBytes);
  }

  /** Returns whether a head put of {@code held} must succeed before it gets a large write. */
  boolean needsHeadPut(HeldKey held) {
    return backlog.exceedsStalledLimit()
        && (held.headPutNanos - lastStallNanos < 0
            || scheduler.getNanos() - held.headPutNanos > MAX_HEAD_PUT_AGE_NANOS);
  }
}
