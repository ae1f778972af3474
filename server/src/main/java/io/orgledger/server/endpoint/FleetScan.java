package io.orgledger.server.endpoint;

import io.orgledger.api.KeyPage;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one query on a page of organizations. The bucket's listing says which exist, and each is
 * read by its preferred owner, so the rate grows with the fleet. Confined to one event loop.
 */
final class FleetScan<I, R> {
  /** The size of a page of the store's listing. */
  private static final int LIST_SIZE = 1_000;

  /** No further organizations are listed once the results are this large. */
  private static final long MAX_RESULT_BYTES = 4 << 20;

  private final Replica replica;
  private final Query<I, R> query;
  private final I input;
  private final Executor eventLoop;
  private final IntSupplier maxPendingCount;
  private final List<OrgRead<R>> reads = new ArrayList<>();
  private final CompletableFuture<Result<R>> result = new CompletableFuture<>();
  private @Nullable String cursor;
  private int remainingCount;
  private int startedCount;
  private int pendingCount;
  private long resultBytes;
  private boolean listing;

  /** The answer of one organization; null if it could not be read. */
  record OrgRead<R>(String org, @Nullable QueryResult<R> result) {}

  /** The answers in the order of the listing, and the cursor of the next page. */
  record Result<R>(List<OrgRead<R>> reads, @Nullable String nextCursor) {}

  FleetScan(
      Replica replica,
      Query<I, R> query,
      I input,
      Executor eventLoop,
      IntSupplier maxPendingCount) {
    this.replica = replica;
    this.query = query;
    this.input = input;
    this.eventLoop = eventLoop;
    this.maxPendingCount = maxPendingCount;
  }

  /** Reads up to {@code limit} organizations, from {@code firstCursor} or from the start. */
  CompletableFuture<Result<R>> start(@Nullable String firstCursor, int limit) {
    cursor = firstCursor;
    remainingCount = limit;
    listOrgs();
    return result;
  }

  private void listOrgs() {
    CompletableFuture<KeyPage> page;
    try {
      page = replica.getStoreReader().listKeys(cursor, Math.min(remainingCount, LIST_SIZE));
    } catch (IllegalArgumentException malformedCursor) {
      page = CompletableFuture.failedFuture(Paging.newCursorError());
    }
    listing = true;
    page.thenAcceptAsync(this::addOrgs, eventLoop).exceptionally(this::fail);
  }

  private void addOrgs(KeyPage page) {
    listing = false;
    page.keys().forEach(org -> reads.add(new OrgRead<>(org, null)));
    cursor = page.nextCursor();
    remainingCount = cursor == null ? 0 : remainingCount - page.keys().size();
    advanceScan();
  }

  private void advanceScan() {
    if (result.isDone()) {
      return;
    }
    while (startedCount < reads.size() && pendingCount < maxPendingCount.getAsInt()) {
      startRead(startedCount++);
    }
    if (listing) {
      return;
    }
    if (remainingCount > 0 && resultBytes < MAX_RESULT_BYTES) {
      // The next names arrive while these are read.
      if (reads.size() - startedCount < LIST_SIZE / 2) {
        listOrgs();
      }
    } else if (pendingCount == 0) {
      result.complete(new Result<>(reads, cursor));
    }
  }

  private void startRead(int index) {
    pendingCount++;
    replica
        .queryWithoutTakeover(reads.get(index).org(), query, input)
        .handleAsync((answer, failure) -> finishRead(index, answer), eventLoop)
        .exceptionally(this::fail);
  }

  private @Nullable Void finishRead(int index, @Nullable QueryResult<R> answer) {
    pendingCount--;
    if (answer != null && answer.value() != null) {
      reads.set(index, new OrgRead<>(reads.get(index).org(), answer));
      resultBytes += query.getResultCodec().encode(answer.requireValue()).length;
    }
    advanceScan();
    return null;
  }

  private @Nullable Void fail(Throwable failure) {
    result.completeExceptionally(failure);
    return null;
  }
}
