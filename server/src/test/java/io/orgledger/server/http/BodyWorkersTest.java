package io.orgledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.orgledger.internal.base.MemoryBudget;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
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
    var valueStartNanos = new CompletableFuture<Long>();
    var batchStartNanos = new CompletableFuture<Long>();
    workers.recordSmallRequest();
    long startNanos = System.nanoTime();

    for (boolean isBatch : new boolean[] {false, true}) {
      var next = isBatch ? batchStartNanos : valueStartNanos;
      workers.runHandler(100_000, isBatch, () -> LockSupport.parkNanos(40_000_000), () -> {});
      workers.runHandler(100_000, isBatch, () -> next.complete(System.nanoTime()), () -> {});
    }

    assertThat(valueStartNanos.get() - startNanos).isGreaterThan(250_000_000);
    assertThat(batchStartNanos.get()).isLessThan(valueStartNanos.get());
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
