package io.orgledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Empty;
import io.orgledger.api.Replica;
import io.orgledger.api.WriteResult;
import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@Tag("slow")
class RotatePeerKeysCommandTest {
  private static final int ORG_COUNT = 12;

  private final List<Replica> replicas = new ArrayList<>();
  private int writeCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesEveryKeyWithoutAFailedWriteOrASeal(boolean delaysPuts, @TempDir Path directory)
      throws Exception {
    try (var deployment = new TestDeployment(directory);
        Replica first = startReplica(deployment);
        Replica second = startReplica(deployment);
        Replica third = startReplica(deployment)) {
      saveEvents();
      List<String> oldKeys = listKeyNames(deployment);
      if (delaysPuts) {
        // The oldest rule applies, so only the first replica's key is stored at once.
        AdminClient admin = deployment.emulator.createAdminClient();
        admin.addFault(createPutDelay(1).withMaxCount(1));
        admin.addFault(createPutDelay(1500));
      }

      assertThat(deployment.runCommand("rotate-peer-keys").exitCode()).isZero();
      do {
        saveEvents();
      } while (listKeyNames(deployment).size() < replicas.size());
      saveEvents();

      assertThat(oldKeys).hasSize(3).doesNotContainAnyElementsOf(listKeyNames(deployment));
      for (Replica replica : List.of(first, second, third)) {
        assertThat(replica.getMetrics().join())
            .allSatisfy(
                (series, value) ->
                    assertThat(series.startsWith("seals_total") ? value : 0).as(series).isZero());
      }
      assertThat(first.query("org-0", Usage.READ, Empty.INSTANCE).join().value().getTotal("m"))
          .isEqualByComparingTo(Integer.toString(writeCount / ORG_COUNT));
      ByteString cluster = GoldenFleet.readBucket(deployment.getLocation()).get("cluster");
      assertThat(
              ObjectFormat.CLUSTER
                  .decode("cluster", cluster, ClusterRecord.parser())
                  .getPeerSecret())
          .isEmpty();
    }
  }

  private static FaultRule createPutDelay(long delayMillis) {
    return FaultRule.ofDelay(Duration.ofMillis(delayMillis))
        .withMethod(RequestType.PUT)
        .withNamePattern(ObjectNames.PEER_KEY_PREFIX);
  }

  private Replica startReplica(TestDeployment deployment) {
    Replica replica =
        Replica.newBuilder()
            .setStore(deployment.getLocation())
            .addApplication(Ledger.newApplication())
            .build();
    replica.start();
    replicas.add(replica);
    return replica;
  }

  /** Writes to every organization through every replica, so that each pair forwards. */
  private void saveEvents() {
    for (Replica replica : replicas) {
      for (int index = 0; index < ORG_COUNT; index++) {
        var write =
            Usage.newWrite(
                "org-" + index, "e" + writeCount++, UsageEvent.of("m", 1, Instant.now()));
        assertThat(replica.submit(write, Duration.ofSeconds(10)).join().status())
            .isIn(WriteResult.Status.SAVED, WriteResult.Status.DUPLICATE);
      }
    }
  }

  private static List<String> listKeyNames(TestDeployment deployment) {
    Map<String, ByteString> objects = GoldenFleet.readBucket(deployment.getLocation());
    return objects.keySet().stream()
        .filter(name -> name.startsWith(ObjectNames.PEER_KEY_PREFIX))
        .toList();
  }
}
