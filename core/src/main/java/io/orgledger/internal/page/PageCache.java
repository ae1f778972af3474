package io.orgledger.internal.page;

import static io.orgledger.internal.page.PageHandle.getWeight;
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

  private static final class Segment {
    final Map<PageAddress, PageHandle> handles = new LinkedHashMap<>();
    long sizeBytes;

    void add(PageAddress address, Page page) {
      handles.put(address, new PageHandle(page));
      sizeBytes += getWeight(page);
    }

    @Nullable Page remove(PageAddress address) {
      PageHandle handle = handles.remove(address);
      if (handle == null) {
        return null;
      }
      Page page = requireNonNull(handle.page);
      handle.page = null;
      sizeBytes -= getWeight(page);
      return page;
    }

    /** Moves {@code handle} to the end of the queue. */
    void requeue(PageAddress address, PageHandle handle) {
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

  @Nullable Page get(PageAddress address, boolean protect) {
    Page filter = isFilter(address) ? filters.findFilter(address, protect) : null;
    if (filter != null) {
      return filter;
    }
    PageHandle handle = protectedPages.handles.get(address);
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

  public @Nullable PageHandle findProtected(PageAddress address) {
    return isFilter(address) ? filters.findHandle(address) : protectedPages.handles.get(address);
  }

  /**
   * Returns whether the cache can keep a wider or a smaller filter at {@code address}. If so, that
   * filter is a miss until it has been loaded again.
   */
  public boolean requestFilterReload(PageAddress address) {
    filters.sampleLookups(scheduler.getNanos(), probation::add);
    return filters.requestReload(
        address, getFilterLimitBytes(getLimitBytes()), scheduler.getNanos());
  }

  /** Adds a page. A filter is protected at once, since every write to its key needs it. */
  void put(PageAddress address, Page page) {
    if (page instanceof QuotientFilter filter) {
      startConversion(address, filter, filters.getRibbonWidth(address));
    }
    put(address, page, probation);
  }

  private void startConversion(PageAddress address, QuotientFilter filter, int ribbonWidth) {
    if (ribbonWidth > 0) {
      scheduler.computeAsync(
          () -> filter.toRibbon(ribbonWidth),
          ribbon -> {
            if (filters.findHandle(address) != null) {
              put(address, ribbon);
            }
          });
    }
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
      PageHandle handle = requireNonNull(protectedPages.handles.get(eldest));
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
