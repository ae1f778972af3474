package io.orgledger.internal.engine;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.base.Scheduler;

/**
 * Limits writes after the store has refused the size of a log object. That refusal ends the log, so
 * the write that caused it must not end the next one too.
 */
final class WriteSizeLimit {
  /** Afterwards a write finds out whether an operator has raised the store's limit. */
  private static final long DURATION_NANOS = MINUTES.toNanos(1);

  private final Scheduler scheduler;
  private long refusedBytes;
  private long refusalNanos;

  WriteSizeLimit(Scheduler scheduler, Metrics metrics) {
    this.scheduler = scheduler;
    metrics
        .getProblems()
        .setSource(
            "write size limit",
            sink -> {
              if (isActive()) {
                sink.accept(new Problem(Problem.Kind.WRITE_SIZE_LIMIT, null, describeRefusal()));
              }
            });
  }

  void recordRefusal(long objectBytes) {
    refusedBytes = objectBytes;
    refusalNanos = scheduler.getNanos();
  }

  /** The store's limit is unknown, and each further refusal halves this estimate. */
  long getMaxWriteBytes() {
    return isActive() ? refusedBytes / 2 : Long.MAX_VALUE;
  }

  String describeRefusal() {
    return "the store or its proxy has refused a log object of %d bytes as too large"
        .formatted(refusedBytes);
  }

  private boolean isActive() {
    return refusedBytes != 0 && scheduler.getNanos() - refusalNanos < DURATION_NANOS;
  }
}
