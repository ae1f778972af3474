package io.orgledger.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Change;
import io.orgledger.api.ChangeRange;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.PastPoint;
import io.orgledger.api.RequestId;
import io.orgledger.api.RestorePlan;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.entry.Transfers;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.proto.RestoreRequest;
import io.orgledger.ledger.proto.Transfer;
import io.orgledger.ledger.proto.TransferRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No change record that outlasts an erasure has the erased content. */
class ErasedRecordTest extends PastReadFixture {
  private static final String MARKER = "erased-marker@example.com";

  private final Command<String, Empty> erase =
      Command.of(
          "app.erase",
          1,
          Codec.STRING,
          Codec.EMPTY,
          (transaction, address) -> {
            transaction.clearKey();
            return Empty.INSTANCE;
          });
  private final Command<String, Empty> scheduleErasure =
      Command.of(
          "app.schedule_erasure",
          1,
          Codec.STRING,
          Codec.EMPTY,
          (transaction, address) -> {
            transaction.setTimerAfter("erasure", Duration.ZERO, erase, address);
            return Empty.INSTANCE;
          });

  @BeforeEach
  void startHolder() {
    startReplica(builder -> builder.addCommand(erase).addCommand(scheduleErasure));
  }

  @Test
  void recordsNoInputOfTimerThatErasesKey() {
    saveCommand(ORG, scheduleErasure, MARKER);

    waitUntil(() -> listChanges(ORG, ChangeRange.RETAINED).stream().anyMatch(Change::isErasure));

    assertThat(listCommandsWithMarker(ORG)).as("the records after the erasure").isEmpty();
  }

  @Test
  void recordsNoContentOfRestoreThatErasureOvertakes() {
    long targetVersion = putEntry(ORG, "profile", "\"" + MARKER + "\"");
    putEntry(ORG, "profile", "\"overwritten\"");
    assertThat(listCommandsWithMarker(ORG)).isNotEmpty();
    RestorePlan plan = history.planRestore(ORG, PastPoint.ofVersion(targetVersion)).join();

    saveCommand(ORG, Organizations.ERASE, Empty.INSTANCE);
    WriteResult<Long> restore =
        submitWrite(
            Write.of(
                ORG,
                RequestId.random(),
                Restoration.COMMAND,
                RestoreRequest.newBuilder().setPlan(ByteString.copyFrom(plan.content())).build()));

    assertThat(restore.errorCode()).isEqualTo(ErrorCodes.STALE_PLAN);
    assertThat(listCommandsWithMarker(ORG)).as("the records after the erasure").isEmpty();
  }

  @Test
  void recordsNoEntryNameOfSenderAtReceiver() {
    putEntry(ORG, MARKER, "10");
    putEntry("payee", "credit", "0");
    saveCommand(
        ORG,
        Transfers.CREATE,
        TransferRequest.newBuilder()
            .setFromName(MARKER)
            .setMin("0")
            .setToOrg("payee")
            .setToName("credit")
            .setAmount("5")
            .build());
    waitUntil(
        () ->
            runQuery(Transfers.GET, 1L).requireValue().getStatus()
                == Transfer.Status.STATUS_COMPLETED);
    assertThat(listCommandsWithMarker(ORG)).isNotEmpty();

    saveCommand(ORG, Organizations.ERASE, Empty.INSTANCE);

    assertThat(listCommandsWithMarker(ORG)).isEmpty();
    assertThat(listCommandsWithMarker("payee")).as("the records of the receiver").isEmpty();
  }

  private List<String> listCommandsWithMarker(String org) {
    return listChanges(org, ChangeRange.RETAINED).stream()
        .filter(change -> new String(change.getInput(), ISO_8859_1).contains(MARKER))
        .map(Change::getCommandName)
        .toList();
  }
}
