package io.orgledger.internal.execution;

import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.internal.format1.Format1Entries.Owner;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.state.StateEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A position in the entries of all namespaces, which have qualified names. It passes each stored
 * entry once: first the regions of the namespaces, then the application's names.
 *
 * @param regionIndex an index of {@link #REGION_PREFIXES}, or their count for the application
 * @param range the rest of that region, without its prefix
 */
public record EntryCursor(int regionIndex, NameRange range) {
  public static final EntryCursor START = new EntryCursor(0, NameRange.ALL);

  /** Skips the ledger's prefix, but not its entries without one. */
  public static final EntryCursor AFTER_LEDGER = new EntryCursor(1, NameRange.ALL);

  private static final List<String> REGION_PREFIXES =
      List.of(StoredNames.LEDGER_PREFIX, StoredNames.NAMESPACE_PREFIX);

  /** Entries, possibly none, and the position after them unless they are the last. */
  public record Batch(List<Entry> entries, Optional<EntryCursor> next) {}

  /** Reads up to {@code size} stored entries of each region that it touches. May miss a page. */
  public Batch readBatch(StateReader view, int size) {
    return regionIndex < REGION_PREFIXES.size() ? readRegion(view, size) : readRest(view, size);
  }

  private Batch readRegion(StateReader view, int size) {
    String prefix = REGION_PREFIXES.get(regionIndex);
    List<StateEntry> stored =
        view.overlay.scan(
            prefix + range.from(), StoredNames.getPrefixEnd(prefix), Direction.ASCENDING, size);
    List<Entry> entries = new ArrayList<>();
    for (StateEntry entry : stored) {
      entries.add(
          new Entry(StoredNames.toQualifiedName(entry.name()), entry.value().toByteArray()));
    }
    EntryCursor next =
        stored.size() < size
            ? new EntryCursor(regionIndex + 1, NameRange.ALL)
            : new EntryCursor(
                regionIndex, range.after(stored.get(size - 1).name().substring(prefix.length())));
    return new Batch(entries, Optional.of(next));
  }

  private Batch readRest(StateReader view, int size) {
    EntryTable.Window window = view.entries.readWindow(null, range, Direction.ASCENDING, size);
    List<Entry> entries = new ArrayList<>();
    for (EntryTable.Row row : window.rows()) {
      Owner owner = view.entries.findOwner(row);
      if (owner != Owner.LEDGER) {
        entries.add(row.toEntry());
      }
      if (owner != Owner.APPLICATION) {
        entries.add(
            new Entry(StoredNames.LEDGER.qualifyName(row.name()), row.value().toByteArray()));
      }
    }
    return new Batch(
        entries,
        Optional.ofNullable(window.remainder()).map(rest -> new EntryCursor(regionIndex, rest)));
  }
}
