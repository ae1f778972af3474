package io.orgledger.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplicaTest {
  static final Command<Long, Long> ADD =
      Command.of(
          "add",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> transaction.add("sum", amount));
  static final Query<Empty, Long> SUM =
      Query.of("sum", 1, Codec.EMPTY, Codec.LONG, (view, input) -> view.getLong("sum"));

  @Test
  void addsToImportedKey() {
    var application = Application.newBuilder().addCommand(ADD).addQuery(SUM).build();
    try (var cluster = InMemoryCluster.start(application, 3)) {
      cluster
          .getStoreWriter()
          .importKey(
              "a",
              content -> {
                content.add("sum", 5);
                for (int index = 0; index < 5000; index++) {
                  content.put("e" + index, new byte[100]);
                }
              })
          .join();
      assertThat(
              cluster.getReplica(0).submit("a", RequestId.of("1"), ADD, 2L).join().requireValue())
          .isEqualTo(7);
      assertThat(cluster.getStoreReader().query("a", SUM, Empty.INSTANCE).join().requireValue())
          .isEqualTo(7);
      assertThat(cluster.getStoreReader().listKeys(null, 5).join().keys()).containsExactly("a");
      cluster.stop(cluster.getReplica(0));
    }
  }
}
