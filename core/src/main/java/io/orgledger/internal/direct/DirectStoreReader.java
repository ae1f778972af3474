package io.orgledger.internal.direct;

import io.orgledger.api.KeyPage;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.KeyVisitor;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.StoreReader;
import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.execution.InvocationInterceptor;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.head.KeyListing;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The {@link StoreReader}. */
public final class DirectStoreReader implements StoreReader {
  /**
   * The pages are parsed on the thread that receives a replica's commits, for milliseconds each.
   */
  private static final int MAX_REPLICA_LISTING_COUNT = 2;

  private final StoreWorkers workers;
  private final OperationQueue<KeyPage> listings;

  private final @Nullable InvocationInterceptor interceptor;

  private final @Nullable LongSupplier clock;

  public DirectStoreReader(StoreWorkers workers) {
    this(workers, null, null);
  }

  /**
   * Creates a reader; {@code interceptor} and {@code clock} are those of the replica whose thread
   * it uses.
   */
  public DirectStoreReader(
      StoreWorkers workers,
      @Nullable InvocationInterceptor interceptor,
      @Nullable LongSupplier clock) {
    this.clock = clock;
    this.interceptor = interceptor;
    this.workers = workers;
    listings =
        new OperationQueue<>(interceptor == null ? Integer.MAX_VALUE : MAX_REPLICA_LISTING_COUNT);
  }

  @Override
  public <I, R> CompletableFuture<QueryResult<R>> query(String key, Query<I, R> query, I input) {
    return readKey(
        key,
        (operation, stored) -> {
          if (clock != null) {
            operation.clock = clock;
          }
          stored.read(
              (view, pins) ->
                  interceptor == null
                      ? runQuery(query, input, view, stored.round)
                      : interceptor.runStoreQuery(
                          key, query.getName(), () -> runQuery(query, input, view, stored.round)),
              operation::complete);
        });
  }

  @Override
  public CompletableFuture<Void> scanKey(String key, KeyVisitor visitor) {
    return readKey(key, (operation, stored) -> new KeyScan(operation, stored, visitor).start());
  }

  private <T> CompletableFuture<T> readKey(
      String key, BiConsumer<StoreOperation<T>, StoredKey> reader) {
    return workers.submit(
        "read key " + Messages.checkKey(key),
        operation ->
            operation.runCancellable(
                () ->
                    UnmarkedKeyCheck.loadCheckedKey(
                        operation,
                        key,
                        /* requiresAllLogs= */ false,
                        stored -> reader.accept(operation, stored))));
  }

  @Override
  public CompletableFuture<KeyPage> listKeys(
      KeyPartition partition, @Nullable String cursor, int limit) {
    if (limit < 1) {
      throw new IllegalArgumentException("limit must be positive, got " + limit);
    }
    KeyListing listing = new KeyListing(getRange(partition), cursor);
    return listings.submitOperation(
        () ->
            workers.submit(
                "list keys",
                operation ->
                    operation.runCancellable(
                        () ->
                            listing.readPage(
                                operation.session.client.createScopedClient(operation::isActive),
                                limit,
                                operation::reportProgress,
                                page -> operation.complete(toKeyPage(page))))));
  }

  @Override
  public CompletableFuture<List<String>> listKeysWithoutHead(KeyPartition partition) {
    return workers.submit(
        "search for deleted heads",
        operation ->
            operation.runCancellable(
                new MissingHeadSearch(operation, getRange(partition), operation::complete)::start));
  }

  @Override
  public void close() {
    workers.close();
  }

  private static HashRange getRange(KeyPartition partition) {
    return HashRange.ofPartition(partition.number(), partition.count());
  }

  private static KeyPage toKeyPage(KeyListing.Page page) {
    return new KeyPage(
        page.entries().stream().map(KeyListing.Entry::key).toList(), page.nextCursor());
  }

  /** A page miss becomes a rejection too, which the caller discards since the pins record it. */
  static <I, R> QueryResult<R> runQuery(Query<I, R> query, I input, StateView view, long round) {
    long version = view.getVersion();
    try {
      return new QueryResult<>(
          QueryResult.Status.OK, round, version, query.execute(view, input), "", "");
    } catch (Throwable error) {
      RejectedException rejection = Messages.toRejection(query, error);
      return new QueryResult<>(
          QueryResult.Status.REJECTED,
          round,
          version,
          null,
          rejection.getCode(),
          String.valueOf(rejection.getMessage()));
    }
  }
}
