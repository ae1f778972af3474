package io.orgledger.internal.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FuturesTest {
  @AfterEach
  void clearInterrupt() {
    Thread.interrupted();
  }

  @Test
  void reportsFailureOfCallbackAndKeepsInterrupt() {
    var future = CompletableFuture.failedFuture(new IllegalStateException("denied"));
    Thread.currentThread().interrupt();

    assertThatThrownBy(() -> Futures.awaitCallback(future, "read"))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessage("cannot read: denied");
    assertThat(Thread.currentThread().isInterrupted()).isTrue();
  }

  @Test
  void passesInterruptToConcurrentTasks() {
    var interruptCount = new AtomicInteger();
    Thread.currentThread().interrupt();

    Futures.runConcurrently(
        0,
        3,
        index -> {
          try {
            boolean unused = index > 0 && new CountDownLatch(1).await(20, TimeUnit.SECONDS);
          } catch (InterruptedException e) {
            interruptCount.incrementAndGet();
          }
        });

    assertThat(interruptCount).hasValue(2);
  }
}
