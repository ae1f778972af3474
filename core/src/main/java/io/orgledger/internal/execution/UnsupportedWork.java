package io.orgledger.internal.execution;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Problem;
import io.orgledger.internal.base.Scheduler;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reports timers and outbox entries that wait for a version that this replica lacks. */
final class UnsupportedWork {
  /** Twice the longest interval at which such work is tried. */
  private static final long REPORT_NANOS = SECONDS.toNanos(60);

  private final Scheduler scheduler;
  private final Map<String, Long> lastWaitNanosByCause = new TreeMap<>();

  UnsupportedWork(Scheduler scheduler, Metrics metrics) {
    this.scheduler = scheduler;
    metrics.getProblems().setSource("unsupported work", this::listProblems);
  }

  void recordWait(String cause) {
    lastWaitNanosByCause.put(cause, scheduler.getNanos());
  }

  private void listProblems(Consumer<Problem> sink) {
    lastWaitNanosByCause.values().removeIf(nanos -> scheduler.getNanos() - nanos > REPORT_NANOS);
    for (String cause : lastWaitNanosByCause.keySet()) {
      sink.accept(
          new Problem(
              Problem.Kind.UNSUPPORTED_WORK, null, "timers or outbox entries wait: " + cause));
    }
  }
}
