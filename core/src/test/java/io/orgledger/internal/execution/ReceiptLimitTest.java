package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Transaction;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.proto.MessageReceipt;
import io.orgledger.internal.proto.MessageReceipts;
import org.junit.jupiter.api.Test;

/** An erasure writes all receipts again. Each sender here has 1 MB of them. */
class ReceiptLimitTest {
  private static final String ERROR_CODE = "error code of the erasure";

  @Test
  void erasesReceiverWith20MegabytesOfReceipts() {
    checkErasure(20);
  }

  @Test
  @ExpectedFailure(message = ERROR_CODE)
  void erasesReceiverWith52MegabytesOfReceipts() {
    checkErasure(52);
  }

  private static void checkErasure(int senderCount) {
    var fixture = new RunnerFixture(Application.newBuilder());
    MessageReceipts.Builder receipts = MessageReceipts.newBuilder();
    for (int sequence = 1; sequence <= 1000; sequence++) {
      receipts.addReceipts(
          MessageReceipt.newBuilder().setSequence(sequence).setRejectionCode("x".repeat(1000)));
    }
    for (int index = 0; index < senderCount; index++) {
      String sender = "sender-" + index;
      fixture.write(
          transaction ->
              MessageTable.putReceipts((StateTransaction) transaction, sender, receipts.build()));
    }

    assertThat(fixture.tryWrite(Transaction::clearKey).errorCode()).as(ERROR_CODE).isEmpty();
  }
}
