package io.orgledger.internal.state;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The pages that one request has missed or loaded. Loaded pages stay readable for that request
 * whatever the cache evicts, so its reruns make progress. Needs no release.
 */
public final class PagePins {
  /** Bounds the concurrent loads of one request; a further miss recurs in the next run. */
  private static final int MAX_MISS_COUNT = 64;

  // Null until needed, since most requests miss nothing.
  private @Nullable Map<PageAddress, Page> pages;
  private @Nullable Set<PageAddress> misses;

  /** How many pages the next scan miss reads ahead, beyond those that the scan's limit needs. */
  int readaheadCount;

  /** The layout that references the missed pages. */
  @Nullable Layout layout;

  /**
   * Returns whether a read has missed a page since the last {@link KeyState#loadPages}. This stays
   * true if application code catches the {@link PageMissException}.
   */
  public boolean hasMisses() {
    return misses != null;
  }

  /** Returns new pins with the same pages, and no misses. */
  public PagePins copyPages() {
    PagePins copy = new PagePins();
    copy.pages = pages == null ? null : new HashMap<>(pages);
    return copy;
  }

  void retainPages(Set<PageAddress> addresses) {
    if (pages != null) {
      pages.keySet().retainAll(addresses);
    }
  }

  @Nullable Page find(PageAddress address) {
    return pages == null ? null : pages.get(address);
  }

  void pin(PageAddress address, Page page) {
    if (pages == null) {
      pages = new HashMap<>();
    }
    pages.put(address, page);
  }

  void addMiss(PageAddress address) {
    if (misses == null) {
      misses = new LinkedHashSet<>();
    }
    if (misses.size() < MAX_MISS_COUNT) {
      misses.add(address);
    }
  }

  List<PageAddress> takeMisses() {
    List<PageAddress> taken = misses == null ? List.of() : List.copyOf(misses);
    misses = null;
    return taken;
  }
}
