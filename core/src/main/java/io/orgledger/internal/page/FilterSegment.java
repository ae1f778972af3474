package io.orgledger.internal.page;

import static io.orgledger.internal.page.IdPageFilter.MAX_WIDTH;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The id filters in use. Above its limit the segment narrows filters instead of evicting them, so
 * no order of lookups makes it thrash.
 *
 * <p>Each bit halves a filter's false matches, so they are fewest in total if a filter with twice
 * the lookups for each id has one more bit. A filter's <em>level</em> is its width less those extra
 * bits, and the filter with the highest level is narrowed first. See
 * journal/decisions/state/filter-memory.md.
 */
final class FilterSegment {
  private static final long SAMPLE_PERIOD_NANOS = SECONDS.toNanos(30);

  /** The weight that past samples keep in each period, for a mean age of ten minutes. */
  private static final double SAMPLE_DECAY = 0.95;

  /** Added to the observed and to the expected lookups, so that a small sample changes no width. */
  private static final double PRIOR_LOOKUP_COUNT = 8;

  private static final long IDLE_TIMEOUT_NANOS = MINUTES.toNanos(10);

  /** A reloaded filter must be able to gain a bit and stay this far below the mean level. */
  private static final double RELOAD_HYSTERESIS_BITS = 0.5;

  /** At this width 0.1% of the lookups match falsely, so a conversion would gain little. */
  private static final int SUFFICIENT_WIDTH = 10;

  /** What a {@link QuotientFilter} takes for each id beyond a {@link RibbonFilter}. */
  private static final int BUCKET_BITS_PER_ID = 2;

  /** Limits the conversions to about a tenth of a core, and their reads to 2.3 MB/s. */
  private static final long CONVERSION_PAUSE_NANOS_PER_ID = 1_000;

  private final Map<PageAddress, Entry> entries = new LinkedHashMap<>();

  /** In the order of narrowing. It may also have removed entries. */
  private PriorityQueue<Entry> queue = new PriorityQueue<>();

  private long sizeBytes;
  private long idCount;

  // Sums over the ids of the filters whose width is not 0.
  private long filteredIdCount;
  private double levelSum;

  private long nextSequence;
  private long sampleNanos;
  private long nextConversionNanos;

  private static final class Entry extends PageHandle implements Comparable<Entry> {
    final PageAddress address;
    final long sequence;
    final int idCount;
    int width;
    long lastUseNanos;
    boolean needsReload;

    /** The width of the {@link RibbonFilter} that the reloaded filter becomes, or else 0. */
    int ribbonWidth;

    boolean hasSample;
    double observedLookupCount;

    /** The lookups that this filter would have had, if each cached id had as many. */
    double expectedLookupCount;

    double extraBits;

    Entry(PageAddress address, IdPageFilter filter, long sequence, long nowNanos) {
      super(filter);
      this.address = address;
      this.sequence = sequence;
      idCount = filter.idCount;
      width = filter.width;
      lastUseNanos = nowNanos;
    }

    IdPageFilter getFilter() {
      return (IdPageFilter) requireNonNull(page);
    }

    double getLevel() {
      return width - extraBits;
    }

    void addSample(double meanLookupCount) {
      // The filter was cached for only a part of its first period.
      double expectedCount = hasSample ? meanLookupCount : Math.min(meanLookupCount, lookupCount);
      expectedLookupCount = SAMPLE_DECAY * expectedLookupCount + expectedCount;
      observedLookupCount = SAMPLE_DECAY * observedLookupCount + lookupCount;
      double ratio =
          (observedLookupCount + PRIOR_LOOKUP_COUNT) / (expectedLookupCount + PRIOR_LOOKUP_COUNT);
      extraBits = StrictMath.log(ratio) / StrictMath.log(2);
      hasSample = true;
      lookupCount = 0;
    }

    /** Of equal filters the newest is first, so that a cyclic load keeps a fixed subset. */
    @Override
    public int compareTo(Entry other) {
      int order = Boolean.compare(width == 0, other.width == 0);
      order = order != 0 ? order : Double.compare(other.getLevel(), getLevel());
      return order != 0 ? order : Long.compare(other.sequence, sequence);
    }
  }

  FilterSegment(long nowNanos) {
    sampleNanos = nowNanos;
    nextConversionNanos = nowNanos;
  }

  @Nullable PageHandle findHandle(PageAddress address) {
    return entries.get(address);
  }

  /** Returns the filter, unless it is absent or {@linkplain #requestReload must be reloaded}. */
  @Nullable Page findFilter(PageAddress address, boolean isUse) {
    Entry entry = entries.get(address);
    if (entry == null || entry.needsReload) {
      return null;
    }
    return isUse ? entry.usePage() : entry.page;
  }

  /** Adds a filter, which keeps the samples of the one that it replaces. */
  void addFilter(PageAddress address, IdPageFilter filter, long nowNanos) {
    Entry entry = new Entry(address, filter, nextSequence++, nowNanos);
    Entry replaced = entries.get(address);
    if (replaced != null) {
      entry.observedLookupCount = replaced.observedLookupCount;
      entry.expectedLookupCount = replaced.expectedLookupCount;
      entry.extraBits = replaced.extraBits;
      removeFilter(address);
    }
    entries.put(address, entry);
    addToSums(entry, 1);
    queue.add(entry);
    if (queue.size() > 2 * entries.size()) {
      queue = new PriorityQueue<>(entries.values());
    }
  }

  @Nullable Page removeFilter(PageAddress address) {
    Entry entry = entries.remove(address);
    return entry == null ? null : detachFilter(entry);
  }

  private Page detachFilter(Entry entry) {
    Page filter = entry.getFilter();
    addToSums(entry, -1);
    entry.page = null;
    return filter;
  }

  private void addToSums(Entry entry, int sign) {
    sizeBytes += sign * PageHandle.getWeight(entry.getFilter());
    idCount += (long) sign * entry.idCount;
    if (entry.width > 0) {
      filteredIdCount += (long) sign * entry.idCount;
      levelSum += sign * entry.getLevel() * entry.idCount;
    }
  }

  /** Returns the level that the filters would have if they filled {@code limitBytes}. */
  private double computeMeanLevel(long limitBytes) {
    return (filteredIdCount == 0 ? 0 : levelSum / filteredIdCount)
        + (double) Byte.SIZE * (limitBytes - sizeBytes) / idCount;
  }

  /** Narrows filters until they fit. Removes some only if not even their block indexes fit. */
  void shrinkToLimit(long limitBytes) {
    while (sizeBytes > limitBytes) {
      Entry entry = queue.remove();
      if (entry.page != null && entry.width == 0) {
        removeFilter(entry.address);
      } else if (entry.page != null) {
        // Each step is a copy that the collector promotes, so the spare bits go in one step.
        double level = Math.min(SUFFICIENT_WIDTH, computeMeanLevel(limitBytes));
        int meanWidth = (int) Math.ceil(level + entry.extraBits);
        addToSums(entry, -1);
        // A filter loses its last bit, and so its buckets, only once no other has a higher level.
        entry.width = Math.min(entry.width - 1, Math.max(1, meanWidth));
        entry.page = entry.getFilter().narrowTo(entry.width);
        addToSums(entry, 1);
        queue.add(entry);
      }
    }
  }

  /**
   * Marks a filter as absent if it could be wider within {@code limitBytes}, or should be converted
   * to a {@link RibbonFilter}, and returns that. Both need the stored filter.
   */
  boolean requestReload(PageAddress address, long limitBytes, long nowNanos) {
    Entry entry = entries.get(address);
    if (entry == null || entry.width == MAX_WIDTH) {
      return false;
    }
    double possibleWidth = computeMeanLevel(limitBytes) + entry.extraBits;
    double spareBits = possibleWidth - entry.width - RELOAD_HYSTERESIS_BITS;
    if (possibleWidth >= SUFFICIENT_WIDTH) {
      entry.needsReload = spareBits >= 1;
    } else if (nowNanos - nextConversionNanos >= 0
        && (spareBits >= 1 || entry.page instanceof QuotientFilter)) {
      nextConversionNanos = nowNanos + CONVERSION_PAUSE_NANOS_PER_ID * entry.idCount;
      entry.ribbonWidth = Math.max(0, (int) Math.ceil(possibleWidth)) + BUCKET_BITS_PER_ID;
      entry.needsReload = true;
    } else {
      entry.needsReload = spareBits >= 1 + BUCKET_BITS_PER_ID;
    }
    return entry.needsReload;
  }

  /** Returns the width that {@link #requestReload} has selected for a conversion, or else 0. */
  int getRibbonWidth(PageAddress address) {
    Entry entry = entries.get(address);
    return entry == null ? 0 : entry.ribbonWidth;
  }

  /** Once in a period, updates the levels, and removes the idle filters for {@code onIdle}. */
  void sampleLookups(long nowNanos, BiConsumer<PageAddress, Page> onIdle) {
    if (nowNanos - sampleNanos < SAMPLE_PERIOD_NANOS) {
      return;
    }
    sampleNanos = nowNanos;
    long lookupCount = 0;
    for (Iterator<Entry> iterator = entries.values().iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      lookupCount += entry.lookupCount;
      if (entry.used) {
        entry.used = false;
        entry.lastUseNanos = nowNanos;
      } else if (nowNanos - entry.lastUseNanos >= IDLE_TIMEOUT_NANOS) {
        iterator.remove();
        onIdle.accept(entry.address, detachFilter(entry));
      }
    }
    levelSum = 0;
    for (Entry entry : entries.values()) {
      entry.addSample((double) lookupCount * entry.idCount / idCount);
      levelSum += entry.width == 0 ? 0 : entry.getLevel() * entry.idCount;
    }
    queue = new PriorityQueue<>(entries.values());
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  long getIdCount() {
    return idCount;
  }
}
