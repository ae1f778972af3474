package io.orgledger.internal.embedded;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.loop.ResultCallbacks;
import io.orgledger.internal.proto.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** The order in which the protocol thread starts the queued requests. */
class SubmissionQueueTest {
  private final Queue<Runnable> loopTasks = new ArrayDeque<>();
  private final List<String> startedKeys = new ArrayList<>();
  private final SubmissionQueue queue =
      new SubmissionQueue(
          loopTasks::add,
          (request, timeoutNanos, callback) -> startedKeys.add(request.getKey()),
          new ResultCallbacks(),
          new MemoryBudget(320 << 20));

  @Test
  void startsSingleRequestAheadOfQueuedBatches() {
    for (int count = 0; count < 7; count++) {
      submitRequests("bulk", 1000);
    }
    submitRequests("single", 1);

    runTasks();

    assertThat(startedKeys).hasSize(7001);
    assertThat(startedKeys.indexOf("single")).isZero();
  }

  @Test
  void startsSmallSubmissionsInOrder() {
    submitRequests("first", 100);
    submitRequests("second", 1);

    runTasks();

    assertThat(startedKeys.indexOf("second")).isEqualTo(100);
  }

  private void submitRequests(String key, int requestCount) {
    Request[] requests = new Request[requestCount];
    Arrays.fill(requests, Request.newBuilder().setKey(key).build());
    queue.submit(
        new SubmissionQueue.Submission(
            requests, HOURS.toNanos(1), Runnable::run, (index, response) -> {}));
  }

  private void runTasks() {
    while (!loopTasks.isEmpty()) {
      loopTasks.remove().run();
    }
  }
}
