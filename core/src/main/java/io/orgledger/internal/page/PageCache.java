package io.orgledger.internal.page;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A segmented cache in what the memory budget has left. A page enters the probationary segment and
 * is protected only once a point read uses it again, so scans, flushes and retries evict no such
 * page. Each segment is a FIFO queue; in the protected one, a page that was used since it was
 * queued is queued again. Large values have a third segment, with at most an eighth of the cache.
 *
 * <p>Id filters have a {@link FilterSegment}, and the other segments share what it leaves.
 */
public final class PageCache {
  /** Heap of an address, a map entry and a page's object headers. */
  private static final int ENTRY_OVERHEAD_BYTES = 220;

  /** Heap of a filter's further arrays, and of its samples in the {@link FilterSegment}. */
  private static final int FILTER_OVERHEAD_BYTES = 200;

  /** G1 never moves an array of this size, so many of them would fragment the heap. */
  private static final int LARGE_VALUE_BYTES = 512 << 10;

  // The least and the greatest limit of the filters, as parts of the cache.
  private static final double MIN_FILTER_FRACTION = 5.0 / 6;
  private static final double MAX_FILTER_FRACTION = 15.0 / 16;

  /** About 0.1% of lookups match falsely at this size, so further bits displace no other page. */
  private static final double SUFFICIENT_FILTER_BYTES_PER_ID = 1.6;

  private final Segment largeValues = new Segment();
  private final Segment probation = new Segment();
  private final Segment protectedPages = new Segment();
  private final FilterSegment filters;
  private final long maxBytes;
  private final Scheduler scheduler;
  private final MemoryBudget memory;

  /** Access to a page without a map lookup, for as long as it stays in its segment. */
  public static class Handle {
    @Nullable Page page;
    boolean used;
    int lookupCount;
    private int lastKey;

    Handle(Page page) {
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
  }

  private static final class Segment {
    final Map<PageAddress, Handle> handles = new LinkedHashMap<>();
    long sizeBytes;

    void add(PageAddress address, Page page) {
      handles.put(address, new Handle(page));
      sizeBytes += getWeight(page);
    }

    @Nullable Page remove(PageAddress address) {
      Handle handle = handles.remove(address);
      if (handle == null) {
        return null;
      }
      Page page = requireNonNull(handle.page);
      handle.page = null;
      sizeBytes -= getWeight(page);
      return page;
    }

    /** Moves {@code handle} to the end of the queue. */
    void requeue(PageAddress address, Handle handle) {
      handles.remove(address);
      handles.put(address, handle);
    }

    PageAddress getEldest() {
      return handles.keySet().iterator().next();
    }
  }

  PageCache(long maxBytes, MemoryBudget memory, Scheduler scheduler) {
    this.maxBytes = maxBytes;
    this.memory = memory;
    this.scheduler = scheduler;
    filters = new FilterSegment(scheduler.getNanos());
    if (maxBytes > 0) {
      memory.setCacheEvictor(scheduler::execute, this::evictExcess);
    }
  }

  private long getLimitBytes() {
    return Math.min(maxBytes, memory.getCacheLimitBytes());
  }

  private long getFilterLimitBytes(long limitBytes) {
    double sufficientBytes = SUFFICIENT_FILTER_BYTES_PER_ID * filters.getIdCount();
    return (long)
        Math.max(
            MIN_FILTER_FRACTION * limitBytes,
            Math.min(MAX_FILTER_FRACTION * limitBytes, sufficientBytes));
  }

  private long getProtectedLimitBytes(long limitBytes) {
    long remainingBytes = limitBytes - filters.getSizeBytes();
    return Math.max(remainingBytes - limitBytes / 8, remainingBytes / 4);
  }

  private static boolean isFilter(PageAddress address) {
    return address.kind() == PageAddress.Kind.ID_FILTER;
  }

  private static boolean isLargeValue(PageAddress address) {
    return address.kind() == PageAddress.Kind.VALUE && address.length() >= LARGE_VALUE_BYTES;
  }

  static long getWeight(Page page) {
    return MemoryBudget.getArrayBytes(page.getHeapBytes())
        + ENTRY_OVERHEAD_BYTES
        + (page instanceof IdPageFilter ? FILTER_OVERHEAD_BYTES : 0);
  }

  @Nullable Page get(PageAddress address, boolean protect) {
    Page filter = isFilter(address) ? filters.findFilter(address, protect) : null;
    if (filter != null) {
      return filter;
    }
    Handle handle = protectedPages.handles.get(address);
    if (handle != null) {
      return protect ? handle.usePage() : handle.page;
    }
    if (isLargeValue(address)) {
      handle = largeValues.handles.get(address);
      return handle == null ? null : handle.page;
    }
    handle = probation.handles.get(address);
    Page page = handle == null ? null : handle.page;
    if (page != null && protect) {
      put(address, page, protectedPages);
    }
    return page;
  }

  /** Moves a cached filter to the end of the probationary segment. */
  public void unprotectFilter(PageAddress address) {
    Page page = filters.removeFilter(address);
    page = page != null ? page : probation.remove(address);
    if (page != null) {
      probation.add(address, page);
    }
  }

  public @Nullable Handle findProtected(PageAddress address) {
    return isFilter(address) ? filters.findHandle(address) : protectedPages.handles.get(address);
  }

  /**
   * Returns whether the cache has room for a wider filter at {@code address}. If so, that filter is
   * a miss until it has been loaded again.
   */
  public boolean requestWiderFilter(PageAddress address) {
    filters.sampleLookups(scheduler.getNanos(), probation::add);
    return filters.requestReload(address, getFilterLimitBytes(getLimitBytes()));
  }

  /** Adds a page. A filter is protected at once, since every write to its key needs it. */
  void put(PageAddress address, Page page) {
    put(address, page, probation);
  }

  private void put(PageAddress address, Page page, Segment segment) {
    if (page instanceof IdPageFilter filter && maxBytes > 0) {
      probation.remove(address);
      filters.addFilter(address, filter, scheduler.getNanos());
    } else {
      remove(address);
      if (getWeight(page) > getLimitBytes() / 8 * 7) {
        return;
      }
      (isLargeValue(address) ? largeValues : segment).add(address, page);
    }
    evictExcess();
  }

  private void evictExcess() {
    long limitBytes = getLimitBytes();
    filters.sampleLookups(scheduler.getNanos(), probation::add);
    filters.shrinkToLimit(getFilterLimitBytes(limitBytes));
    long protectedLimitBytes = getProtectedLimitBytes(limitBytes);
    while (largeValues.sizeBytes > limitBytes - filters.getSizeBytes() - protectedLimitBytes) {
      largeValues.remove(largeValues.getEldest());
    }
    while (protectedPages.sizeBytes > protectedLimitBytes) {
      PageAddress eldest = protectedPages.getEldest();
      Handle handle = requireNonNull(protectedPages.handles.get(eldest));
      if (handle.used) {
        handle.used = false;
        protectedPages.requeue(eldest, handle);
      } else {
        probation.add(eldest, requireNonNull(protectedPages.remove(eldest)));
      }
    }
    while (getSizeBytes() > limitBytes) {
      probation.remove(probation.getEldest());
    }
    memory.setCachedBytes(getSizeBytes());
  }

  void remove(PageAddress address) {
    largeValues.remove(address);
    probation.remove(address);
    protectedPages.remove(address);
    filters.removeFilter(address);
  }

  /** Returns the heap of the filters in use for each of their ids, or 0 if there are none. */
  long getFilterBitsPerId() {
    return Byte.SIZE * filters.getSizeBytes() / Math.max(1, filters.getIdCount());
  }

  long getSizeBytes() {
    return probation.sizeBytes
        + largeValues.sizeBytes
        + protectedPages.sizeBytes
        + filters.getSizeBytes();
  }
}
