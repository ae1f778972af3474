package io.orgledger.internal.execution;

import static io.orgledger.internal.execution.StoredNames.LEDGER;

import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.internal.format1.ContestedNames;
import io.orgledger.internal.page.Direction;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger keeps across an erasure, so that it repeats no invoice number and no webhook id.
 * It is in the library because any command may erase a key that the ledger shares.
 */
record LedgerCounters(
    @Nullable ByteString lastInvoiceNumber,
    @Nullable ByteString invoiceNumberOffset,
    long erasureCount) {
  private static final String INVOICE_NUMBER_OFFSET = "O";
  private static final String ERASURE_COUNT = "E";

  /** Returns null if the ledger neither uses the key nor is the caller. May miss a page. */
  static @Nullable LedgerCounters findCounters(StateReader view) {
    ByteString lastInvoiceNumber = view.entries.get(LEDGER, ContestedNames.LAST_INVOICE_NUMBER);
    String prefix = StoredNames.LEDGER_PREFIX;
    if (lastInvoiceNumber == null
        && !LEDGER.equals(view.namespace)
        && view.overlay
            .scan(prefix, StoredNames.getPrefixEnd(prefix), Direction.ASCENDING, 1)
            .isEmpty()) {
      return null;
    }
    return new LedgerCounters(
        lastInvoiceNumber,
        view.entries.get(LEDGER, INVOICE_NUMBER_OFFSET),
        view.callInNamespace(LEDGER, () -> view.getLong(ERASURE_COUNT)));
  }

  /** Writes the counters to the erased {@code entries}, and counts that erasure. */
  void putAfterErasure(EntryTable entries) {
    entries.set(LEDGER, ERASURE_COUNT, ByteString.copyFrom(Codec.LONG.encode(erasureCount + 1)));
    if (invoiceNumberOffset != null) {
      entries.set(LEDGER, INVOICE_NUMBER_OFFSET, invoiceNumberOffset);
    }
    if (lastInvoiceNumber != null) {
      entries.set(LEDGER, ContestedNames.LAST_INVOICE_NUMBER, lastInvoiceNumber);
    }
  }
}
