package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.orgledger.api.Replica;
import io.orgledger.api.ReplicaBuilder;
import io.orgledger.emulator.admin.FaultRule;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.ledger.Ledger;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Faults of the objects that no key's state depends on. */
@Timeout(30)
@Tag("slow")
class AuxiliaryObjectFaultTest extends RestoreFixture {
  @Test
  void doesNotStartWithDamagedQuarantine() throws Exception {
    target.importText("{'org':'acme'}");
    GoldenFleetTest.putObjects(
        target, Map.of(ObjectNames.QUARANTINE, ByteString.copyFromUtf8("damaged")));

    try (Replica replica = createBuilder().setStartTimeout(Duration.ofSeconds(3)).build()) {
      assertThatThrownBy(replica::start).hasMessageContaining("did not join");
    }
  }

  @Test
  void reportsFailingListingOfMarkersAsProblem() throws Exception {
    try (Replica replica = createBuilder().build()) {
      target
          .emulator
          .createAdminClient()
          .addFault(
              FaultRule.of(FaultRule.Action.ERROR)
                  .withMethod(RequestType.LIST)
                  .withNamePattern("/" + ObjectNames.PAUSE_MARKER_PREFIX));
      replica.start();

      waitUntil(() -> replica.getMetrics().join().get("problems{kind=\"read\"}") > 0);
    }
  }

  private ReplicaBuilder createBuilder() {
    return Replica.newBuilder()
        .setStore(target.getLocation())
        .addApplication(Ledger.newApplication());
  }
}
