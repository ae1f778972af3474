package io.orgledger.internal.direct;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OperationQueueTest {
  private final OperationQueue<String> queue = new OperationQueue<>(2);
  private final List<CompletableFuture<String>> started = new ArrayList<>();

  @Test
  void startsNextOperationWhenOneEndsOrIsCancelled() {
    List<CompletableFuture<String>> results =
        IntStream.range(0, 5)
            .mapToObj(index -> queue.submitOperation(this::startOperation))
            .toList();
    assertThat(started).hasSize(2);

    results.get(2).cancel(false);
    started.get(0).complete("first");
    results.get(1).cancel(false);
    started.get(2).complete("fourth");

    assertThat(started).hasSize(4);
    assertThat(started.get(1)).isCancelled();
    assertThat(results.get(0)).isCompletedWithValue("first");
    assertThat(results.get(3)).isCompletedWithValue("fourth");
  }

  @Test
  void failsLongQueueWithoutRecursion() {
    queue.submitOperation(this::startOperation);
    queue.submitOperation(this::startOperation);
    List<CompletableFuture<String>> results =
        IntStream.range(0, 50_000)
            .mapToObj(
                index ->
                    queue.submitOperation(
                        () -> CompletableFuture.failedFuture(new IllegalStateException("closed"))))
            .toList();

    started.get(0).complete("first");

    assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  private CompletableFuture<String> startOperation() {
    CompletableFuture<String> operation = new CompletableFuture<>();
    started.add(operation);
    return operation;
  }
}
