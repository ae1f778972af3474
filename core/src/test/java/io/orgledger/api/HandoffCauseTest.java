package io.orgledger.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cause that {@code explain} reports for the takeover of a head that names no log. */
@Timeout(30)
class HandoffCauseTest {
  private static final Command<Empty, Empty> REJECT =
      Command.of(
          "reject",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, input) -> {
            throw new RejectedException("refused", "always");
          });

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void reportsImportedOnlyForImportedKey(int featureLevel) throws Exception {
    try (var cluster = new InMemoryCluster()) {
      cluster.setFeatureLevel(featureLevel);
      Replica replica =
          cluster.addReplica(
              builder ->
                  builder.addApplication(Application.newBuilder().addCommand(REJECT).build()));
      cluster.getStoreWriter().importKey("imported", content -> content.add("sum", 1)).join();
      replica.submit("vacant", RequestId.of("first"), REJECT, Empty.INSTANCE).join();
      Query<Empty, Empty> read =
          Query.of("read", 1, Codec.EMPTY, Codec.EMPTY, (view, input) -> input);
      while (cluster.getStoreReader().query("vacant", read, Empty.INSTANCE).join().round() < 2) {
        Thread.sleep(50);
      }

      assertThat(findLatestCause(replica, "vacant")).isEqualTo("released");
      assertThat(findLatestCause(replica, "imported")).isEqualTo("imported");
    }
  }

  private static String findLatestCause(Replica replica, String key) {
    return replica.explain(key).join().requireValue().handoffs().get(0).cause();
  }
}
