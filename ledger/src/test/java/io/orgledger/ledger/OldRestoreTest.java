package io.orgledger.ledger;

import static io.orgledger.ledger.storage.LedgerOperations.newCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.PastPoint;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.RestoreRequest;
import io.orgledger.ledger.storage.EntryNames;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An organization in which a restore like that of release 0.3.0 has kept an invoice. */
class OldRestoreTest extends PastReadFixture {
  /** Like the command of 0.3.0, it has version 1 and leaves no undone moves. */
  private static final Command<byte[], Long> OLD_RESTORE =
      newCommand(
          "old.restore",
          1,
          Codec.BYTES,
          Codec.LONG,
          (transaction, plan) -> {
            long result =
                Restoration.COMMAND.execute(
                    transaction,
                    RestoreRequest.newBuilder().setPlan(ByteString.copyFrom(plan)).build());
            transaction.delete(EntryNames.UNDONE_MOVES_PREFIX + "api");
            return result;
          });

  private long targetVersion;

  @BeforeEach
  void restoreAcrossPaidInvoice() {
    startReplica(
        builder ->
            builder.addApplication(Application.newBuilder().addCommand(OLD_RESTORE).build()));
    targetVersion = saveEvent("first", 1000, day);
    sendLaterEvents();
    createInvoice("kept", day.plusSeconds(7200));
    saveCommand(ORG, Invoices.PAY, "kept");
    saveCommand(
        ORG,
        OLD_RESTORE,
        history.planRestore(ORG, PastPoint.ofVersion(targetVersion)).join().content());
  }

  private void sendLaterEvents() {
    saveEvent("early", 500, day);
    saveEvent("next", 30, day.plusSeconds(5400));
  }

  @Test
  @ExpectedFailure(message = "the total of the earlier period")
  void billsResentEventOfKeptInvoiceOnce() {
    sendLaterEvents();

    createInvoice("earlier", day.plusSeconds(3600));

    assertThat(getInvoice("earlier").getTotal()).as("the total of the earlier period").isZero();
  }

  @Test
  void refusesTargetBeforeCreationOfKeptInvoice() {
    assertThatThrownBy(() -> restoreVersion(targetVersion))
        .hasMessageContaining("a restore by release 0.3.0 has undone its creation");

    assertThat(getInvoice("kept").getTotal()).isEqualTo(1530);
  }
}
