package io.orgledger.emulator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommitQueueTest {
  private static final Mutation PUT =
      new Mutation.Put(
          "a", "", Unpooled.EMPTY_BUFFER, BodyDigest.NONE, null, false, (outcome, entry) -> {});
  private static final Mutation DELETE = new Mutation.Delete("b", "", null, (outcome, entry) -> {});

  private boolean spaceLow = true;

  @Test
  void defersOnlyPutsWhileSpaceIsLow() throws InterruptedException {
    CommitQueue queue = new CommitQueue(() -> spaceLow, Duration.ofDays(1));
    queue.submit(PUT);
    queue.submit(DELETE);
    assertThat(queue.awaitFirst()).isSameAs(DELETE);
    assertThat(queue.awaitFirst()).isNull();
    assertThat(queue.isEmpty()).isFalse();

    spaceLow = false;
    assertThat(queue.awaitFirst()).isSameAs(PUT);
    assertThat(queue.isDiskFull()).isFalse();
  }

  @Test
  void reportsFullDiskFromTimeoutUntilSpaceReturns() throws InterruptedException {
    CommitQueue queue = new CommitQueue(() -> spaceLow, Duration.ZERO);
    queue.submit(PUT);
    assertThat(queue.awaitFirst()).isNull();
    assertThat(queue.awaitFirst()).isSameAs(PUT);
    assertThat(queue.isDiskFull()).isTrue();

    spaceLow = false;
    assertThat(queue.awaitFirst()).isNull();
    assertThat(queue.isDiskFull()).isFalse();
  }
}
