package io.orgledger.internal.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.Scheduler.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class EventLoopTest {
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final boolean separateIoThreads;
  private final EventLoop loop;

  EventLoopTest(boolean separateIoThreads) {
    this.separateIoThreads = separateIoThreads;
    loop = new EventLoop(fatalError::complete, separateIoThreads);
  }

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void runsTasksFromAnotherThreadInSubmissionOrder() throws Exception {
    List<Integer> indexes = new ArrayList<>();
    CompletableFuture<Boolean> onProtocolThread = new CompletableFuture<>();
    IntStream.range(0, 50_000).forEach(index -> loop.execute(() -> indexes.add(index)));
    loop.execute(() -> onProtocolThread.complete(loop.isProtocolThread()));

    assertThat(onProtocolThread.get()).isTrue();
    assertThat(indexes).hasSize(50_000).isSorted();
  }

  @Test
  void computesOnAnotherThreadAndStopsIfTheComputationThrows() throws Exception {
    var fatalError = new CompletableFuture<Throwable>();
    try (var threaded = new EventLoop(fatalError::complete, /* separateIoThreads= */ true)) {
      var onProtocolThread = new CompletableFuture<List<Boolean>>();
      threaded.execute(
          () ->
              threaded.computeAsync(
                  threaded::isProtocolThread,
                  result ->
                      onProtocolThread.complete(List.of(result, threaded.isProtocolThread()))));
      assertThat(onProtocolThread.get()).containsExactly(false, true);

      threaded.execute(() -> threaded.computeAsync(() -> Integer.parseInt("x"), result -> {}));
      assertThat(fatalError.get()).isInstanceOf(NumberFormatException.class);
      assertThat(threaded.isStopped()).isTrue();
    }
  }

  @Test
  void computesAllStepsWhileTheProtocolThreadIsBusy() throws Exception {
    try (var threaded = new EventLoop(error -> {}, /* separateIoThreads= */ true)) {
      var stepCount = new AtomicInteger();
      var lastStep = new CompletableFuture<Void>();
      var completesOnProtocolThread = new CompletableFuture<Boolean>();
      threaded.execute(
          () -> {
            threaded.computeInSteps(
                () -> stepCount.incrementAndGet() == 3 && lastStep.complete(null),
                () -> completesOnProtocolThread.complete(threaded.isProtocolThread()));
            lastStep.join();
          });

      assertThat(completesOnProtocolThread.get()).isTrue();
      assertThat(stepCount).hasValue(3);
    }
  }

  @Test
  void computesStepsWithoutWaitingForEachPassThroughEventQueue() throws Exception {
    var stepCount = new AtomicInteger();
    var stepCountAfterBatch = new CompletableFuture<Integer>();
    loop.execute(
        () -> {
          loop.computeInSteps(() -> stepCount.incrementAndGet() == 20, () -> {});
          for (int index = 0; index < 100; index++) {
            loop.execute(() -> LockSupport.parkNanos(MILLISECONDS.toNanos(10)));
          }
          loop.execute(() -> stepCountAfterBatch.complete(stepCount.get()));
        });

    assertThat(stepCountAfterBatch.get()).isEqualTo(20);
  }

  @Test
  void runsTimersWhileATaskResubmitsItselfAndSkipsCancelledOnes() throws Exception {
    CompletableFuture<String> firstTimer = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.schedule(0, () -> firstTimer.complete("cancelled")).cancel();
          loop.schedule(MILLISECONDS.toNanos(5), () -> firstTimer.complete("active"));
          resubmitTask();
        });

    assertThat(firstTimer.get()).isEqualTo("active");
  }

  @Test
  void interruptsLongBatchForUrgentTaskButNotForTimers() throws Exception {
    List<String> events = new ArrayList<>();
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          List<Cancellable> timers = new ArrayList<>();
          loop.execute(
              () -> {
                timers.add(loop.schedule(0, () -> events.add("cancelled timer")));
                loop.schedule(0, () -> events.add("timer"));
                loop.executeUrgently(() -> events.add("urgent"));
                loop.execute(() -> result.complete(events));
                long startNanos = System.nanoTime();
                while (System.nanoTime() - startNanos < EventLoop.SLICE_NANOS) {
                  Thread.onSpinWait();
                }
              });
          loop.execute(() -> events.add("task"));
          loop.execute(() -> timers.get(0).cancel());
        });

    assertThat(result.get()).containsExactly("urgent", "task", "timer");
  }

  @Test
  void runsFirstTasksBeforeEarlierOnesForHalfOfEachSlice() throws Exception {
    List<String> events = new ArrayList<>();
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.execute(() -> events.add("task"));
          loop.executeFirst(
              () -> {
                events.add("first");
                long startNanos = System.nanoTime();
                while (System.nanoTime() - startNanos < EventLoop.SLICE_NANOS / 2) {
                  Thread.onSpinWait();
                }
              });
          loop.executeFirst(() -> events.add("second"));
          loop.executeFirst(() -> result.complete(events));
        });

    assertThat(result.get()).containsExactly("first", "task", "second");
  }

  @Test
  void runsNetworkTaskAtOnceOnlyOnTheNetworkThread() throws Exception {
    CompletableFuture<Boolean> ranAtOnce = new CompletableFuture<>();
    CompletableFuture<Boolean> ranOnProtocolThread = new CompletableFuture<>();
    loop.runOnNetworkThread(
        () -> {
          loop.runOnNetworkThread(() -> ranAtOnce.complete(true));
          ranAtOnce.complete(false);
        });
    loop.runOnNetworkThread(() -> ranOnProtocolThread.complete(loop.isProtocolThread()));

    assertThat(ranAtOnce.get()).isTrue();
    assertThat(ranOnProtocolThread.get()).isEqualTo(!separateIoThreads);
  }

  @Test
  void runsNoEventAfterOneHasThrown() throws Exception {
    List<String> events = new CopyOnWriteArrayList<>();
    IllegalStateException error = new IllegalStateException("violation");
    loop.execute(
        () -> {
          loop.execute(() -> events.add("task"));
          loop.schedule(0, () -> events.add("timer"));
          throw error;
        });

    assertThat(fatalError.get()).isSameAs(error);
    CompletableFuture<Boolean> laterTimer = new CompletableFuture<>();
    loop.getNetworkContext().setTimer(5, timerId -> laterTimer.complete(true));
    laterTimer.get();
    assertThat(loop.isStopped()).isTrue();
    assertThat(events).isEmpty();
  }

  private void resubmitTask() {
    loop.execute(this::resubmitTask);
  }
}
