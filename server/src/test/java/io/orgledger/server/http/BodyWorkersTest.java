package io.orgledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.orgledger.internal.base.MemoryBudget;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BodyWorkersTest {
  private static final int BODY_BYTES = 10_000_000;

  private final MemoryBudget budget = new MemoryBudget(MemoryBudget.getLimitForHeap(512 << 20));
  private final HttpMemory memory = new HttpMemory(budget);
  private final BodyWorkers workers = new BodyWorkers(memory, 1);

  @AfterEach
  void closeWorkers() {
    workers.close();
  }

  @Test
  void pausesBetweenValuesButNotBatchesWhileThereAreSmallRequests() throws Exception {
    var nowNanos = new AtomicLong();
    var pauses = new LinkedBlockingQueue<Duration>();
    Runnable handler = () -> nowNanos.addAndGet(40_000_000);
    try (var pacedWorkers =
        new BodyWorkers(memory, 1, nowNanos::get, nanos -> pauses.add(Duration.ofNanos(nanos)))) {
      pacedWorkers.recordSmallRequest();

      pacedWorkers.runHandler(100_000, /* isBatch= */ false, handler, () -> {});
      assertThat(pauses.take()).isEqualTo(Duration.ofMillis(250));
      pacedWorkers.runHandler(100_000, /* isBatch= */ true, handler, () -> {});
      assertThat(pauses.take()).isZero();

      nowNanos.addAndGet(1_000_000_000);
      pacedWorkers.runHandler(100_000, /* isBatch= */ false, handler, () -> {});
      assertThat(pauses.take()).isZero();
    }
  }

  @Test
  void pausesInRealTimeByDefault() throws Exception {
    var nextStartNanos = new CompletableFuture<Long>();
    long startNanos = System.nanoTime();
    Runnable handler =
        () -> {
          LockSupport.parkNanos(40_000_000);
          workers.recordSmallRequest();
        };

    workers.runHandler(100_000, /* isBatch= */ false, handler, () -> {});
    workers.runHandler(
        100_000, /* isBatch= */ false, () -> nextStartNanos.complete(System.nanoTime()), () -> {});

    assertThat(nextStartNanos.get() - startNanos).isGreaterThan(250_000_000);
  }

  @Test
  void runsABatchButNoValueDuringThePauseAfterAValue() throws Exception {
    var paused = new Semaphore(0);
    var resumed = new CompletableFuture<Void>();
    var startedBodies = new LinkedBlockingQueue<String>();
    LongConsumer sleeper =
        nanos -> {
          paused.release();
          resumed.join();
        };
    try (var pacedWorkers = new BodyWorkers(memory, 1, () -> 0, sleeper)) {
      pacedWorkers.runHandler(100_000, /* isBatch= */ false, () -> {}, () -> {});
      paused.acquire();

      pacedWorkers.runHandler(
          100_000, /* isBatch= */ false, () -> startedBodies.add("value"), () -> {});
      pacedWorkers.runHandler(
          100_000, /* isBatch= */ true, () -> startedBodies.add("batch"), () -> {});

      assertThat(startedBodies.take()).isEqualTo("batch");
      assertThat(startedBodies).isEmpty();
      resumed.complete(null);
      assertThat(startedBodies.take()).isEqualTo("value");
    }
  }

  @Test
  void leavesMemoryForParsingHoweverManyBodiesArrive() {
    int bufferedCount = 0;
    while (tryBufferBody()) {
      bufferedCount++;
    }

    assertThat(bufferedCount).isGreaterThan(1);
    assertThat(tryRunHandler(BODY_BYTES)).isTrue();
  }

  @Test
  void parsesBodyWhileOtherUploadsAreUnfinished() {
    for (int index = 0; index < 7; index++) {
      var upload = new RequestBody(memory.createBufferReservation(), /* headBytes= */ 1000);
      upload.beginBody(8_000_000, null);
      upload.appendChunk(Unpooled.wrappedBuffer(new byte[7_000_000]));
    }

    assertThat(tryBufferBody()).isTrue();
    assertThat(tryRunHandler(BODY_BYTES)).isTrue();
  }

  @Test
  void parsesSmallerBodyAfterWaitForMemoryHasTimedOut() {
    budget
        .getAccount("other", MemoryBudget.Priority.REQUEST)
        .createReservation()
        .resize(budget.getWorkLimitBytes() / 2);

    assertThat(tryRunHandler(BODY_BYTES)).isFalse();
    assertThat(tryRunHandler(BODY_BYTES / 10)).isTrue();
  }

  private boolean tryBufferBody() {
    var body = new RequestBody(memory.createBufferReservation(), /* headBytes= */ 1000);
    try {
      body.beginBody(BODY_BYTES, null);
      body.appendChunk(Unpooled.wrappedBuffer(new byte[BODY_BYTES]));
      body.finishUpload();
      return true;
    } catch (Problem refusal) {
      body.releaseMemory();
      return false;
    }
  }

  private boolean tryRunHandler(int bodyBytes) {
    CompletableFuture<Boolean> hasRun = new CompletableFuture<>();
    workers.runHandler(
        bodyBytes, /* isBatch= */ false, () -> hasRun.complete(true), () -> hasRun.complete(false));
    return hasRun.join();
  }
}
