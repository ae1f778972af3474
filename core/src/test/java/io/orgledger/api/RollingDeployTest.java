package io.orgledger.api;

import static io.orgledger.api.Counters.KEYS;
import static io.orgledger.api.Counters.TIMEOUT;
import static io.orgledger.api.Counters.readStoredSum;
import static io.orgledger.api.Counters.saveToAllKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.WriteResult.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** A release adds the command "refund", and changes the input of "charge" from a long to text. */
class RollingDeployTest {
  private static final Command<Long, Long> CHARGE_V1 =
      Command.of("charge", 1, Codec.LONG, Codec.LONG, Counters.ADD::execute)
          .withRequestHash(cents -> cents);
  private static final Command<String, Long> CHARGE_V2 =
      Command.of(
              "charge",
              2,
              Codec.STRING,
              Codec.LONG,
              (transaction, cents) -> transaction.add("sum", Long.parseLong(cents)))
          .withRequestHash(Long::parseLong);
  private static final Command<Long, Long> REFUND =
      Command.of("refund", 1, Codec.LONG, Codec.LONG, (tx, cents) -> tx.add("sum", -cents));

  private static final Application OLD_RELEASE =
      Application.newBuilder().addCommand(CHARGE_V1).build();
  private static final Application NEW_RELEASE =
      Application.newBuilder().addAll(OLD_RELEASE).addCommand(CHARGE_V2).addCommand(REFUND).build();

  @Test
  void failsNoWriteWhenRegistrationIsDeployedBeforeUse() {
    try (var cluster = InMemoryCluster.start(OLD_RELEASE, 3)) {
      List<String> requestIds = new ArrayList<>();
      for (Replica old : cluster.getReplicas()) {
        Replica replacement = cluster.addReplica(builder -> builder.addApplication(NEW_RELEASE));
        CompletableFuture<Void> stopped = CompletableFuture.runAsync(() -> cluster.stop(old));
        do {
          requestIds.add("order-" + requestIds.size());
          RequestId id = RequestId.of(requestIds.get(requestIds.size() - 1));
          assertThat(submitToAllKeys(replacement, id, (key, i) -> Write.of(key, i, CHARGE_V1, 5L)))
              .allMatch(WriteResult::isSaved);
        } while (!stopped.isDone());
        stopped.join();
      }

      Replica replica = cluster.getReplica(0);
      for (String id : requestIds) {
        assertThat(
                submitToAllKeys(
                    replica, RequestId.of(id), (key, i) -> Write.of(key, i, CHARGE_V2, "5")))
            .allMatch(result -> result.status() == Status.DUPLICATE);
      }
      saveToAllKeys(replica, CHARGE_V2, "7");
      saveToAllKeys(replica, REFUND, 3L);
      assertThat(KEYS).allMatch(key -> readStoredSum(cluster, key) == 5L * requestIds.size() + 4);
    }
  }

  @Test
  void appliesEarlyUseOnceAfterOldHoldersRefuseIt() {
    try (var cluster = InMemoryCluster.start(OLD_RELEASE, 1)) {
      Replica old = cluster.getReplica(0);
      Replica upgraded = cluster.addReplica(builder -> builder.addApplication(NEW_RELEASE));
      RequestId id = RequestId.of("refund-1");

      var early = submitToAllKeys(upgraded, id, (key, i) -> Write.of(key, i, REFUND, 3L));
      assertThat(old.getMetrics().join())
          .containsEntry(
              "refused_requests_total{reason=\"unsupported_command\"}",
              early.stream().filter(result -> !result.isSaved()).count());
      cluster.stop(old);
      var retried = submitToAllKeys(upgraded, id, (key, i) -> Write.of(key, i, REFUND, 3L));

      assertThat(early.stream().map(result -> result.status() + " " + result.errorCode()))
          .containsOnly("SAVED ", "UNAVAILABLE " + ErrorCodes.UNSUPPORTED_COMMAND);
      assertThat(retried).allMatch(WriteResult::isSaved);
      assertThat(KEYS).allMatch(key -> readStoredSum(cluster, key) == -3);
    }
  }

  private static List<WriteResult<Long>> submitToAllKeys(
      Replica replica, RequestId id, BiFunction<String, RequestId, Write<Long>> writeFactory) {
    var futures =
        KEYS.stream().map(key -> replica.submit(writeFactory.apply(key, id), TIMEOUT)).toList();
    return futures.stream().map(CompletableFuture::join).toList();
  }
}
