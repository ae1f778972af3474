package io.orgledger.internal.tree;

import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.page.ItemCursor;
import java.util.List;
import java.util.Set;

/**
 * The captured entries that a checkpoint has applied to the tree. It flushes from a start name to
 * the last name, and then wraps around to the first.
 */
public final class FlushProgress {
  /** Half of the changes that fit a batch with the default page size. */
  private static final long MAX_SCATTERED_BATCH_BYTES = 512 << 10;

  private final CapturedEntries entries;
  private final String startName;
  private String nextName;
  private boolean hasWrapped;
  private long flushedBytes;
  private long batchCount;

  public FlushProgress(CapturedEntries entries, String startName) {
    this.entries = entries;
    this.startName = startName;
    nextName = startName;
  }

  /** Returns the next unflushed items, up to the last name or to the start name. */
  public ItemCursor openCursor() {
    ItemCursor cursor = entries.openCursor(nextName);
    return () -> {
      Item item = cursor.readNext();
      return item != null && hasWrapped && isFlushed(item.name()) ? null : item;
    };
  }

  /** Continues at the first name, and returns false if that has happened before. */
  public boolean tryWrapAround() {
    if (hasWrapped) {
      return false;
    }
    hasWrapped = true;
    nextName = "";
    return true;
  }

  public void addBatch(List<Item> items) {
    nextName = items.get(items.size() - 1).name() + '\0';
    flushedBytes += Item.sumPackedBytes(items);
    batchCount++;
  }

  /** Returns whether the number of leaves has limited the batches, and not the changes' size. */
  public boolean isScattered() {
    return flushedBytes < batchCount * MAX_SCATTERED_BATCH_BYTES;
  }

  /** Returns an upper bound of the packed size of the unflushed items. */
  public long estimateRemainingBytes() {
    return entries.base().getHeapBytes() + Item.sumPackedBytes(entries.changes()) - flushedBytes;
  }

  /** Returns the unflushed items, which include all {@code skippedNames}. */
  public ChunkedItems packRemainingItems(Set<String> skippedNames) {
    var builder = new ChunkedItems.Builder();
    ItemCursor cursor = entries.openCursor("");
    for (Item item = cursor.readNext(); item != null; item = cursor.readNext()) {
      if (!isFlushed(item.name()) || skippedNames.contains(item.name())) {
        builder.addItem(item);
      }
    }
    return builder.build();
  }

  private boolean isFlushed(String name) {
    boolean precedesNext = EntryNames.compare(name, nextName) < 0;
    boolean precedesStart = EntryNames.compare(name, startName) < 0;
    return hasWrapped ? precedesNext || !precedesStart : precedesNext && !precedesStart;
  }
}
