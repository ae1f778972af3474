package io.orgledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.harness.BlockingPool;
import io.orgledger.internal.tcp.ClientAccess;
import io.orgledger.internal.tcp.ClientAccess.Level;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class ClientCloseTest {
  private static final Command<String, String> ECHO =
      Command.of("echo", 1, Codec.STRING, Codec.STRING, (transaction, input) -> input);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final ScriptedReplica replica =
      new ScriptedReplica(
          1, "127.0.0.1", "secret", new ClientAccess(null, null, request -> Level.API));
  private final OrgledgerClient.Builder builder =
      OrgledgerClient.newBuilder().addSeed(replica.member.address());
  private final ExecutorService singleThread = Executors.newSingleThreadExecutor();
  private final AtomicInteger deliveredCount = new AtomicInteger();

  @AfterEach
  void closeAll() {
    singleThread.shutdownNow();
    replica.loop.close();
  }

  @Test
  void returnsAfterEveryDependentActionHasRun() {
    OrgledgerClient client = builder.build();
    List<CompletableFuture<Void>> futures =
        createWrites(1_000).stream()
            .map(write -> client.submit(write, TIMEOUT).thenRun(this::handleResultSlowly))
            .toList();

    client.close();

    assertThat(deliveredCount).hasValue(1_000);
    assertThat(futures).allMatch(CompletableFuture::isDone);
  }

  @Test
  void returnsAfterEveryListenerHasRunOnItsOwnExecutor() {
    OrgledgerClient client = builder.build();
    client.submitAll(
        createWrites(200), TIMEOUT, singleThread, (index, result) -> handleResultSlowly());

    client.close();

    assertThat(deliveredCount).hasValue(200);
  }

  @Test
  void deliversRefusalsAndTimeoutsBeforeItReturns() {
    replica.loop.close();
    OrgledgerClient client =
        builder.setMaxPendingBytes(1).setCallbackExecutor(singleThread).build();
    List<CompletableFuture<String>> codes =
        createWrites(200).stream()
            .map(write -> client.submit(write, Duration.ofSeconds(2)))
            .map(future -> future.whenComplete((result, error) -> handleResultSlowly()))
            .map(future -> future.thenApply(WriteResult::errorCode))
            .toList();

    client.close();

    assertThat(codes.stream().map(code -> code.getNow("pending")))
        .containsOnly(ErrorCodes.TIMEOUT, ErrorCodes.OVERLOADED);
    assertThat(client.submit(createWrites(1).get(0), TIMEOUT).join().errorCode())
        .isEqualTo(ErrorCodes.STOPPED);
  }

  @Test
  void deliversTheOtherResultsWhenACallbackClosesOnTheOnlyCallbackThread() {
    OrgledgerClient client = builder.setCallbackExecutor(singleThread).build();
    CompletableFuture<Void> submitted = new CompletableFuture<>();
    singleThread.execute(submitted::join);
    List<CompletableFuture<WriteResult<String>>> futures =
        createWrites(50).stream().map(write -> client.submit(write, TIMEOUT)).toList();
    CompletableFuture<Boolean> allDoneAtClose =
        futures
            .get(0)
            .thenApply(
                result -> {
                  client.close();
                  return futures.stream().allMatch(CompletableFuture::isDone);
                });
    submitted.complete(null);

    assertThat(allDoneAtClose).succeedsWithin(TIMEOUT).isEqualTo(true);
  }

  @Test
  void leavesNoFutureToTheCloseIfTheCallbackPoolBlocks() {
    var pool = new BlockingPool();
    try (OrgledgerClient client = builder.setCallbackExecutor(pool).build();
        pool) {
      var results =
          createWrites(50).stream()
              .map(write -> client.submit(write, TIMEOUT))
              .toArray(CompletableFuture<?>[]::new);
      Thread blockedCaller = pool.waitForBlockedCaller();
      pool.releaseThread();

      assertThat(CompletableFuture.allOf(results)).succeedsWithin(Duration.ofSeconds(10));
      assertThat(blockedCaller.getName()).isEqualTo("orgledger-dispatcher");
    }
  }

  @Test
  void returnsAlthoughCallbacksResubmitEveryRefusedWrite() {
    OrgledgerClient client = builder.build();
    CompletableFuture<Void> closed = new CompletableFuture<>();
    createWrites(100).forEach(write -> resubmitUntil(closed, client, write));

    client.close();
    closed.complete(null);

    assertThat(deliveredCount).hasValueGreaterThanOrEqualTo(100);
  }

  private void resubmitUntil(Future<?> closed, OrgledgerClient client, Write<String> write) {
    if (!closed.isDone()) {
      client.submitAll(
          List.of(write),
          TIMEOUT,
          singleThread,
          (index, result) -> {
            deliveredCount.incrementAndGet();
            resubmitUntil(closed, client, write);
          });
    }
  }

  private void handleResultSlowly() {
    LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    deliveredCount.incrementAndGet();
  }

  private static List<Write<String>> createWrites(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> Write.of("org-" + index, RequestId.random(), ECHO, "input"))
        .toList();
  }
}
