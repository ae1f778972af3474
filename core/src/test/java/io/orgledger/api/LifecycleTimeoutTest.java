package io.orgledger.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.harness.ChildProcess;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.internal.embedded.Environment;
import io.orgledger.internal.embedded.InMemoryEnvironment;
import io.orgledger.internal.loop.EventLoop;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The start and the close end although the store or a callback never returns. */
class LifecycleTimeoutTest {
  static final class ExitingApplication {
    public static void main(String[] arguments) {
      Replica replica = InMemoryCluster.start(Counters.APPLICATION, 1).getReplica(0);
      Runtime.getRuntime().addShutdownHook(new Thread(replica::close));
      replica.submitAll(
          List.of(Write.of("acme", RequestId.random(), Counters.ADD, 1L)),
          Counters.TIMEOUT,
          ForkJoinPool.commonPool(),
          (index, result) -> System.exit(3));
    }
  }

  @Test
  void shutdownHookClosesReplicaAfterExitInCallback(@TempDir Path directory) throws Exception {
    var builder =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            ExitingApplication.class.getName());
    var process = new ChildProcess(builder, directory.resolve("log"));
    try {
      assertThat(process.getExitCode().get(30, SECONDS)).isEqualTo(3);
    } finally {
      process.sendKill();
    }
  }

  @Test
  void startTimeoutCoversStoreThatDoesNotAnswer() throws Exception {
    try (var store = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        Replica replica = buildReplica(store, Duration.ofMillis(300))) {
      long startNanos = System.nanoTime();

      assertThatThrownBy(replica::start).isInstanceOf(OrgledgerException.class);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(15));
    }
  }

  @Test
  void closeEndsStartWhoseStoreDoesNotAnswer() throws Exception {
    try (var store = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      store.setSoTimeout(30_000);
      Replica replica = buildReplica(store, Duration.ofMinutes(1));
      var start = new FutureTask<Void>(replica::start, null);
      new Thread(start).start();
      try (Socket connection = store.accept()) {
        assertThat(connection.getInputStream().read()).isPositive();

        replica.close();

        assertThatThrownBy(start::get)
            .hasCauseInstanceOf(OrgledgerException.class)
            .hasMessageContaining("was closed during its start");
      }
    }
  }

  @Test
  void closeEndsThreadsOfStart() throws Exception {
    try (var store = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      store.setSoTimeout(30_000);
      Replica replica = buildReplica(store, Duration.ofMinutes(1));
      // The threads of the start inherit this group.
      var group = new ThreadGroup("start");
      new Thread(group, new FutureTask<Void>(replica::start, null)).start();
      try (Socket connection = store.accept()) {
        assertThat(connection.getInputStream().read()).isPositive();
        List<Thread> threads =
            Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> group.equals(thread.getThreadGroup()))
                .filter(thread -> thread.getName().equals("orgledger-start"))
                .toList();

        replica.close();

        for (Thread thread : threads) {
          thread.join(20_000);
        }
        assertThat(threads).isNotEmpty().noneMatch(Thread::isAlive);
      }
    }
  }

  @Test
  void drainTimeoutCoversStartWhoseStoreDoesNotAnswer() throws Exception {
    try (var store = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        Replica replica = buildReplica(store, Duration.ofMinutes(1))) {
      store.setSoTimeout(30_000);
      new Thread(new FutureTask<Void>(replica::start, null)).start();
      try (Socket connection = store.accept()) {
        assertThat(connection.getInputStream().read()).isPositive();
        var drain = new Thread(() -> replica.drain(Duration.ofMillis(100)));

        drain.start();
        drain.join(1_000);

        assertThat(drain.isAlive()).as("the duration of the drain exceeds 1 s").isFalse();
      }
    }
  }

  @Test
  void drainCancelsStartThatCannotJoin() throws Exception {
    var loopRelease = new CompletableFuture<Void>();
    var inMemory = new InMemoryEnvironment();
    var environment =
        new Environment() {
          @Override
          public EventLoop createLoop(Consumer<Throwable> onFatalError) {
            return inMemory.createLoop(onFatalError);
          }

          @Override
          public Adapters openAdapters(EventLoop loop, Metrics metrics, MemoryBudget memory) {
            loop.execute(loopRelease::join);
            return inMemory.openAdapters(loop, metrics, memory);
          }
        };
    var settings = Replica.newBuilder().setStartTimeout(Duration.ofHours(1)).createSettings();
    try (Replica replica = new EmbeddedReplica(settings, environment)) {
      var start = new FutureTask<Void>(replica::start, null);
      var starter = new Thread(start);
      starter.start();
      try {
        while (starter.isAlive()
            && !Arrays.toString(starter.getStackTrace()).contains("RunningReplica.start(")) {
          Thread.sleep(1);
        }

        CompletableFuture.runAsync(() -> replica.drain(Duration.ofMillis(100))).get(30, SECONDS);
      } finally {
        loopRelease.complete(null);
      }

      assertThatThrownBy(start::get).hasMessageContaining("was closed during its start");
      assertThat(replica.isReady()).isFalse();
    }
  }

  private static Replica buildReplica(ServerSocket store, Duration startTimeout) {
    return Replica.newBuilder()
        .setStore(
            StoreLocation.newBuilder()
                .addUrl("s3://ledger")
                .addEndpoint("http://127.0.0.1:" + store.getLocalPort())
                .build())
        .setListenAddress("127.0.0.1:0")
        .setStartTimeout(startTimeout)
        .build();
  }
}
