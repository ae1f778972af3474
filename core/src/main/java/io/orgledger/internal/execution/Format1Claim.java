package io.orgledger.internal.execution;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.NameRange;
import io.orgledger.internal.format1.ContestedNames;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.state.StateEntry;
import java.util.List;

/**
 * Gives the application every entry that format 1 stored under a contested name, whatever its value
 * resembles. Only an operator knows that the cluster never ran the ledger.
 */
public final class Format1Claim {
  /** Takes the name to start at, or "". Returns the input of the next call, or "" at the end. */
  public static final Command<String, String> COMMAND =
      Command.<String, String>of(
              "orgledger:claim_format1_entries",
              1,
              Codec.STRING,
              Codec.STRING,
              (transaction, from) -> claimEntries(((StateTransaction) transaction).overlay, from))
          .asAdminOnly();

  private static final int MAX_READ_COUNT = 1000;
  private static final int MAX_READ_BYTES = 512 << 10;

  private Format1Claim() {}

  private static String claimEntries(EntryOverlay overlay, String start) {
    int readCount = 0;
    long readBytes = 0;
    for (NameRange range : ContestedNames.RANGES) {
      String from = EntryNames.ORDER.compare(start, range.from()) > 0 ? start : range.from();
      while (EntryNames.ORDER.compare(from, requireNonNull(range.to())) < 0) {
        if (readCount++ >= MAX_READ_COUNT || readBytes >= MAX_READ_BYTES) {
          return from;
        }
        List<StateEntry> next = overlay.scan(from, range.to(), Direction.ASCENDING, 1);
        if (next.isEmpty()) {
          break;
        }
        claimEntry(overlay, next.get(0));
        readBytes += next.get(0).value().size();
        from = next.get(0).name() + "\0";
      }
    }
    return "";
  }

  private static void claimEntry(EntryOverlay overlay, StateEntry entry) {
    if (ContestedNames.isContested(entry.name())) {
      String storedName = StoredNames.encodeEntryName(null, entry.name());
      // The application may have written the name while this entry was hidden.
      if (overlay.get(storedName) == null) {
        overlay.set(storedName, entry.value());
      }
      overlay.set(entry.name(), null);
    }
  }
}
