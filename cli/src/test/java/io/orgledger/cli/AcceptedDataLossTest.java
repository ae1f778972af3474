package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreLocation;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.internal.bucket.ZonalAdministration;
import io.orgledger.internal.proto.ZonalBucket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code zonal --accept-data-loss} drops nothing before every replica knows of the loss. */
@Tag("slow")
@Timeout(120)
class AcceptedDataLossTest {
  private static final Command<Long, Long> ADD =
      Command.of(
          "add", 1, Codec.LONG, Codec.LONG, (transaction, amount) -> transaction.add("n", amount));

  /** The two facts from which the ledger numbers an invoice, and requires a payment's amount. */
  private static final Command<Long, Long> CHECK_LOSS =
      Command.of(
          "check-loss",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, unused) ->
              transaction.findLossyRestoreTime() != null && transaction.isRestored() ? 1L : 0L);

  @TempDir Path directory;
  private final List<Emulator> zonalEmulators = new ArrayList<>();
  private final ScheduledExecutorService load = Executors.newScheduledThreadPool(2);
  private TestDeployment deployment;
  private Replica replica;

  @BeforeEach
  void startAttachedReplica() throws Exception {
    deployment = new TestDeployment(directory);
    StoreLocation.Builder location =
        StoreLocation.newBuilder()
            .addUrl("s3://ledger/test")
            .addEndpoint(deployment.emulator.getEndpoint().toString());
    for (String name : List.of("zone-a", "zone-b", "zone-c")) {
      Emulator emulator = Emulator.start(new EmulatorOptions(directory.resolve(name), name));
      zonalEmulators.add(emulator);
      location.addZonalUrl("s3://" + name + "/test");
      location.addZonalEndpoint(emulator.getEndpoint().toString());
    }
    replica =
        Replica.newBuilder()
            .setStore(location.build())
            .addCommand(ADD)
            .addCommand(CHECK_LOSS)
            .build();
    replica.start();
    var unused =
        load.scheduleWithFixedDelay(
            () -> replica.submit("busy", RequestId.random(), ADD, 1L).join(),
            0,
            20,
            TimeUnit.MILLISECONDS);
  }

  @AfterEach
  void stopProcesses() throws Exception {
    load.shutdownNow();
    replica.close();
    deployment.close();
    for (Emulator emulator : zonalEmulators) {
      emulator.close();
    }
  }

  @Test
  void declaresLossOnlyOnceRunningReplicaKnowsOfIt() throws Exception {
    try (var administration = new ZonalAdministration(deployment.getLocation())) {
      waitUntil(
          () -> administration.listSets().stream().anyMatch(set -> set.attachedLogCount() > 0));
      administration.declareDestroyed("s3://zone-a/test", /* acceptsLoss= */ true);
      assertThat(checkLoss()).as("after one declaration").isZero();
      FaultRule clusterFault =
          FaultRule.of(FaultRule.Action.ERROR)
              .withMethod(RequestType.GET)
              .withNamePattern("cluster$");
      assertThatThrownBy(() -> declareDuringStall(administration, clusterFault))
          .hasMessageContaining("has not read the object 'cluster'");
      assertThat(replica.submit("acme", RequestId.random(), CHECK_LOSS, 0L).join().errorMessage())
          .as("rule 63: the answer of a replica that lacks the epoch")
          .contains("has not read the object 'cluster'");
      assertThat(administration.listSets().get(0).set().getBucketsList())
          .extracting(ZonalBucket::getDestroyed)
          .containsExactly(true, false, false);

      deployment.emulator.createAdminClient().clearFaults();
      declareDuringStall(administration);
      assertThat(checkLoss()).isEqualTo(1);
    }
  }

  @Test
  void refusesNumberAtReplicaWithoutZonalBucketsThatCannotReadCluster() throws Exception {
    load.shutdownNow();
    replica.close();
    replica =
        Replica.newBuilder()
            .setStore(deployment.getLocation())
            .addCommand(ADD)
            .addCommand(CHECK_LOSS)
            .build();
    replica.start();
    assertThat(checkLoss()).isZero();

    deployment
        .emulator
        .createAdminClient()
        .addFault(
            FaultRule.of(FaultRule.Action.ERROR)
                .withMethod(RequestType.GET)
                .withNamePattern("cluster$"));

    waitUntil(
        () ->
            replica
                .submit("acme", RequestId.random(), CHECK_LOSS, 0L)
                .join()
                .errorMessage()
                .contains("has not read the object 'cluster'"));
  }

  /** Declares a second bucket. The log seems stopped at first, and then commits roots again. */
  private void declareDuringStall(ZonalAdministration administration, FaultRule... lastingFaults)
      throws Exception {
    waitUntil(() -> administration.listSets().get(0).attachedLogCount() > 0);
    var admin = deployment.emulator.createAdminClient();
    for (FaultRule fault : lastingFaults) {
      admin.addFault(fault);
    }
    var stall =
        admin.addFault(
            FaultRule.of(FaultRule.Action.ERROR)
                .withMethod(RequestType.PUT)
                .withNamePattern("/root$"));
    var recovery =
        load.schedule(
            () -> {
              admin.removeFault(stall);
              return null;
            },
            8,
            TimeUnit.SECONDS);
    Thread.sleep(1000);
    administration.declareDestroyed("s3://zone-b/test", /* acceptsLoss= */ true);
    recovery.get();
  }

  private Long checkLoss() {
    return replica.submit("acme", RequestId.random(), CHECK_LOSS, 0L).join().value();
  }
}
