package io.orgledger.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.internal.execution.StoredChange;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.history.RecordedEvents;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.usage.Usage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An application without the ledger may give its commands the names of the ledger's. */
class ForeignCommandRecordTest {
  @Test
  void findsNoEventInRecordOfApplicationCommand() {
    for (Command<?, ?> command : List.of(Usage.RECORD, Transactions.APPLY_WITH_EVENT, Jobs.FIRE)) {
      ChangeRecord record =
          ChangeRecord.newBuilder()
              .setOperation(command.getName())
              .setOperationVersion(command.getVersion())
              .setInput(ByteString.copyFrom(Codec.LONG.encode(1L)))
              .build();

      assertThat(RecordedEvents.findEvent(new StoredChange(record))).as(command.getName()).isNull();
    }
  }
}
