package io.orgledger.internal.execution;

import static io.orgledger.internal.execution.StoredNames.LEDGER;

import com.google.protobuf.ByteString;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Namespace;
import io.orgledger.internal.format1.ContestedNames;
import io.orgledger.internal.format1.Format1Entries;
import io.orgledger.internal.format1.Format1Entries.Owner;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.state.StateEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The entries of each namespace during one run; null is the application's namespace. An entry that
 * format 1 stored under a {@linkplain ContestedNames contested name} is read there, and moves to
 * its namespace's prefix when it is written.
 */
final class EntryTable {
  private static final int MAX_WINDOW_SIZE = 1024;

  final EntryOverlay overlay;

  // The last read that found nothing to move, so that the write after it needs no lookup.
  private @Nullable Namespace lastNamespace;
  private @Nullable String lastName;
  private String lastStoredName = "";

  /**
   * The ledger's contested names in earlier such reads. A lookup of an absent name always reaches a
   * page, so the first event of each quarter hour would wait for the store.
   */
  private @Nullable Set<String> earlierLedgerNames;

  /** The meter of the ledger's last usage history, whose other entries then need no lookup. */
  private String lastMeterName = "";

  /** An entry with the name that its namespace uses, and the name that it is stored under. */
  record Row(String name, String storedName, ByteString value) {
    Entry toEntry() {
      return new Entry(name, value.toByteArray());
    }
  }

  /** The rows of the start of a range in order, and the rest of that range unless it is empty. */
  record Window(List<Row> rows, @Nullable NameRange remainder) {}

  EntryTable(EntryOverlay overlay) {
    this.overlay = overlay;
  }

  @Nullable ByteString get(@Nullable Namespace namespace, String name) {
    String storedName = StoredNames.encodeEntryName(namespace, name);
    ByteString value = overlay.get(storedName);
    if (value == null && mayBeUnprefixed(namespace, name, storedName)) {
      ByteString unprefixed = overlay.get(name);
      if (unprefixed != null && isVisible(namespace, name, unprefixed)) {
        return unprefixed;
      }
    }
    if (lastName != null
        && LEDGER.equals(lastNamespace)
        && mayBeUnprefixed(lastNamespace, lastName, lastStoredName)) {
      if (earlierLedgerNames == null) {
        earlierLedgerNames = new HashSet<>();
      }
      earlierLedgerNames.add(lastName);
    }
    lastNamespace = namespace;
    lastName = name;
    lastStoredName = storedName;
    return value;
  }

  void prefetch(@Nullable Namespace namespace, List<String> names) {
    List<String> storedNames = new ArrayList<>(names.size());
    for (String name : names) {
      String storedName = StoredNames.encodeEntryName(namespace, name);
      storedNames.add(storedName);
      if (mayBeUnprefixed(namespace, name, storedName)) {
        storedNames.add(name);
      }
    }
    overlay.prefetch(storedNames);
  }

  /** Sets an entry, or deletes it if {@code value} is null. */
  @SuppressWarnings("ReferenceEquality") // A mismatch only costs a lookup.
  void set(@Nullable Namespace namespace, String name, @Nullable ByteString value) {
    if (name == lastName && namespace == lastNamespace && (value != null || namespace != null)) {
      overlay.set(lastStoredName, value);
      return;
    }
    String storedName = StoredNames.encodeEntryName(namespace, name);
    boolean wasRead =
        earlierLedgerNames != null && LEDGER.equals(namespace) && earlierLedgerNames.contains(name);
    ByteString unprefixed =
        !wasRead && mayBeUnprefixed(namespace, name, storedName) ? overlay.get(name) : null;
    if (unprefixed != null && isVisible(namespace, name, unprefixed)) {
      if (namespace != null && name.equals(ContestedNames.METER_COUNT)) {
        storedName = name;
      } else {
        removeUnprefixed(namespace, name, unprefixed);
      }
    }
    overlay.set(storedName, value);
  }

  /** Deletes the result of a scan at once, since one row can be the evidence for another. */
  void deleteRows(@Nullable Namespace namespace, List<Row> rows) {
    for (Row row : rows) {
      if (!isPrefixed(row)
          && Format1Entries.findOwner(overlay, row.name, row.value) == Owner.BOTH) {
        removeUnprefixed(namespace, row.name, row.value);
      } else if (namespace == null && isPrefixed(row)) {
        set(null, row.name, null);
      }
    }
    rows.forEach(row -> overlay.set(row.storedName, null));
  }

  private void removeUnprefixed(@Nullable Namespace namespace, String name, ByteString value) {
    if (Format1Entries.findOwner(overlay, name, value) == Owner.BOTH) {
      overlay.set(StoredNames.encodeEntryName(namespace == null ? LEDGER : null, name), value);
    }
    overlay.set(name, null);
  }

  List<Row> scan(@Nullable Namespace namespace, NameRange range, Direction direction, int limit) {
    List<Row> rows = new ArrayList<>();
    NameRange remainder = range;
    // The windows grow while they are filled by the other namespace's entries.
    for (int minSize = 1;
        remainder != null && rows.size() < limit;
        minSize = Math.min(2 * minSize, MAX_WINDOW_SIZE)) {
      Window window =
          readWindow(namespace, remainder, direction, Math.max(minSize, limit - rows.size()));
      for (Row row : window.rows) {
        if (rows.size() < limit && (isPrefixed(row) || isVisible(namespace, row.name, row.value))) {
          rows.add(row);
        }
      }
      remainder = window.remainder;
    }
    return rows;
  }

  /** Merges up to {@code size} rows under the namespace's prefix with as many without a prefix. */
  Window readWindow(@Nullable Namespace namespace, NameRange range, Direction direction, int size) {
    boolean ascending = direction == Direction.ASCENDING;
    boolean contested = overlapsContestedNames(range);
    List<Row> rows = new ArrayList<>();
    String lastRowName = null;
    if (namespace != null || contested) {
      String prefix = StoredNames.getEntryPrefix(namespace);
      String to = range.to() == null ? StoredNames.getPrefixEnd(prefix) : prefix + range.to();
      for (StateEntry entry : overlay.scan(prefix + range.from(), to, direction, size)) {
        rows.add(new Row(entry.name().substring(prefix.length()), entry.name(), entry.value()));
      }
      lastRowName = rows.size() == size ? rows.get(size - 1).name : null;
    }
    if (namespace == null || (contested && namespace.equals(LEDGER))) {
      NameRange covered = lastRowName == null ? range : limitRange(range, lastRowName, ascending);
      List<Row> unprefixed = scanUnprefixed(covered, direction, size);
      lastRowName = unprefixed.size() == size ? unprefixed.get(size - 1).name : lastRowName;
      rows.addAll(unprefixed);
    }
    Comparator<String> order = ascending ? EntryNames.ORDER : EntryNames.ORDER.reversed();
    rows.sort(Comparator.comparing(Row::name, order));
    if (namespace == null && contested) {
      removeReplacedRows(rows);
    }
    if (lastRowName == null) {
      return new Window(rows, null);
    }
    String bound = lastRowName;
    rows.removeIf(row -> order.compare(row.name, bound) > 0);
    return new Window(rows, ascending ? range.after(bound) : range.before(bound));
  }

  /**
   * Release 0ae465f took some entries for the ledger's, so a write left them beside the new one.
   */
  private void removeReplacedRows(List<Row> sortedRows) {
    for (int index = sortedRows.size() - 1; index > 0; index--) {
      Row row = sortedRows.get(index);
      if (row.name.equals(sortedRows.get(index - 1).name) && findOwner(row) == Owner.APPLICATION) {
        sortedRows.remove(index);
      }
    }
  }

  private List<Row> scanUnprefixed(NameRange range, Direction direction, int size) {
    String to = range.to() == null ? null : StoredNames.escapeName(range.to());
    List<Row> rows = new ArrayList<>();
    for (StateEntry entry :
        overlay.scan(StoredNames.escapeName(range.from()), to, direction, size)) {
      rows.add(new Row(StoredNames.unescapeName(entry.name()), entry.name(), entry.value()));
    }
    return rows;
  }

  private static NameRange limitRange(NameRange range, String lastRowName, boolean ascending) {
    return ascending
        ? new NameRange(range.from(), lastRowName + "\0")
        : new NameRange(lastRowName, range.to());
  }

  private static boolean overlapsContestedNames(NameRange range) {
    for (NameRange contested : ContestedNames.RANGES) {
      if (EntryNames.ORDER.compare(range.from(), contested.to()) < 0
          && (range.to() == null || EntryNames.ORDER.compare(contested.from(), range.to()) < 0)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isPrefixed(Row row) {
    return !row.storedName.equals(StoredNames.escapeName(row.name));
  }

  private static boolean mayBeUnprefixed(
      @Nullable Namespace namespace, String name, String storedName) {
    return storedName.length() != name.length()
        && (namespace == null || namespace.equals(LEDGER))
        && ContestedNames.isContested(name);
  }

  /** Returns the owner of a row of the application's {@link #readWindow}. */
  Owner findOwner(Row row) {
    return isPrefixed(row)
        ? Owner.APPLICATION
        : Format1Entries.findOwner(overlay, row.name, row.value);
  }

  private boolean isVisible(@Nullable Namespace namespace, String name, ByteString unprefixed) {
    if (namespace != null && ContestedNames.isUsageHistory(name)) {
      String meterName = ContestedNames.getMeterName(name);
      if (!meterName.equals(lastMeterName) && Format1Entries.hasMeter(overlay, meterName)) {
        lastMeterName = meterName;
      }
      return meterName.equals(lastMeterName);
    }
    return Format1Entries.findOwner(overlay, name, unprefixed)
        != (namespace == null ? Owner.LEDGER : Owner.APPLICATION);
  }
}
