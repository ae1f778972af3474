package io.orgledger.internal.tree;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.page.ItemCursor;
import io.orgledger.internal.page.ScanRange;
import io.orgledger.internal.page.SortedItems;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Immutable packed items in name order, in arrays that stay small however many items there are. */
public final class ChunkedItems {
  public static final ChunkedItems EMPTY = new ChunkedItems(List.of());

  private static final int CHUNK_BYTES = 64 << 10;

  /** No chunk is empty. */
  private final List<SortedItems> chunks;

  private final long stateBytes;
  private final long heapBytes;

  /** Packs items that are added in ascending order of name. */
  static final class Builder {
    private final List<SortedItems> chunks = new ArrayList<>();
    private final List<Item> pendingItems = new ArrayList<>();
    private long pendingBytes;

    void addItem(Item item) {
      pendingItems.add(item);
      pendingBytes += item.getPackedBytes();
      if (pendingBytes >= CHUNK_BYTES) {
        finishChunk();
      }
    }

    private void finishChunk() {
      chunks.add(SortedItems.of(pendingItems));
      pendingItems.clear();
      pendingBytes = 0;
    }

    ChunkedItems build() {
      if (!pendingItems.isEmpty()) {
        finishChunk();
      }
      return chunks.isEmpty() ? EMPTY : new ChunkedItems(List.copyOf(chunks));
    }
  }

  private ChunkedItems(List<SortedItems> chunks) {
    this.chunks = chunks;
    stateBytes = chunks.stream().mapToLong(SortedItems::getStateBytes).sum();
    heapBytes = chunks.stream().mapToLong(SortedItems::getHeapBytes).sum();
  }

  public static ChunkedItems of(SortedItems items) {
    return items.getCount() == 0 ? EMPTY : new ChunkedItems(List.of(items));
  }

  public static ChunkedItems packItems(ItemCursor ascending) {
    Builder builder = new Builder();
    for (Item item = ascending.readNext(); item != null; item = ascending.readNext()) {
      builder.addItem(item);
    }
    return builder.build();
  }

  /** Returns the packed items, which share the arrays of the chunks. */
  public ByteString encode() {
    return ByteString.copyFrom(chunks.stream().map(SortedItems::encode).toList());
  }

  long countItems() {
    return chunks.stream().mapToLong(SortedItems::getCount).sum();
  }

  long getStateBytes() {
    return stateBytes;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the first name of a random chunk, or the empty name if there are less than two. */
  public String sampleChunkStart(RandomGenerator random) {
    return chunks.size() < 2 ? "" : chunks.get(random.nextInt(chunks.size())).getName(0);
  }

  @Nullable Item find(String name) {
    return chunks.isEmpty() ? null : chunks.get(findChunkIndex(name)).find(name);
  }

  /**
   * Returns the last chunk that starts at or before {@code name}, or 0. Null exceeds every name.
   */
  private int findChunkIndex(@Nullable String name) {
    int low = 0;
    int high = chunks.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (name == null || EntryNames.compare(chunks.get(middle).getName(0), name) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  ItemCursor openCursor(ScanRange range) {
    if (chunks.isEmpty() || range.isEmpty()) {
      return () -> null;
    }
    boolean isAscending = range.direction() == Direction.ASCENDING;
    int lastIndex = findChunkIndex(isAscending ? range.to() : range.from());
    return new ItemCursor() {
      private int index = findChunkIndex(isAscending ? range.from() : range.to());
      private ItemCursor current = chunks.get(index).openCursor(range);

      @Override
      public @Nullable Item readNext() {
        Item item = current.readNext();
        while (item == null && index != lastIndex) {
          index += isAscending ? 1 : -1;
          current = chunks.get(index).openCursor(range);
          item = current.readNext();
        }
        return item;
      }
    };
  }
}
