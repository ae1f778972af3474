package io.orgledger.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.internal.embedded.Environment;
import io.orgledger.internal.embedded.InMemoryEnvironment;
import io.orgledger.internal.loop.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StoreReadClockTest {
  private static final Query<Empty, Long> TIME =
      Query.of("time", 1, Codec.EMPTY, Codec.LONG, (view, none) -> view.getTime().toEpochMilli());

  private final InMemoryEnvironment shared = new InMemoryEnvironment();

  @Test
  void givesStoreReadsTheTimeOfOwnerReadsIfWallClockIsAhead() throws Exception {
    long offsetMillis = Duration.ofDays(3).toMillis();
    shared.advanceClock(-offsetMillis);
    var builder = new ReplicaBuilder().addApplication(Counters.APPLICATION).addQuery(TIME);
    try (Replica replica = new EmbeddedReplica(builder.createSettings(), new SystemClockHost())) {
      replica.start();
      Counters.save(replica, "acme", Counters.ADD, 1L);
      long storeMillis = System.currentTimeMillis() - offsetMillis;

      assertThat(replica.query("acme", TIME, Empty.INSTANCE).get().value())
          .isCloseTo(storeMillis, within(60_000L));
      assertThat(replica.getStoreReader().query("acme", TIME, Empty.INSTANCE).get().value())
          .as("the time of a store read")
          .isCloseTo(storeMillis, within(60_000L));
    }
  }

  /** Uses the system's wall clock, so that only the store's has the shared offset. */
  private final class SystemClockHost implements Environment {
    @Override
    public EventLoop createLoop(Consumer<Throwable> onFatalError) {
      return shared.createLoop(onFatalError);
    }

    @Override
    public Adapters openAdapters(EventLoop loop, Metrics metrics, MemoryBudget memory) {
      Adapters adapters = shared.openAdapters(loop, metrics, memory);
      return new Adapters(
          loop,
          adapters.store(),
          adapters.openSeparateStore(),
          adapters.openSecondaryAdapters(),
          adapters.clusterId(),
          adapters.clusterRecord(),
          adapters.isLossEpochCurrent(),
          adapters.hasImportMarkers(),
          adapters.network(),
          adapters.address(),
          adapters.serveClients(),
          adapters.closeNetwork());
    }
  }
}
