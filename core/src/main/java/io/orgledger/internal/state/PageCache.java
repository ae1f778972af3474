package io.orgledger.internal.state;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A segmented LRU cache with a byte limit. A page enters the probationary segment and is protected
 * only once a point read uses it again, so scans, flushes and retries evict no filter.
 */
final class PageCache {
  /** Heap of an address, a map entry and a page's object headers. */
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private final Segment probation = new Segment();
  private final Segment protectedPages = new Segment();
  private final long limitBytes;
  private final long protectedLimitBytes;

  /** Pages in least recently used order. */
  private static final class Segment {
    final LinkedHashMap<PageAddress, Page> pages = new LinkedHashMap<>(16, 0.75f, true);
    long sizeBytes;

    void add(PageAddress address, Page page) {
      pages.put(address, page);
      sizeBytes += getWeight(page);
    }

    void remove(PageAddress address) {
      Page page = pages.remove(address);
      if (page != null) {
        sizeBytes -= getWeight(page);
      }
    }

    Map.Entry<PageAddress, Page> removeEldest() {
      Map.Entry<PageAddress, Page> eldest = Map.Entry.copyOf(pages.entrySet().iterator().next());
      remove(eldest.getKey());
      return eldest;
    }
  }

  PageCache(long limitBytes) {
    this.limitBytes = limitBytes;
    this.protectedLimitBytes = limitBytes / 5 * 4;
  }

  private static long getWeight(Page page) {
    return page.getHeapBytes() + ENTRY_OVERHEAD_BYTES;
  }

  @Nullable Page get(PageAddress address, boolean protect) {
    Page page = protectedPages.pages.get(address);
    if (page == null) {
      page = probation.pages.get(address);
      if (page != null && protect) {
        put(address, page, protectedPages);
      }
    }
    return page;
  }

  /** Adds a page. A filter is protected at once, since every write to its key needs it. */
  void put(PageAddress address, Page page) {
    put(address, page, page instanceof IdPageFilter ? protectedPages : probation);
  }

  private void put(PageAddress address, Page page, Segment segment) {
    remove(address);
    if (getWeight(page) > protectedLimitBytes) {
      return;
    }
    segment.add(address, page);
    while (protectedPages.sizeBytes > protectedLimitBytes) {
      Map.Entry<PageAddress, Page> demoted = protectedPages.removeEldest();
      probation.add(demoted.getKey(), demoted.getValue());
    }
    while (getSizeBytes() > limitBytes) {
      probation.removeEldest();
    }
  }

  void remove(PageAddress address) {
    probation.remove(address);
    protectedPages.remove(address);
  }

  boolean isProtected(PageAddress address) {
    return protectedPages.pages.containsKey(address);
  }

  long getSizeBytes() {
    return probation.sizeBytes + protectedPages.sizeBytes;
  }
}
