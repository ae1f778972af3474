package io.orgledger.internal.format1;

import static io.orgledger.internal.format1.ContestedNames.INVOICES;
import static io.orgledger.internal.format1.ContestedNames.INVOICE_NAME;
import static io.orgledger.internal.format1.ContestedNames.LAST_INVOICE_NUMBER;
import static io.orgledger.internal.format1.ContestedNames.METER_COUNT;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.api.NameRange;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.state.StateEntry;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides from its value whose an entry is that format 1 stored under a {@linkplain ContestedNames
 * contested name}. Nobody creates such an entry any more, so a new value is never mistaken for one.
 */
public final class Format1Entries {
  private static final int MAX_METER_COUNT = 10_000;
  private static final int SCAN_BATCH_SIZE = 256;
  private static final NameRange METERS = NameRange.ofPrefix("m");

  public enum Owner {
    APPLICATION,
    LEDGER,
    /** An invoice number without invoices, which equals an application's counter {@code N}. */
    BOTH
  }

  private Format1Entries() {}

  /** Returns the owner of the entry that is stored under {@code name} itself. May miss a page. */
  public static Owner findOwner(StoredEntries entries, String name, ByteString value) {
    if (!ContestedNames.isContested(name)) {
      return Owner.APPLICATION;
    }
    if (name.equals(LAST_INVOICE_NUMBER)) {
      return findInvoiceNumberOwner(entries, value);
    }
    String suffix = name.substring(1);
    boolean ledgerEntry =
        switch (name.charAt(0)) {
          case 'M' -> hasMeterCount(entries) && hasAny(entries, METERS, Format1Entries::isMeter);
          case 'e' -> Format1Values.isJsonEntry(value);
          case 'i' -> isInvoice(new StateEntry(name, value));
          case 'j' -> Format1Values.isJob(value, suffix);
          case 'm' -> Format1Values.isMeter(value) && hasMeterCount(entries);
          case 'n' -> !hasMoved(entries, name) && isInvoiceId(entries, suffix, value);
          default -> hasMeter(entries, ContestedNames.getMeterName(name));
        };
    return ledgerEntry ? Owner.LEDGER : Owner.APPLICATION;
  }

  private static Owner findInvoiceNumberOwner(StoredEntries entries, ByteString value) {
    if (Format1Values.decodeCounter(value) < 0 || hasMoved(entries, LAST_INVOICE_NUMBER)) {
      return Owner.APPLICATION;
    }
    return hasAny(entries, INVOICES, Format1Entries::isInvoice) ? Owner.LEDGER : Owner.BOTH;
  }

  private static boolean hasMeterCount(StoredEntries entries) {
    ByteString value = entries.get(METER_COUNT);
    long count = value == null ? 0 : Format1Values.decodeCounter(value);
    return count > 0 && count <= MAX_METER_COUNT + 1 && !hasMoved(entries, METER_COUNT);
  }

  /** The ledger deletes a meter only together with its usage history. */
  public static boolean hasMeter(StoredEntries entries, String meterName) {
    return hasMoved(entries, meterName) || entries.get(meterName) != null;
  }

  private static boolean isInvoiceId(StoredEntries entries, String id, ByteString value) {
    long number = Format1Values.decodeCounter(value);
    if (number < 1) {
      return false;
    }
    String name = "i" + HexFormat.of().toHexDigits(number);
    ByteString invoice = entries.get(entries.getLedgerName(name));
    invoice = invoice == null ? entries.get(name) : invoice;
    return invoice != null && Format1Values.getInvoiceId(invoice).equals(id);
  }

  /** The ledger has each name once, so an entry beside its prefixed one is the application's. */
  private static boolean hasMoved(StoredEntries entries, String name) {
    return entries.get(entries.getLedgerName(name)) != null;
  }

  private static boolean isMeter(StateEntry entry) {
    return Format1Values.isMeter(entry.value());
  }

  private static boolean isInvoice(StateEntry entry) {
    return INVOICE_NAME.matcher(entry.name()).matches()
        && Format1Values.isInvoice(
            entry.value(), HexFormat.fromHexDigitsToLong(entry.name().substring(1)));
  }

  /** Returns whether the ledger has an entry in {@code range}, with or without its prefix. */
  private static boolean hasAny(
      StoredEntries entries, NameRange range, Predicate<StateEntry> isLedgerEntry) {
    String from = entries.getLedgerName(range.from());
    return !entries
            .scan(from, entries.getLedgerName(requireNonNull(range.to())), Direction.ASCENDING, 1)
            .isEmpty()
        || hasMatch(entries, range, isLedgerEntry);
  }

  /** Returns whether an entry without a prefix in {@code range} satisfies {@code condition}. */
  public static boolean hasMatch(
      StoredEntries entries, NameRange range, Predicate<StateEntry> condition) {
    String from = range.from();
    // The first entry usually decides, and may be large.
    for (int limit = 1; ; limit = SCAN_BATCH_SIZE) {
      List<StateEntry> batch = entries.scan(from, range.to(), Direction.ASCENDING, limit);
      if (batch.stream().anyMatch(condition)) {
        return true;
      }
      if (batch.size() < limit) {
        return false;
      }
      from = batch.get(limit - 1).name() + "\0";
    }
  }
}
