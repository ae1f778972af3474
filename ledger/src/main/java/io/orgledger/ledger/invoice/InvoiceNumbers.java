package io.orgledger.ledger.invoice;

import io.orgledger.api.Transaction;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;

/** Numbers an organization's invoices without gaps, except after a loss of saved writes. */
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
    transaction.skipLostValues(EntryNames.LAST_INVOICE_NUMBER, EntryNames.INVOICE_NUMBER_OFFSET);
  }
}
