package io.orgledger.internal.state;

import io.orgledger.internal.state.KeyState.Direction;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The values and tombstones that are not in the tree. Those up to the base version are packed,
 * which takes a sixth of the heap; later ones are indexed by name and by version.
 */
final class EntryBuffer {
  /** Heap of a change with its item, name, value and map entry, besides their bytes. */
  private static final int CHANGE_OVERHEAD_BYTES = 200;

  private final TreeMap<String, Change> changes = new TreeMap<>(EntryNames.ORDER);
  private SortedItems base;
  private @Nullable Change newest;
  private long changePackedBytes;
  private long changeStateBytes;

  /** The latest item of a name, in a doubly linked list that is ordered by version. */
  private static final class Change {
    final Item item;
    final long version;
    @Nullable Change older;
    @Nullable Change newer;

    Change(Item item, long version) {
      this.item = item;
      this.version = version;
    }
  }

  EntryBuffer(SortedItems base) {
    this.base = base;
  }

  void put(Item item, long version) {
    Change change = new Change(item, version);
    Change replaced = changes.put(item.name(), change);
    if (replaced != null) {
      unlink(replaced);
    }
    change.older = newest;
    if (newest != null) {
      newest.newer = change;
    }
    newest = change;
    changePackedBytes += item.getPackedBytes();
    changeStateBytes += item.getStateBytes();
  }

  private void unlink(Change change) {
    if (change.older != null) {
      change.older.newer = change.newer;
    }
    if (change.newer != null) {
      change.newer.older = change.older;
    } else {
      newest = change.older;
    }
    changePackedBytes -= change.item.getPackedBytes();
    changeStateBytes -= change.item.getStateBytes();
  }

  @Nullable Item find(String name) {
    Change change = changes.get(name);
    return change != null ? change.item : base.find(name);
  }

  ItemCursor openCursor(ScanRange range) {
    NavigableMap<String, Change> selected =
        range.to() == null
            ? changes.tailMap(range.from(), true)
            : changes.subMap(range.from(), true, range.to(), false);
    Iterator<Change> iterator =
        (range.direction() == Direction.ASCENDING ? selected : selected.descendingMap())
            .values()
            .iterator();
    return ItemCursor.merge(
        () -> iterator.hasNext() ? iterator.next().item : null,
        base.openCursor(range),
        range.direction());
  }

  /** Returns the items written after {@code version}, newest first. */
  List<Item> getItemsAfter(long version) {
    List<Item> items = new ArrayList<>(2);
    for (Change change = newest;
        change != null && change.version > version;
        change = change.older) {
      items.add(change.item);
    }
    return items;
  }

  /** Replaces everything up to {@code version} by {@code newBase}. */
  void rebase(long version, SortedItems newBase) {
    base = newBase;
    for (Iterator<Change> iterator = changes.values().iterator(); iterator.hasNext(); ) {
      Change change = iterator.next();
      if (change.version <= version) {
        unlink(change);
        iterator.remove();
      }
    }
  }

  /** Returns the packed size of the items after the base version. */
  long getLogBytes() {
    return changePackedBytes;
  }

  /** Returns an upper bound, since a change may replace an item of the base. */
  long getStateBytes() {
    return base.getStateBytes() + changeStateBytes;
  }

  long getHeapBytes() {
    return base.getHeapBytes() + changePackedBytes + (long) CHANGE_OVERHEAD_BYTES * changes.size();
  }
}
