package io.orgledger.internal.tree;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.page.ItemCursor;
import io.orgledger.internal.page.Node;
import io.orgledger.internal.page.PageAddress;
import io.orgledger.internal.page.ScanRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The values and tombstones that are not in the tree. Those up to the base version are packed,
 * which takes a sixth of the heap; later ones are indexed by name and by version.
 */
public final class EntryBuffer {
  private static final long NOT_CLEARED = -1;

  /** Values up to this size are overwritten in place. */
  private static final int MAX_INLINE_BYTES = 256;

  /** A smaller item takes less heap as a copy than as a part of a rope. */
  private static final int MIN_SHARED_BYTES = 512;

  private final TreeMap<String, Change> changes = new TreeMap<>(EntryNames.ORDER);
  private ChunkedItems base;
  private @Nullable Change newest;

  /** Null unless the key has come near its size limit since its last checkpoint. */
  private @Nullable ReplacedBytes replacedBytes;

  /** The leaves of which a scan has found every name in this buffer, or null if there is none. */
  private @Nullable Set<PageAddress> hiddenLeaves;

  private long changePackedBytes;
  private long changeStateBytes;
  private long changeOverheadBytes;

  /** The version of the latest clear that the tree still predates, or {@link #NOT_CLEARED}. */
  private long clearVersion = NOT_CLEARED;

  /**
   * The latest item of a name, in a doubly linked list that is ordered by version. Rewriting a
   * small value stores no reference, so the garbage collector has no object to copy and no card to
   * scan.
   */
  private static final class Change {
    final String name;
    final int nameBytes;
    long version;
    int packedBytes;
    long stateBytes;
    @Nullable Change older;
    @Nullable Change newer;

    // Exactly one of these two is set. A small value is kept as the log has it, after its name.
    private byte @Nullable [] packed;
    private @Nullable Item item;
    private int valueBytes;

    Change(String name, int nameBytes) {
      this.name = name;
      this.nameBytes = nameBytes;
    }

    int touchFields() {
      return name.length() + (packed == null ? 0 : packed[packedBytes - 1] + packed.length);
    }

    Item getItem() {
      return packed == null
          ? requireNonNull(item)
          : new Item(
              name,
              nameBytes,
              Item.Kind.VALUE,
              ByteString.copyFrom(packed, packedBytes - valueBytes, valueBytes));
    }

    void writeItem(WireBuffer output) {
      if (packed == null) {
        requireNonNull(item).writePacked(output);
      } else {
        output.writeBytes(packed, 0, packedBytes);
      }
    }

    void setItem(Item newItem) {
      ByteString payload = newItem.payload();
      boolean isInline = newItem.kind() == Item.Kind.VALUE && payload.size() <= MAX_INLINE_BYTES;
      if (isInline && packed != null && valueBytes == payload.size()) {
        payload.copyTo(packed, packedBytes - valueBytes);
        return;
      }
      packedBytes = newItem.getPackedBytes();
      stateBytes = newItem.getStateBytes();
      valueBytes = payload.size();
      packed = isInline ? Item.pack(List.of(newItem)) : null;
      item = isInline ? null : newItem;
    }
  }

  public EntryBuffer(ChunkedItems base, boolean hidesTree) {
    this.base = base;
    clearVersion = hidesTree ? 0 : NOT_CLEARED;
  }

  /** Removes all items and hides the tree, until a checkpoint of {@code version} replaces it. */
  public void clear(long version) {
    clearVersion = version;
    base = ChunkedItems.EMPTY;
    replacedBytes = null;
    hiddenLeaves = null;
    changes.clear();
    newest = null;
    changePackedBytes = 0;
    changeStateBytes = 0;
    changeOverheadBytes = 0;
  }

  public boolean hidesTree() {
    return clearVersion != NOT_CLEARED;
  }

  boolean hidesLeaf(PageAddress address) {
    return hiddenLeaves != null && hiddenLeaves.contains(address);
  }

  /** Records the leaf for {@link #hidesLeaf} and returns true, if this buffer has all its names. */
  boolean tryHideLeaf(PageAddress address, Node leaf) {
    ItemCursor items = leaf.items().openCursor(ScanRange.ALL);
    for (Item item = items.readNext(); item != null; item = items.readNext()) {
      if (find(item.name()) == null) {
        return false;
      }
    }
    if (hiddenLeaves == null) {
      hiddenLeaves = new HashSet<>();
    }
    hiddenLeaves.add(address);
    return true;
  }

  public boolean isClearedAfter(long version) {
    return clearVersion > version;
  }

  public void put(Item item, long version) {
    Change change = findChange(item.name());
    if (change == null) {
      change = new Change(item.name(), item.nameBytes());
      changes.put(item.name(), change);
      if (replacedBytes != null) {
        replacedBytes.onNameChanged(item.name());
      }
      changeOverheadBytes += Item.computeOverheadBytes(item.name());
      linkAsNewest(change);
    } else if (change != newest) {
      unlink(change);
      linkAsNewest(change);
    }
    addSizes(change, -1);
    change.setItem(item);
    change.version = version;
    addSizes(change, 1);
  }

  private void addSizes(Change change, int sign) {
    changePackedBytes += (long) sign * change.packedBytes;
    changeStateBytes += sign * change.stateBytes;
  }

  private void linkAsNewest(Change change) {
    change.older = newest;
    change.newer = null;
    if (newest != null) {
      newest.newer = change;
    }
    newest = change;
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
  }

  /** Tries the latest name first, which saves the map's cache misses when a write repeats it. */
  private @Nullable Change findChange(String name) {
    return newest != null && newest.name.equals(name) ? newest : changes.get(name);
  }

  @Nullable Item find(String name) {
    Change change = findChange(name);
    return change != null ? change.getItem() : base.find(name);
  }

  /** Returns whether this buffer has a value or a tombstone for {@code name}. */
  public boolean containsName(String name) {
    return find(name) != null;
  }

  public int touchNewest(int depth) {
    if (newest == null || depth == 1) {
      return (int) clearVersion;
    }
    return depth == 2 ? newest.packedBytes + newest.valueBytes : newest.touchFields();
  }

  public ItemCursor openCursor(ScanRange range) {
    NavigableMap<String, Change> selected =
        range.to() == null
            ? changes.tailMap(range.from(), true)
            : changes.subMap(range.from(), true, range.to(), false);
    Iterator<Change> iterator =
        (range.direction() == Direction.ASCENDING ? selected : selected.descendingMap())
            .values()
            .iterator();
    return ItemCursor.merge(
        () -> iterator.hasNext() ? iterator.next().getItem() : null,
        base.openCursor(range),
        range.direction());
  }

  /** Returns all items, packed in name order. Without changes, that copies nothing. */
  public ByteString encodeItems() {
    return (changes.isEmpty() ? base : ChunkedItems.packItems(openCursor(ScanRange.ALL))).encode();
  }

  public CapturedEntries captureItems() {
    return new CapturedEntries(base, changes.values().stream().map(Change::getItem).toList());
  }

  /** Returns the names of the newest values after the base version that fit in {@code maxBytes}. */
  public Set<String> selectNewestValues(long maxBytes) {
    Set<String> names = new HashSet<>();
    long remainingBytes = maxBytes;
    for (Change change = newest; change != null; change = change.older) {
      if (change.packedBytes <= remainingBytes && change.getItem().kind() == Item.Kind.VALUE) {
        names.add(change.name);
        remainingBytes -= change.packedBytes;
      }
    }
    return names;
  }

  /** Appends the packed items written after {@code version} to {@code output}, newest first. */
  public void writeItemsAfter(long version, WireBuffer output) {
    for (Change change = newest;
        change != null && change.version > version;
        change = change.older) {
      change.writeItem(output);
    }
  }

  /**
   * Like {@link #writeItemsAfter}, for only the small items. Returns the others packed, without
   * copies of their values.
   */
  public ByteString shareLargeItemsAfter(long version, WireBuffer smallItems) {
    List<ByteString> largeItems = new ArrayList<>();
    for (Change change = newest;
        change != null && change.version > version;
        change = change.older) {
      if (change.packedBytes < MIN_SHARED_BYTES) {
        change.writeItem(smallItems);
      } else {
        largeItems.add(change.getItem().packSharingPayload());
      }
    }
    return ByteString.copyFrom(largeItems);
  }

  /**
   * Replaces everything up to {@code version} by {@code newBase}. Without a flush, no name leaves.
   */
  public void rebase(long version, ChunkedItems newBase, boolean hasFlushed) {
    if (isClearedAfter(version)) {
      return;
    }
    clearVersion = NOT_CLEARED;
    base = newBase;
    replacedBytes = null;
    if (hasFlushed) {
      hiddenLeaves = null;
    }
    for (Iterator<Change> iterator = changes.values().iterator(); iterator.hasNext(); ) {
      Change change = iterator.next();
      if (change.version <= version) {
        unlink(change);
        addSizes(change, -1);
        changeOverheadBytes -= Item.computeOverheadBytes(change.name);
        iterator.remove();
      }
    }
  }

  /** Returns the packed size of the items after the base version. */
  public long getLogBytes() {
    return changePackedBytes;
  }

  /** Returns an upper bound, since a change may replace an item of the base. */
  public long getStateBytes() {
    return base.getStateBytes() + changeStateBytes;
  }

  public long getChangeOverheadBytes() {
    return changeOverheadBytes;
  }

  ReplacedBytes getReplacedBytes() {
    if (replacedBytes == null) {
      replacedBytes = new ReplacedBytes(base, changes.navigableKeySet());
    }
    return replacedBytes;
  }

  public long countBaseItems() {
    return base.countItems();
  }

  public long getBaseBytes() {
    return base.getHeapBytes();
  }

  public long getHeapBytes() {
    return base.getHeapBytes() + changePackedBytes + changeOverheadBytes;
  }
}
