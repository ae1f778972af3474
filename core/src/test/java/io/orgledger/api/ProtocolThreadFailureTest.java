package io.orgledger.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.internal.embedded.Environment;
import io.orgledger.internal.embedded.InMemoryEnvironment;
import io.orgledger.internal.loop.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An exception that escapes from an event stops its replica, and nothing else. */
@Timeout(60)
class ProtocolThreadFailureTest {
  private final InMemoryEnvironment shared = new InMemoryEnvironment();
  private EventLoop failingLoop;

  @Test
  void answersPendingWriteReportsCauseAndLeavesKeyToAnotherReplica() throws Exception {
    RuntimeException bug = new IllegalStateException("injected bug");
    // The failure is queued ahead of the commit of this command's write.
    Command<Long, Long> addAndFail =
        Command.of(
            "add-and-fail",
            1,
            Codec.LONG,
            Codec.LONG,
            (transaction, amount) -> {
              failingLoop.execute(
                  () -> {
                    throw bug;
                  });
              return transaction.add("sum", amount);
            });
    CompletableFuture<OrgledgerException> fatalError = new CompletableFuture<>();
    ReplicaBuilder builder =
        new ReplicaBuilder()
            .setName("failing")
            .addApplication(Counters.APPLICATION)
            .addCommand(addAndFail)
            .setFatalErrorHandler(fatalError::complete);

    try (Replica failing = new EmbeddedReplica(builder.createSettings(), new LoopRecorder());
        Replica survivor =
            new EmbeddedReplica(
                new ReplicaBuilder()
                    .setName("survivor")
                    .addApplication(Counters.APPLICATION)
                    .createSettings(),
                shared)) {
      failing.start();
      Counters.save(failing, "acme", Counters.ADD, 5L);

      WriteResult<Long> pending = failing.submit("acme", RequestId.random(), addAndFail, 0L).get();

      assertThat(pending.status()).isEqualTo(WriteResult.Status.UNKNOWN);
      assertThat(fatalError.get()).hasCause(bug).hasMessageContaining("replica failing stopped");
      assertThat(failing.isReady()).isFalse();
      assertThat(failing.submit("acme", RequestId.random(), Counters.ADD, 1L).get().status())
          .isEqualTo(WriteResult.Status.UNAVAILABLE);
      assertThat(failing.getMetrics()).isCompletedExceptionally();
      survivor.start();
      assertThat(Counters.save(survivor, "acme", Counters.ADD, 1L)).isEqualTo(6);
    }
  }

  private final class LoopRecorder implements Environment {
    @Override
    public EventLoop createLoop(Consumer<Throwable> onFatalError) {
      failingLoop = shared.createLoop(onFatalError);
      return failingLoop;
    }

    @Override
    public Adapters openAdapters(EventLoop loop, Metrics metrics, MemoryBudget memory) {
      return shared.openAdapters(loop, metrics, memory);
    }
  }
}
