package io.orgledger.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

/** The replica runs a fixed number of requests each millisecond, and is overloaded beyond that. */
class AdmissionQueueTest {
  private static final int TIMEOUT_MILLIS = 10_000;

  private record Task(long dueNanos, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos));
  private final List<Long> startDelaysMillis = new ArrayList<>();
  private final List<Long> refusalDelaysMillis = new ArrayList<>();
  private final List<Runnable> runningHandlers = new ArrayList<>();
  private long nowNanos;
  private int backlogCount;
  private boolean usesWorker;
  private final AdmissionQueue queue =
      new AdmissionQueue(
          (delayNanos, action) -> tasks.add(new Task(nowNanos + delayNanos, action)),
          () -> nowNanos,
          () -> backlogCount >= 50);

  @Test
  void startsEveryRequestOfShortBurstInOrder() {
    runLoad(/* arrivalsPerMilli= */ 15, /* departuresPerMilli= */ 5, /* durationMillis= */ 400);
    runLoad(0, 5, 1000);

    assertThat(startDelaysMillis).hasSize(15 * 400);
    assertThat(startDelaysMillis.get(15 * 400 - 1)).isBetween(750L, 850L);
    assertThat(queue.isBlocked()).isFalse();
    assertThat(tasks).isEmpty();
  }

  @Test
  void keepsReplicaBusyAndRefusesAtOnceInLastingOverload() {
    runLoad(20, 5, 6000);
    startDelaysMillis.clear();
    refusalDelaysMillis.clear();
    runLoad(20, 5, 2000);

    assertThat(startDelaysMillis.size()).isBetween(9950, 10_050);
    assertThat(startDelaysMillis).allMatch(millis -> millis < 1500);
    assertThat(refusalDelaysMillis).hasSizeGreaterThan(29_000).containsOnly(0L);
  }

  @Test
  void refusesAtHalfOfTimeoutOrAtMaximumWait() {
    backlogCount = 50;
    submitRequest(TIMEOUT_MILLIS);
    submitRequest(/* timeoutMillis= */ 300);
    runLoad(0, 0, 3000);

    assertThat(refusalDelaysMillis).containsExactly(150L, 2000L);
    assertThat(startDelaysMillis).isEmpty();
  }

  @Test
  void startsNextRequestOnlyAfterHandlerOnWorkerHasReturned() {
    backlogCount = 50;
    usesWorker = true;
    submitRequest(TIMEOUT_MILLIS);
    submitRequest(TIMEOUT_MILLIS);
    runLoad(0, 5, 100);
    assertThat(startDelaysMillis).hasSize(1);

    runningHandlers.get(0).run();

    assertThat(startDelaysMillis).hasSize(2);
  }

  private void runLoad(int arrivalsPerMilli, int departuresPerMilli, int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      nowNanos += MILLISECONDS.toNanos(1);
      backlogCount = Math.max(0, backlogCount - departuresPerMilli);
      while (!tasks.isEmpty() && tasks.element().dueNanos() <= nowNanos) {
        tasks.remove().action().run();
      }
      for (int count = 0; count < arrivalsPerMilli; count++) {
        submitRequest(TIMEOUT_MILLIS);
      }
    }
  }

  private void submitRequest(int timeoutMillis) {
    long arrivalNanos = nowNanos;
    var request =
        new AdmissionQueue.Request() {
          @Override
          public int getBodyBytes() {
            return 100;
          }

          @Override
          public long getTimeoutNanos() {
            return MILLISECONDS.toNanos(timeoutMillis);
          }

          @Override
          public void start(long waitNanos, Runnable onHandled) {
            backlogCount++;
            startDelaysMillis.add(NANOSECONDS.toMillis(waitNanos));
            if (usesWorker) {
              runningHandlers.add(onHandled);
            } else {
              onHandled.run();
            }
          }

          @Override
          public void refuse() {
            refusalDelaysMillis.add(NANOSECONDS.toMillis(nowNanos - arrivalNanos));
          }
        };
    if (queue.isBlocked()) {
      queue.addRequest(request);
    } else {
      request.start(0, () -> {});
    }
  }
}
