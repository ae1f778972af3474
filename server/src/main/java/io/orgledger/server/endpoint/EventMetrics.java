package io.orgledger.server.endpoint;

import io.orgledger.api.WriteResult;
import io.orgledger.server.http.LabelCounts;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Counts the usage events of all event loops. Thread-safe. */
final class EventMetrics {
  private final LabelCounts<WriteResult.Status> resultCounts =
      new LabelCounts<>(List.of(WriteResult.Status.values()));
  private final LongAdder pendingCount = new LongAdder();
  private final int eventLoopCount;

  EventMetrics(int eventLoopCount) {
    this.eventLoopCount = eventLoopCount;
  }

  void addPendingEvents(int eventCount) {
    pendingCount.add(eventCount);
  }

  void recordResult(WriteResult.Status status) {
    pendingCount.decrement();
    resultCounts.incrementCount(status);
  }

  long getPendingCountPerLoop() {
    return pendingCount.sum() / eventLoopCount;
  }

  LabelCounts<WriteResult.Status> getResultCounts() {
    return resultCounts;
  }
}
