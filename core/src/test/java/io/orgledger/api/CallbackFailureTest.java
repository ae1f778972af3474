package io.orgledger.api;

import static io.orgledger.api.Counters.ADD;
import static io.orgledger.api.Counters.KEYS;
import static io.orgledger.api.Counters.TIMEOUT;
import static io.orgledger.api.Counters.save;
import static io.orgledger.api.Counters.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.harness.BlockingPool;
import io.orgledger.harness.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever application code throws costs only its own call. */
@Timeout(20)
@Tag("slow")
class CallbackFailureTest {
  private static final Outbox<Empty, Empty> OUTBOX =
      Outbox.of("mail", Codec.EMPTY, Codec.EMPTY, (transaction, id, message, answer) -> {});
  private static final Command<Empty, Empty> ENQUEUE =
      Command.of(
          "enqueue",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, none) -> {
            transaction.enqueue(OUTBOX, "id", none);
            return none;
          });
  private static final Query<Empty, String> LAST_ERROR =
      Query.of(
          "error",
          1,
          Codec.EMPTY,
          Codec.STRING,
          (view, none) -> view.listOutboxEntries(NameRange.ALL, 1).get(0).lastError());

  private final InMemoryCluster cluster = new InMemoryCluster();

  private static final class UnprintableException extends RejectedException {
    UnprintableException() {
      super("code", "");
    }

    @Override
    public String getMessage() {
      throw new UnprintableException();
    }
  }

  static List<Named<Throwable>> listErrors() {
    return List.of(
        Named.of("checked", new IOException("injected")),
        Named.of("error", new InternalError("injected")),
        Named.of("unprintable", new UnprintableException()));
  }

  static List<RejectedExecutionHandler> listRejectionHandlers() {
    return List.of(
        new ThreadPoolExecutor.AbortPolicy(),
        new ThreadPoolExecutor.CallerRunsPolicy(),
        (task, executor) -> task.run(),
        (task, executor) -> throwUnchecked(new IOException("injected")));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listErrors")
  void commandAndStoreQueryFail(Throwable error) throws Exception {
    Command<Long, Long> command =
        Command.of(
            "fail", 1, Codec.LONG, Codec.LONG, (transaction, input) -> throwUnchecked(error));
    Query<Long, Long> query =
        Query.of("fail", 1, Codec.LONG, Codec.LONG, (view, input) -> throwUnchecked(error));
    Replica replica = cluster.addReplica(builder -> builder.addCommand(command).addCommand(ADD));

    assertThat(replica.submit("acme", RequestId.random(), command, 1L).get().errorCode())
        .isEqualTo(ErrorCodes.COMMAND_FAILED);
    assertThat(replica.getStoreReader().query("acme", query, 1L).get().errorCode())
        .isEqualTo(ErrorCodes.COMMAND_FAILED);
    assertThat(save(replica, "acme", ADD, 1L)).isEqualTo(1);
  }

  @ParameterizedTest
  @MethodSource("listErrors")
  void resultCodecAndListenersLoseNoCall(Throwable error) {
    Command<Long, Long> command =
        Command.of(
            "add",
            1,
            Codec.LONG,
            Codec.of(Codec.LONG::encode, bytes -> throwUnchecked(error)),
            ADD::execute);
    AtomicInteger acquiredCount = new AtomicInteger();
    AtomicInteger savedCount = new AtomicInteger();
    OwnershipListener listener =
        new OwnershipListener() {
          @Override
          public void onKeyAcquired(String key, long round) {
            acquiredCount.incrementAndGet();
            throwUnchecked(error);
          }

          @Override
          public void onKeyLost(String key, long round) {}
        };
    Replica replica =
        cluster.addReplica(builder -> builder.addCommand(command).addOwnershipListener(listener));

    replica.submitAll(
        KEYS.stream().map(key -> Write.of(key, RequestId.random(), command, 1L)).toList(),
        TIMEOUT,
        Runnable::run,
        (index, result) -> {
          if (result.isSaved() && result.errorCode().equals(ErrorCodes.UNDECODABLE_RESULT)) {
            savedCount.incrementAndGet();
          }
          throwUnchecked(error);
        });

    waitUntil(
        "all listeners have run, or the replica has stopped",
        () -> savedCount.get() + acquiredCount.get() == 2 * KEYS.size() || !replica.isReady());
    assertThat(replica.isReady()).isTrue();
  }

  @ParameterizedTest
  @MethodSource("listErrors")
  void outboxHandlerFailsItsAttempt(Throwable error) {
    Replica replica =
        cluster.addReplica(
            builder ->
                builder
                    .addCommand(ENQUEUE)
                    .addQuery(LAST_ERROR)
                    .addOutbox(OUTBOX, delivery -> throwUnchecked(error)));

    save(replica, "acme", ENQUEUE, Empty.INSTANCE);

    waitUntil(
        "the entry has the error",
        () ->
            replica
                .query("acme", LAST_ERROR, Empty.INSTANCE)
                .join()
                .requireValue()
                .contains(error.getClass().getName()));
  }

  @ParameterizedTest
  @MethodSource("listErrors")
  void importFunctionFailsItsImport(Throwable error) {
    var result = cluster.getStoreWriter().importKey("acme", content -> throwUnchecked(error));

    assertThatThrownBy(result::get)
        .isInstanceOf(ExecutionException.class)
        .hasMessageContaining(error.getClass().getName());
  }

  @ParameterizedTest
  @MethodSource("listRejectionHandlers")
  void fullExecutorKeepsListenerOffProtocolThread(RejectedExecutionHandler handler)
      throws Exception {
    checkListenerThread(handler, executor -> executor);
  }

  @Test
  void fullDelegatingExecutorKeepsListenerOffProtocolThread() throws Exception {
    checkListenerThread(
        new ThreadPoolExecutor.CallerRunsPolicy(), Executors::unconfigurableExecutorService);
  }

  /** Tomcat's pool has such a policy, and does not extend the JDK's pool. */
  @Test
  void rejectionPolicyOfOtherPoolKeepsListenerOffProtocolThread() throws Exception {
    var policy = new ThreadPoolExecutor.CallerRunsPolicy();
    checkListenerThread(policy, pool -> task -> policy.rejectedExecution(task, pool));
  }

  @Test
  void wrapperThatRunsRefusedTaskKeepsListenerOffProtocolThread() throws Exception {
    checkListenerThread(
        "orgledger-dispatcher",
        new ThreadPoolExecutor.AbortPolicy(),
        pool ->
            task -> {
              try {
                pool.execute(task);
              } catch (RejectedExecutionException e) {
                task.run();
              }
            });
  }

  @Test
  void refusesPoolThatDiscardsTasks() {
    Replica replica = cluster.addReplica(builder -> builder.addCommand(ADD));
    List<Write<Long>> writes = List.of(Write.of("acme", RequestId.random(), ADD, 1L));
    for (var policy :
        List.of(
            new ThreadPoolExecutor.DiscardPolicy(), new ThreadPoolExecutor.DiscardOldestPolicy())) {
      var pool = new ThreadPoolExecutor(1, 1, 0, SECONDS, new SynchronousQueue<>(), policy);

      assertThatThrownBy(() -> replica.submitAll(writes, TIMEOUT, pool, (index, result) -> {}))
          .hasMessageStartingWith("executor must not discard tasks");
      assertThatThrownBy(() -> cluster.addReplica(builder -> builder.setCallbackExecutor(pool)))
          .hasMessageStartingWith("callbackExecutor must not discard tasks");
    }
    assertThat(replica.submit(writes.get(0), TIMEOUT).join().status())
        .isEqualTo(WriteResult.Status.SAVED);
  }

  @Test
  @ExpectedFailure(message = "thread of the listener")
  void discardedListenerRuns() throws Exception {
    checkListenerThread(
        new ThreadPoolExecutor.DiscardPolicy(), Executors::unconfigurableExecutorService);
  }

  @Test
  void executorHasResultOfWriteAfterCloseWhenSubmissionReturns() {
    Replica replica = cluster.addReplica(builder -> builder.addCommand(ADD));
    replica.close();
    AtomicInteger resultCount = new AtomicInteger();

    for (int writeCount = 1; writeCount <= 200; writeCount++) {
      replica.submitAll(
          List.of(Write.of("acme", RequestId.random(), ADD, 1L)),
          TIMEOUT,
          Runnable::run,
          (index, result) -> resultCount.incrementAndGet());
      assertThat(resultCount.get()).isEqualTo(writeCount);
    }
  }

  @Test
  void writesAfterCloseReturnWhileTheirExecutorBlocks() {
    try (var pool = new BlockingPool()) {
      Replica replica =
          cluster.addReplica(builder -> builder.addCommand(ADD).setCallbackExecutor(pool));
      replica.close();

      var results =
          IntStream.range(0, 100)
              .mapToObj(index -> replica.submit("acme", RequestId.random(), ADD, 1L))
              .toArray(CompletableFuture<?>[]::new);

      pool.releaseThread();
      assertThat(CompletableFuture.allOf(results)).succeedsWithin(10, SECONDS);
    }
  }

  @Test
  void blockingPoolCompletesEveryFuture() {
    try (var pool = new BlockingPool()) {
      Replica replica =
          cluster.addReplica(builder -> builder.addCommand(ADD).setCallbackExecutor(pool));
      var results =
          KEYS.stream()
              .map(key -> replica.submit(key, RequestId.random(), ADD, 1L))
              .toArray(CompletableFuture<?>[]::new);

      assertThat(pool.waitForBlockedCaller().getName()).isEqualTo("orgledger-dispatcher");
      pool.releaseThread();
      assertThat(CompletableFuture.allOf(results)).succeedsWithin(10, SECONDS);
    }
  }

  private void checkListenerThread(
      RejectedExecutionHandler handler, Function<ThreadPoolExecutor, Executor> wrapper)
      throws Exception {
    checkListenerThread("orgledger-callback", handler, wrapper);
  }

  private void checkListenerThread(
      String expectedPrefix,
      RejectedExecutionHandler handler,
      Function<ThreadPoolExecutor, Executor> wrapper)
      throws Exception {
    var executor = new ThreadPoolExecutor(1, 1, 0, SECONDS, new SynchronousQueue<>(), handler);
    CompletableFuture<String> threadName = new CompletableFuture<>();
    executor.execute(threadName::join);
    try {
      cluster
          .addReplica(builder -> builder.addCommand(ADD))
          .submitAll(
              List.of(Write.of("acme", RequestId.random(), ADD, 1L)),
              TIMEOUT,
              wrapper.apply(executor),
              (index, result) -> threadName.complete(Thread.currentThread().getName()));

      assertThat(threadName.completeOnTimeout("none", 10, SECONDS).get())
          .as("thread of the listener")
          .startsWith(expectedPrefix);
    } finally {
      threadName.complete("");
      executor.shutdown();
    }
  }

  @Test
  void callbacksHaveContextClassLoaderOfApplication() {
    ClassLoader original = Thread.currentThread().getContextClassLoader();
    ClassLoader child = new ClassLoader(original) {};
    Map<String, ClassLoader> loaders = new ConcurrentHashMap<>();
    Function<String, Empty> recordLoader =
        name -> {
          loaders.put(name, Thread.currentThread().getContextClassLoader());
          return Empty.INSTANCE;
        };
    Command<Empty, Empty> command =
        Command.of(
            "enqueue",
            1,
            Codec.EMPTY,
            Codec.of(Codec.EMPTY::encode, bytes -> recordLoader.apply("codec")),
            (transaction, none) -> ENQUEUE.execute(transaction, recordLoader.apply("command")));
    Thread.currentThread().setContextClassLoader(child);
    try {
      cluster.addReplica(
          builder ->
              builder
                  .addCommand(command)
                  .addOutbox(
                      OUTBOX,
                      delivery ->
                          CompletableFuture.completedFuture(recordLoader.apply("handler"))));
    } finally {
      Thread.currentThread().setContextClassLoader(original);
    }

    save(cluster.getReplica(0), "acme", command, Empty.INSTANCE);

    waitUntil("all callbacks have run", () -> loaders.size() == 3);
    assertThat(loaders).isEqualTo(Map.of("codec", child, "command", child, "handler", child));
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <R, E extends Throwable> R throwUnchecked(Throwable error) throws E {
    throw (E) error;
  }
}
