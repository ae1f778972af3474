package io.orgledger.example;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.OwnershipListener;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import java.sql.SQLException;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.postgresql.ds.PGSimpleDataSource;

@Timeout(60)
@EnabledIfEnvironmentVariable(
    named = "EXAMPLE_JDBC_URL",
    matches = ".+",
    disabledReason = "needs PostgreSQL: run it through with-postgresql")
class FencedCountersTest {
  private static final Command<Empty, Empty> CREATE_KEY =
      Command.of("create-key", 1, Codec.EMPTY, Codec.EMPTY, (transaction, none) -> none);

  private final PGSimpleDataSource database = new PGSimpleDataSource();
  private final String key = UUID.randomUUID().toString();

  /** A replica with its counters, which never learn of a loss, as in a process that is paused. */
  private record Holder(Replica replica, FencedCounters counters) {}

  @BeforeEach
  void createTable() throws SQLException {
    database.setUrl(System.getenv("EXAMPLE_JDBC_URL"));
    new FencedCounters(database).createTable();
  }

  @Test
  void losesNoIncrementWhenAPausedHolderResumes() throws Exception {
    try (InMemoryCluster cluster = new InMemoryCluster()) {
      Holder paused = startHolder(cluster);
      assertThat(countIncrements(paused, 40)).isEqualTo(40);
      cluster.kill(paused.replica());

      Holder next = startHolder(cluster);
      // The new holder has read the row and not yet written it, which is when an update gets lost.
      assertThat(countIncrements(paused, 20)).isZero();
      assertThat(countIncrements(next, 59)).isEqualTo(59);

      assertThat(next.counters().increment(key)).hasValue(100);
    }
  }

  @Test
  void acceptsTheHolderOfARestoredKeyAndRefusesItsSource() throws Exception {
    try (InMemoryCluster source = new InMemoryCluster();
        InMemoryCluster restored = new InMemoryCluster()) {
      for (int count = 0; count < 3; count++) {
        source.stop(startHolder(source).replica());
      }
      Holder old = startHolder(source);
      assertThat(countIncrements(old, 5)).isEqualTo(5);

      restored.getStoreWriter().importKey(key, content -> {}).join();

      assertThat(startHolder(restored).counters().increment(key)).hasValue(6);
      assertThat(countIncrements(old, 5)).isZero();
    }
  }

  private Holder startHolder(InMemoryCluster cluster) throws InterruptedException {
    FencedCounters counters = new FencedCounters(database);
    CountDownLatch acquired = new CountDownLatch(1);
    OwnershipListener listener =
        new OwnershipListener() {
          @Override
          public void onKeyAcquired(String acquiredKey, long round) {
            counters.onKeyAcquired(acquiredKey, round);
            acquired.countDown();
          }

          @Override
          public void onKeyLost(String lostKey, long round) {}
        };
    Replica replica =
        cluster.addReplica(
            builder -> builder.addCommand(CREATE_KEY).addOwnershipListener(listener));
    replica.submit(key, RequestId.random(), CREATE_KEY, Empty.INSTANCE).join().requireValue();
    acquired.await();
    return new Holder(replica, counters);
  }

  private int countIncrements(Holder holder, int attemptCount) throws SQLException {
    int successCount = 0;
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      successCount += holder.counters().increment(key).isPresent() ? 1 : 0;
    }
    return successCount;
  }
}
