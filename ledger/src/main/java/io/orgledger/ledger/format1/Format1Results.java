package io.orgledger.ledger.format1;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;

import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.api.StateView;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.Identifiers;

/**
 * Recognizes the stored results that prove an erasure of format 1, in which nothing else deleted an
 * invoice or a job.
 */
public final class Format1Results {
  private static final int CURRENCY_LENGTH = 3;

  private Format1Results() {}

  /** Returns whether {@code result} is an invoice or a job that {@code view} no longer has. */
  public static boolean isErased(StateView view, byte[] result) {
    return result.length > 0
        && view.callInNamespace(
            NAMESPACE, () -> isErasedInvoice(view, result) || isErasedJob(view, result));
  }

  private static boolean isErasedInvoice(StateView view, byte[] result) {
    try {
      Invoice invoice = Invoice.parseFrom(result);
      return invoice.getCurrency().length() == CURRENCY_LENGTH
          && invoice.getCreatedAtMillis() != 0
          && invoice.getNumber() > 0
          && invoice.getNumber() <= view.getLong(EntryNames.LAST_INVOICE_NUMBER)
          && view.get(EntryNames.ofInvoice(invoice.getNumber())) == null;
    } catch (InvalidProtocolBufferException notInvoice) {
      return false;
    }
  }

  private static boolean isErasedJob(StateView view, byte[] result) {
    try {
      Job job = Job.parseFrom(result);
      JobDefinition definition = job.getDefinition();
      return job.getUpdatedAtMillis() != 0
          && definition.getScheduleCase() != JobDefinition.ScheduleCase.SCHEDULE_NOT_SET
          && definition.getActionCase() != JobDefinition.ActionCase.ACTION_NOT_SET
          && definition.getIdBytes().size() <= Identifiers.MAX_BYTES
          && view.get(EntryNames.ofJob(definition.getId())) == null;
    } catch (InvalidProtocolBufferException notJob) {
      return false;
    }
  }
}
