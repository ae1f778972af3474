package io.orgledger.internal.page;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.MemoryBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The pages that one request has missed or loaded. Loaded pages stay readable for that request
 * whatever the cache evicts, so its reruns make progress. The memory budget counts them from each
 * {@link KeyState#loadPages} until its callback returns, so they need no release, and work that
 * waits for anything else drops them.
 */
public final class PagePins {
  /** Bounds the concurrent loads of one request; a further miss recurs in the next run. */
  private static final int MAX_MISS_COUNT = 64;

  /** A run may read a few of the largest values, however small the heap is. */
  private static final long MIN_LIMIT_BYTES = 40 << 20;

  /** A run with a limit that pins more pages retains the results of its point reads instead. */
  private static final int MAX_PAGE_COUNT_WITHOUT_LOOKUPS = 2 * MAX_MISS_COUNT;

  // Null until needed, since most requests miss nothing.
  private @Nullable Map<PageAddress, Page> pages;
  private @Nullable Set<PageAddress> misses;
  private @Nullable List<PageAddress> measuredLeaves;
  private @Nullable LeafLookups lookups;
  private @Nullable LeafProjections projections;
  private @Nullable Set<PageAddress> unpinnedPages;
  private @Nullable Prerequisite prerequisite;

  /** How many pages the next scan miss reads ahead, beyond those that the scan's limit needs. */
  public int readaheadCount;

  /** The layout that references the missed pages. */
  public @Nullable Layout layout;

  /** The loads whose reservations cover these pages, or are being waited for. */
  int reservationCount;

  /** Releases the reservation of the latest finished load. */
  @Nullable Runnable release;

  /** The probe that the write needs. It starts only if the write passes all other checks. */
  public @Nullable Prerequisite sizeProbe;

  boolean reservationExtended;

  BooleanSupplier isAbandoned = () -> false;
  public Runnable onWaitForHeadPut = () -> {};
  Runnable onWaitForMemory = () -> {};

  private final WriteAdmission writeAdmission;
  private final long limitBytes;

  /** Decides whether a write may be applied. */
  public interface WriteAdmission {
    /** The write has {@code writeBytes} encoded, and takes {@code overheadBytes} more heap. */
    boolean admitsWrite(long writeBytes, long overheadBytes);

    /** Returns whether the write's change record may need an object of its own. */
    default boolean admitsLargeRecord() {
      return true;
    }
  }

  /** Work other than a page load that must end before a write runs again. */
  public interface Prerequisite {
    /** Runs {@code onEnded} in a later event, whatever the outcome. */
    void start(Runnable onEnded);
  }

  public PagePins() {
    writeAdmission = (writeBytes, overheadBytes) -> true;
    limitBytes = Long.MAX_VALUE;
  }

  /**
   * Creates the pins of a run whose pages must fit {@code memory}, and whose write may be refused.
   */
  public PagePins(MemoryBudget memory, WriteAdmission writeAdmission) {
    limitBytes = Math.max(MIN_LIMIT_BYTES, memory.getWorkLimitBytes() / 2);
    this.writeAdmission = writeAdmission;
  }

  /**
   * Throws a {@link WriteRefusedException} if the request may not apply its write, and a {@link
   * PageMissException} if it must wait for a {@link Prerequisite}.
   */
  public void checkWriteAdmitted(List<Mutation> mutations, ByteString result) {
    long writeBytes = result.size();
    long overheadBytes = 0;
    for (Mutation mutation : mutations) {
      ByteString value = mutation.value();
      writeBytes += mutation.name().length() + (value == null ? 0L : value.size());
      overheadBytes += Item.computeOverheadBytes(mutation.name());
    }
    if (!writeAdmission.admitsWrite(writeBytes, overheadBytes)) {
      throw new WriteRefusedException();
    }
    requirePrerequisite(sizeProbe);
  }

  /** Throws a {@link WriteRefusedException} if the write may not have a large change record. */
  public void checkLargeRecordAdmitted() {
    if (!writeAdmission.admitsLargeRecord()) {
      throw new WriteRefusedException();
    }
  }

  /**
   * Makes a load report a failure, in place of the retry of a failed store request or a wait for
   * memory, once {@code condition} holds. By default a load retries without limit.
   */
  public void abandonLoadsWhen(BooleanSupplier condition) {
    isAbandoned = condition;
  }

  /**
   * Sets the task that runs when a load finds a page absent, and waits for a checkpoint's outcome.
   */
  public void setHeadPutResolver(Runnable resolver) {
    onWaitForHeadPut = resolver;
  }

  /** Sets the task that runs each second while a load waits for memory. */
  public void setMemoryWaitListener(Runnable listener) {
    onWaitForMemory = listener;
  }

  /** Aborts the run like a page miss, unless {@code required} is null. */
  private void requirePrerequisite(@Nullable Prerequisite required) {
    if (required != null) {
      prerequisite = required;
      throw new PageMissException();
    }
  }

  /** Returns whether the last run waits for a {@link Prerequisite}, instead of pages. */
  public boolean hasPrerequisite() {
    return prerequisite != null;
  }

  /** Returns false if no prerequisite has aborted the last run. */
  public boolean tryStartPrerequisite(Runnable onEnded) {
    Prerequisite required = prerequisite;
    if (required == null) {
      return false;
    }
    prerequisite = null;
    pages = null;
    required.start(onEnded);
    return true;
  }

  public boolean isReserved() {
    return reservationCount > 0;
  }

  /**
   * Keeps the pages reserved after the current load's callback, until {@link #releaseReservation}.
   */
  public void extendReservation() {
    reservationExtended = true;
  }

  /** Releases the reservation of the latest finished load. Idempotent. */
  public void releaseReservation() {
    Runnable taken = release;
    release = null;
    reservationExtended = false;
    if (taken != null) {
      taken.run();
    }
  }

  /** Returns the heap of the pinned pages and the missed values. */
  public long getRequiredBytes() {
    long pinnedBytes =
        pages == null ? 0 : pages.values().stream().mapToLong(Page::getHeapBytes).sum();
    return pinnedBytes
        + (misses == null ? 0 : misses.stream().mapToLong(PageAddress::length).sum());
  }

  /** Returns the bound of {@link #getRequiredBytes}, above which the misses must not be loaded. */
  public long getLimitBytes() {
    return limitBytes;
  }

  /**
   * Returns whether the pages fit the limit. Replaces leaves by excerpts only if they otherwise do
   * not, since requests share the memory of a leaf, but not that of an excerpt.
   */
  public boolean tryFitLimit() {
    if (projections != null && pages != null && getRequiredBytes() > limitBytes) {
      projections.replaceLeaves(pages);
    }
    return getRequiredBytes() <= limitBytes;
  }

  public void discardMisses() {
    misses = null;
  }

  /** Notes that only {@link ReplacedBytes} needs the missed leaves, and only once. */
  public void markMissedLeavesAsMeasured() {
    if (measuredLeaves == null) {
      measuredLeaves = new ArrayList<>();
    }
    requireNonNull(misses).stream()
        .filter(address -> address.height() == 0)
        .forEach(measuredLeaves::add);
  }

  public void unpinMeasuredLeaves() {
    if (pages != null && measuredLeaves != null) {
      measuredLeaves.forEach(pages::remove);
      measuredLeaves = null;
    }
  }

  /** Returns the result of an earlier point read, or null if that needs {@code leaf}. */
  public LeafLookups.@Nullable Result findRetainedResult(
      PageAddress leaf, String name, boolean needsItem) {
    if (lookups == null) {
      return null;
    }
    Item item =
        projections == null || pages == null ? null : projections.findItem(leaf, name, pages);
    return item != null ? LeafLookups.Result.of(item) : lookups.findResult(leaf, name, needsItem);
  }

  /** Records a point read, so that {@code leaf} can be unpinned later. */
  public void recordRead(
      PageAddress leaf,
      String name,
      @Nullable Item item,
      boolean needsItem,
      IntSupplier excerptIds) {
    if (lookups == null || find(leaf) == null) {
      return;
    }
    if (!needsItem || item == null || item.payload().size() <= LeafLookups.MAX_PAYLOAD_BYTES) {
      lookups.addResult(leaf, name, item, needsItem);
      return;
    }
    if (projections == null) {
      projections = new LeafProjections();
    }
    projections.recordRead(leaf, name, excerptIds);
  }

  List<PageAddress> getPinnedAddresses() {
    return pages == null ? List.of() : List.copyOf(pages.keySet());
  }

  /**
   * Returns whether a read has missed a page since the last {@link KeyState#loadPages}. This stays
   * true if application code catches the {@link PageMissException}.
   */
  public boolean hasMisses() {
    return misses != null || prerequisite != null;
  }

  /** Returns new pins with the same pages, and no misses. */
  public PagePins copyPages() {
    PagePins copy = new PagePins();
    copy.pages = pages == null ? null : new HashMap<>(pages);
    return copy;
  }

  /** Moves the pages of {@code source} to these pins, which have none. Drops excerpts. */
  public void takePages(PagePins source) {
    pages = source.pages;
    source.pages = null;
    if (pages != null) {
      pages.keySet().removeIf(PageAddress::isExcerpt);
    }
  }

  public void retainPages(Set<PageAddress> addresses) {
    if (pages != null) {
      pages.keySet().retainAll(addresses);
    }
  }

  public @Nullable Page find(PageAddress address) {
    return pages == null ? null : pages.get(address);
  }

  public void pin(PageAddress address, Page page) {
    if (pages == null) {
      pages = new HashMap<>();
    }
    pages.put(
        address,
        address.isExcerpt() && page instanceof Node leaf
            ? requireNonNull(projections).createExcerpt(address.toStoredPage(), leaf)
            : page);
    if (lookups == null
        && limitBytes < Long.MAX_VALUE
        && pages.size() > MAX_PAGE_COUNT_WITHOUT_LOOKUPS) {
      lookups = new LeafLookups();
    }
  }

  public void unpin(PageAddress address) {
    if (pages != null) {
      pages.remove(address);
    }
  }

  /** Unpins the leaves whose results the last run has retained. */
  void unpinReadLeaves() {
    if (lookups != null) {
      lookups.takeReadLeaves().forEach(this::unpin);
    }
  }

  /** A page that is pinned again stays pinned, since another read of the run needs it. */
  public void unpinOnce(PageAddress address) {
    if (find(address) == null) {
      return;
    }
    if (unpinnedPages == null) {
      unpinnedPages = new HashSet<>();
    }
    if (unpinnedPages.add(address)) {
      unpin(address);
    }
  }

  public void addMiss(PageAddress address) {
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
