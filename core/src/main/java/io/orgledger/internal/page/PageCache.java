package io.orgledger.internal.page;

import static io.orgledger.internal.page.IdPageFilter.OVERHEAD_BITS_PER_ID;
import static io.orgledger.internal.page.IdPageFilter.STORED_FINGERPRINT_BITS;
import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A segmented cache in what the memory budget has left. A page enters the probationary segment and
 * is protected only once a point read uses it again, so scans, flushes and retries evict no filter.
 * Each segment is a FIFO queue; in the protected one, a page that was used since it was queued is
 * queued again. Large values have a third segment, with at most an eighth of the cache.
 *
 * <p>If the filters in use exceed the protected segment, all of them get shorter fingerprints. Half
 * the size then costs a read for one write in 60 and each run, where evictions would cost one for
 * every second write. See journal/decisions/store/cost.md.
 */
public final class PageCache {
  /** Heap of an address, a map entry and a page's object headers. */
  private static final int ENTRY_OVERHEAD_BYTES = 220;

  /** G1 never moves an array of this size, so many of them would fragment the heap. */
  private static final int LARGE_VALUE_BYTES = 512 << 10;

  /** The filters' part of the protected segment. The rest keeps its queue from cycling. */
  private static final double FILTER_FRACTION = 0.95;

  /** With fewer bits, false matches would cost more reads than evictions do. */
  private static final int MIN_FINGERPRINT_BITS = 4;

  private final Segment largeValues = new Segment();
  private final Segment probation = new Segment();
  private final Segment protectedPages = new Segment();
  private final long maxBytes;
  private final MemoryBudget memory;

  /** Access to a page without a map lookup, for as long as it stays in its segment. */
  public static final class Handle {
    private @Nullable Page page;
    private boolean used;

    private Handle(Page page) {
      this.page = page;
    }

    public @Nullable Page usePage() {
      used = true;
      return page;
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

    /** Moves {@code handle} to the end of the queue, with {@code page} in place of its page. */
    void requeue(PageAddress address, Handle handle, Page page) {
      sizeBytes += getWeight(page) - getWeight(requireNonNull(handle.page));
      handle.page = page;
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
    if (maxBytes > 0) {
      memory.setCacheEvictor(scheduler::execute, this::evictExcess);
    }
  }

  private long getLimitBytes() {
    return Math.min(maxBytes, memory.getCacheLimitBytes());
  }

  private static long getProtectedLimitBytes(long limitBytes) {
    return limitBytes / 8 * 7;
  }

  private static boolean isLargeValue(PageAddress address) {
    return address.kind() == PageAddress.Kind.VALUE && address.length() >= LARGE_VALUE_BYTES;
  }

  private static long getWeight(Page page) {
    return MemoryBudget.getArrayBytes(page.getHeapBytes()) + ENTRY_OVERHEAD_BYTES;
  }

  @Nullable Page get(PageAddress address, boolean protect) {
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

  /** Moves a page to the end of the probationary segment, if it is protected. */
  public void unprotect(PageAddress address) {
    Page page = protectedPages.remove(address);
    if (page != null) {
      probation.add(address, page);
    }
  }

  public @Nullable Handle findProtected(PageAddress address) {
    return protectedPages.handles.get(address);
  }

  /** Adds a page. A filter is protected at once, since every write to its key needs it. */
  void put(PageAddress address, Page page) {
    put(
        address,
        shrinkFilter(address, page),
        page instanceof IdPageFilter ? protectedPages : probation);
  }

  private void put(PageAddress address, Page page, Segment segment) {
    remove(address);
    if (getWeight(page) > getProtectedLimitBytes(getLimitBytes())) {
      return;
    }
    (isLargeValue(address) ? largeValues : segment).add(address, page);
    evictExcess();
  }

  /** Truncates a filter so that all filters in use fit, and returns any other page as it is. */
  private Page shrinkFilter(PageAddress address, Page page) {
    long demandBytes = memory.getFilterBytes();
    if (demandBytes == 0 || !(page instanceof IdPageFilter filter)) {
      return page;
    }
    double fraction = FILTER_FRACTION * getProtectedLimitBytes(getLimitBytes()) / demandBytes;
    double bitsPerId = fraction * (STORED_FINGERPRINT_BITS + OVERHEAD_BITS_PER_ID);
    // Page ids are random, so the mean width has the fractional part of bitsPerId too.
    double rounding = (address.pageId() & 0xff) / 256.0;
    return filter.truncateFingerprints(
        Math.max(MIN_FINGERPRINT_BITS, (int) (bitsPerId - OVERHEAD_BITS_PER_ID + rounding)));
  }

  private void evictExcess() {
    long limitBytes = getLimitBytes();
    long protectedLimitBytes = getProtectedLimitBytes(limitBytes);
    while (largeValues.sizeBytes > limitBytes - protectedLimitBytes) {
      largeValues.remove(largeValues.getEldest());
    }
    while (protectedPages.sizeBytes > protectedLimitBytes) {
      PageAddress eldest = protectedPages.getEldest();
      Handle handle = requireNonNull(protectedPages.handles.get(eldest));
      if (handle.used) {
        handle.used = false;
        protectedPages.requeue(eldest, handle, shrinkFilter(eldest, requireNonNull(handle.page)));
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
  }

  long getSizeBytes() {
    return probation.sizeBytes + largeValues.sizeBytes + protectedPages.sizeBytes;
  }
}
