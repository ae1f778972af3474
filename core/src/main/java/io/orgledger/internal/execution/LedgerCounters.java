package io.orgledger.internal.execution;

import static io.orgledger.internal.execution.StoredNames.LEDGER;

import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.internal.format1.ContestedNames;
import io.orgledger.internal.page.Direction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger keeps across an erasure, so that it repeats no invoice number, transfer number or
 * webhook id. It is in the library because any command may erase a key that the ledger shares.
 */
record LedgerCounters(Map<String, ByteString> valuesByName, long erasureCount) {
  /** The numbers of the newest invoice and of the newest transfer, each with its offset. */
  private static final List<String> NUMBER_NAMES =
      List.of(ContestedNames.LAST_INVOICE_NUMBER, "O", "T", "U");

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
    Map<String, ByteString> valuesByName = new LinkedHashMap<>();
    for (String name : NUMBER_NAMES) {
      ByteString value = view.entries.get(LEDGER, name);
      if (value != null) {
        valuesByName.put(name, value);
      }
    }
    return new LedgerCounters(
        valuesByName, view.callInNamespace(LEDGER, () -> view.getLong(ERASURE_COUNT)));
  }

  /** Writes the counters to the erased {@code entries}, and counts that erasure. */
  void putAfterErasure(EntryTable entries) {
    entries.set(LEDGER, ERASURE_COUNT, ByteString.copyFrom(Codec.LONG.encode(erasureCount + 1)));
    valuesByName.forEach((name, value) -> entries.set(LEDGER, name, value));
  }
}
