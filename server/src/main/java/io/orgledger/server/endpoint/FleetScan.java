package io.orgledger.server.endpoint;

import io.orgledger.api.KeyPage;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.StoreReader;
import io.orgledger.server.http.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of organizations. The bucket's listing says which exist, and each is read by its
 * preferred owner, so the rate grows with the fleet. Confined to one event loop.
 */
final class FleetScan<T> {
  /** A page ends before the organization whose items would exceed this. */
  static final int MAX_PAGE_BYTES = 4 << 20;

  /** The size of a page of the store's listing. */
  private static final int LIST_SIZE = 1_000;

  /** Counts as the first result in the mean size, so a scan starts with 8 reads. */
  private static final int ASSUMED_RESULT_BYTES = MAX_PAGE_BYTES / 8;

  private final StoreReader store;
  private final KeyPartition partition;
  private final Function<String, CompletableFuture<T>> reader;
  private final BiFunction<String, @Nullable T, OrgItems> renderer;
  private final Executor eventLoop;
  private final IntSupplier maxPendingCount;
  private final List<ListedOrg> orgs = new ArrayList<>();
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private final Map<Integer, CompletableFuture<T>> pendingReadsByIndex = new HashMap<>();
  private @Nullable CompletableFuture<KeyPage> pendingList;
  private long lastProgressNanos;
  private @Nullable String cursor;
  private int remainingCount;
  private int startedCount;
  private long receivedBytes;
  private long pageBytes;

  /** The first organization that did not fit the page. */
  private @Nullable ListedOrg firstExcluded;

  /** The items of one organization, as at most {@link #MAX_PAGE_BYTES} of array elements. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record OrgItems(String name, byte[] json, boolean isComplete) {}

  /** The items in the order of the listing, and the cursor of the next page. */
  record Result(List<OrgItems> orgs, @Nullable String nextCursor) {}

  /** The organization at {@code listIndex} of the store's listing from {@code listCursor}. */
  private record ListedOrg(
      String name, @Nullable String listCursor, int listIndex, @Nullable OrgItems items) {}

  /** {@code renderer} gets null for an organization that could not be read. */
  FleetScan(
      StoreReader store,
      KeyPartition partition,
      Function<String, CompletableFuture<T>> reader,
      BiFunction<String, @Nullable T, OrgItems> renderer,
      Executor eventLoop,
      IntSupplier maxPendingCount) {
    this.store = store;
    this.partition = partition;
    this.reader = reader;
    this.renderer = renderer;
    this.eventLoop = eventLoop;
    this.maxPendingCount = maxPendingCount;
  }

  /** Reads up to {@code limit} organizations, from {@code firstCursor} or from the start. */
  CompletableFuture<Result> start(@Nullable String firstCursor, int limit) {
    cursor = firstCursor;
    remainingCount = limit;
    advanceScan();
    return result;
  }

  /** Returns the time since a read or a listing of the store last ended. */
  long getStallNanos() {
    return System.nanoTime() - lastProgressNanos;
  }

  /**
   * Ends the page after the pending reads, whose organizations count as unreadable. Without any,
   * the store's listing has stalled, and the scan fails.
   */
  void endStalledPage() {
    lastProgressNanos = System.nanoTime();
    if (pendingReadsByIndex.isEmpty()) {
      fail(new Problem(503, "unavailable", "the store's listing of organizations timed out"));
      return;
    }
    remainingCount = 0;
    while (orgs.size() > startedCount) {
      firstExcluded = orgs.remove(orgs.size() - 1);
    }
    cancelReads();
  }

  /** Ends an unfinished scan, so that its reads do not occupy the store reader. */
  void cancelScan() {
    result.cancel(false);
    cancelReads();
    if (pendingList != null) {
      pendingList.cancel(false);
    }
  }

  private void cancelReads() {
    pendingReadsByIndex.values().forEach(read -> read.cancel(false));
  }

  private void advanceScan() {
    if (result.isDone()) {
      return;
    }
    lastProgressNanos = System.nanoTime();
    while (startedCount < orgs.size() && mayStartRead()) {
      startRead(startedCount++);
    }
    if (pendingList != null) {
      return;
    }
    if (remainingCount > 0 && firstExcluded == null) {
      // The next names arrive while these are read.
      if (orgs.size() - startedCount < LIST_SIZE / 2) {
        listOrgs(cursor, Math.min(remainingCount, LIST_SIZE), this::addOrgs);
      }
    } else if (pendingReadsByIndex.isEmpty()) {
      endPage();
    }
  }

  /** Names are in hash order, so the mean size so far predicts the pending results. */
  private boolean mayStartRead() {
    int pendingCount = pendingReadsByIndex.size();
    long meanBytes = (ASSUMED_RESULT_BYTES + receivedBytes) / (startedCount - pendingCount + 1);
    return pendingCount < maxPendingCount.getAsInt() && pendingCount * meanBytes < MAX_PAGE_BYTES;
  }

  private void listOrgs(@Nullable String listCursor, int limit, Consumer<KeyPage> receiver) {
    CompletableFuture<KeyPage> page;
    try {
      page = store.listKeys(partition, listCursor, limit);
    } catch (IllegalArgumentException malformedCursor) {
      page = CompletableFuture.failedFuture(Paging.newCursorError());
    }
    pendingList = page;
    page.thenAcceptAsync(receiver, eventLoop).exceptionally(this::fail);
  }

  private void addOrgs(KeyPage page) {
    pendingList = null;
    for (int index = 0; firstExcluded == null && index < page.keys().size(); index++) {
      orgs.add(new ListedOrg(page.keys().get(index), cursor, index, null));
    }
    cursor = page.nextCursor();
    remainingCount = cursor == null ? 0 : remainingCount - page.keys().size();
    advanceScan();
  }

  private void startRead(int index) {
    String org = orgs.get(index).name();
    CompletableFuture<T> read = reader.apply(org);
    pendingReadsByIndex.put(index, read);
    read.handle((value, failure) -> renderer.apply(org, value))
        .thenAcceptAsync(items -> finishRead(index, items), eventLoop)
        .exceptionally(this::fail);
  }

  private void finishRead(int index, OrgItems items) {
    pendingReadsByIndex.remove(index);
    receivedBytes += items.json().length;
    if (index < orgs.size()) {
      ListedOrg org = orgs.get(index);
      orgs.set(index, new ListedOrg(org.name(), org.listCursor(), org.listIndex(), items));
      pageBytes += items.json().length;
    }
    while (pageBytes > MAX_PAGE_BYTES) {
      firstExcluded = orgs.remove(orgs.size() - 1);
      pageBytes -= firstExcluded.items() == null ? 0 : firstExcluded.items().json().length;
    }
    advanceScan();
  }

  private void endPage() {
    ListedOrg excluded = firstExcluded;
    if (excluded == null || excluded.listIndex() == 0) {
      completePage(excluded == null ? cursor : excluded.listCursor());
      return;
    }
    // Only a listing yields a cursor. If organizations were created since the first one, this one
    // ends earlier, and the displaced organizations belong to the next page.
    listOrgs(
        excluded.listCursor(),
        excluded.listIndex(),
        page -> {
          Set<String> names = Set.copyOf(page.keys());
          orgs.subList(orgs.size() - excluded.listIndex(), orgs.size())
              .removeIf(org -> !names.contains(org.name()));
          completePage(page.nextCursor());
        });
  }

  private void completePage(@Nullable String nextCursor) {
    result.complete(
        new Result(
            orgs.stream().map(org -> Objects.requireNonNull(org.items())).toList(), nextCursor));
  }

  private @Nullable Void fail(Throwable failure) {
    result.completeExceptionally(failure);
    return null;
  }
}
