package io.orgledger.ledger.invoice;

import io.orgledger.api.Codec;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import java.time.Instant;

/**
 * Numbers an organization's invoices without gaps, except after a lossy restore.
 *
 * <p>The source of such a restore, and each earlier restore of the same export, may have issued
 * further numbers. So the counter includes an offset: the time of the latest lossy restore, in
 * epoch milliseconds. A later restore has a larger offset, and so an unused range, unless one
 * organization has issued more invoices than there were milliseconds between the two.
 */
final class InvoiceNumbers {
  private InvoiceNumbers() {}

  static long takeNextNumber(Transaction transaction) {
    updateOffset(transaction);
    return transaction.add(EntryNames.LAST_INVOICE_NUMBER, 1);
  }

  /** Returns {@code number} if no invoice has it, and no later one will get it. */
  static long checkSkippedNumber(Transaction transaction, long number) {
    updateOffset(transaction);
    long lastNumber = transaction.getLong(EntryNames.LAST_INVOICE_NUMBER);
    if (number < 1 || number > lastNumber) {
      throw new InvalidInputException(
          "number",
          "be one that a restore has skipped, from 1 to " + lastNumber,
          Long.toString(number));
    }
    checkUnused(transaction, number);
    return number;
  }

  static void checkUnused(Transaction transaction, long number) {
    Rejections.checkUnique(
        transaction.get(EntryNames.ofInvoice(number)) == null,
        "invoice number",
        Long.toString(number));
  }

  private static void updateOffset(Transaction transaction) {
    Instant restoreTime = transaction.findLossyRestoreTime();
    if (restoreTime == null) {
      return;
    }
    long offset = restoreTime.toEpochMilli();
    long previousOffset = transaction.getLong(EntryNames.INVOICE_NUMBER_OFFSET);
    if (offset != previousOffset) {
      // The counter must also advance if the importer's clock was behind that of the last restore.
      transaction.add(
          EntryNames.LAST_INVOICE_NUMBER,
          offset > previousOffset ? offset - previousOffset : offset);
      transaction.put(EntryNames.INVOICE_NUMBER_OFFSET, Codec.LONG, offset);
    }
  }
}
