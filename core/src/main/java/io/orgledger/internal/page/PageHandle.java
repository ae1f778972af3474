package io.orgledger.internal.page;

import io.orgledger.internal.base.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** Access to a page without a map lookup, for as long as it stays in its segment. */
public class PageHandle {
  /** Heap of an address, a map entry and a page's object headers. */
  private static final int ENTRY_OVERHEAD_BYTES = 220;

  /** Heap of a filter's further arrays, and of its samples in the filter segment. */
  private static final int FILTER_OVERHEAD_BYTES = 200;

  @Nullable Page page;
  boolean used;
  int lookupCount;
  private int lastKey;

  PageHandle(Page page) {
    this.page = page;
  }

  @Nullable Page usePage() {
    used = true;
    return page;
  }

  /** Counts a lookup of {@code sortKey}, but not its rerun after a miss. */
  public @Nullable Page usePageForLookup(long sortKey) {
    lookupCount += (int) sortKey == lastKey ? 0 : 1;
    lastKey = (int) sortKey;
    return usePage();
  }

  /** Returns the heap that {@code page} takes in the cache. */
  static long getWeight(Page page) {
    return MemoryBudget.getArrayBytes(page.getHeapBytes())
        + ENTRY_OVERHEAD_BYTES
        + (page instanceof IdPageFilter ? FILTER_OVERHEAD_BYTES : 0);
  }
}
