package io.orgledger.internal.direct;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Change;
import io.orgledger.api.ChangeRange;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.FeedPage;
import io.orgledger.api.FeedRequest;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.KeyVersion;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RestorePlan;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.execution.Restores;
import io.orgledger.internal.execution.StoredChange;
import io.orgledger.internal.history.ClusterCursor;
import io.orgledger.internal.history.FeedCursor;
import io.orgledger.internal.history.FeedRead;
import io.orgledger.internal.history.KeyRange;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link HistoryReader}. It starts its thread at the first read. */
public final class DirectHistoryReader implements HistoryReader {
  /** Each read may hold {@link #maxReadBytes}, and they share one thread. */
  public static final StoreAccessSettings SETTINGS = StoreAccessSettings.DEFAULT.withConcurrency(8);

  /** A read outlasts a caller that has given up, so retries must not pile up. */
  private static final int MAX_PENDING_COUNT = 1024;

  private static final int HEAP_DIVISOR = 64;

  /** Twice the old values of one write. */
  private static final long MIN_READ_BYTES = 8 << 20;

  private static final long MAX_READ_BYTES = 128 << 20;

  /** The decoded records of a page take about this multiple of their encoding. */
  private static final int FEED_HEAP_FACTOR = 4;

  private final Supplier<StoreWorkers> opener;
  private final long maxReadBytes;
  private final PastValuesCache cache;
  private final AtomicInteger pendingCount = new AtomicInteger();

  // Guarded by this.
  private @Nullable StoreWorkers workers;
  private boolean isClosed;

  public DirectHistoryReader(Supplier<StoreWorkers> opener) {
    this(
        opener,
        Math.min(
            MAX_READ_BYTES,
            Math.max(MIN_READ_BYTES, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR)));
  }

  /** {@code opener} starts one thread. {@code maxReadBytes} bounds each read, and the cache. */
  public DirectHistoryReader(Supplier<StoreWorkers> opener, long maxReadBytes) {
    this.opener = opener;
    this.maxReadBytes = maxReadBytes;
    cache = new PastValuesCache(maxReadBytes);
  }

  /** Opens the store now, so that a wrong location fails here. */
  public synchronized DirectHistoryReader openWorkers() {
    if (workers == null) {
      workers = opener.get();
    }
    return this;
  }

  @Override
  public <I, R> CompletableFuture<QueryResult<R>> queryAt(
      String key, PastPoint point, Query<I, R> query, I input) {
    return readPast(
        key,
        point,
        maxReadBytes,
        (current, past, round) -> DirectStoreReader.runQuery(query, input, past, round));
  }

  @Override
  public CompletableFuture<RestorePlan> planRestore(String key, PastPoint point) {
    return readPast(
        key, point, Math.max(maxReadBytes, Restores.MAX_PAST_BYTES), Restores::planRestore);
  }

  private <T> CompletableFuture<T> readPast(
      String key, PastPoint point, long maxBytes, PastRead.Reader<T> reader) {
    return submitKeyRead(
        key,
        operation ->
            checkRetention(
                operation,
                point.time(),
                () ->
                    loadKey(
                        operation,
                        key,
                        new PastRead<>(operation, key, point, maxBytes, cache, reader)::readKey)));
  }

  /** Refuses an expired {@code time} for every key, also for one whose records would suffice. */
  private static void checkRetention(
      StoreOperation<?> operation, @Nullable Instant time, Runnable next) {
    if (time == null) {
      next.run();
      return;
    }
    operation.session.retention.readRetention(
        retentionMillis -> {
          long storeMillis = operation.session.client.getClockMillis();
          Instant now =
              Instant.ofEpochMilli(storeMillis != 0 ? storeMillis : operation.clock.getAsLong());
          if (!operation.isActive()) {
            return;
          }
          if (retentionMillis.isEmpty()
              || !time.isBefore(now.minusMillis(retentionMillis.getAsLong()))) {
            next.run();
          } else {
            operation.fail(
                new RejectedException(
                    ErrorCodes.HISTORY_UNAVAILABLE,
                    "%s is before the retention of the history, which starts at %s"
                        .formatted(time, now.minusMillis(retentionMillis.getAsLong()))));
          }
        });
  }

  @Override
  public CompletableFuture<KeyVersion> scanChanges(
      String key, ChangeRange range, Predicate<Change> visitor) {
    KeyRange records =
        KeyRange.ofVersions(range.afterVersion(), range.lastVersion())
            .withAfterTime(
                range.afterTime() == null ? 0 : StoredChange.toCausalTime(range.afterTime()));
    boolean[] hasStarted = {false};
    return submitKeyRead(
        key,
        operation ->
            loadKey(
                operation,
                key,
                stored -> {
                  var position = new KeyVersion(stored.round, stored.state.getVersion());
                  new ChangeScan(operation, key, stored)
                      .scanRecords(
                          records,
                          record -> {
                            hasStarted[0] = true;
                            return visitor.test(new StoredChange(record));
                          },
                          gap -> range.skipsMissingStart() && !hasStarted[0],
                          () -> operation.complete(position));
                }));
  }

  @Override
  public CompletableFuture<FeedPage> readFeed(FeedRequest request) {
    FeedCursor oldest =
        FeedCursor.ofOldest(request.partition().number() - 1, request.partition().count());
    ClusterCursor cursor =
        request.cursor() == null
            ? new ClusterCursor(OptionalLong.empty(), oldest)
            : ClusterCursor.decodeCursor(request.cursor(), oldest);
    var limits =
        new FeedRead.Limits(
            request.limit(),
            maxReadBytes / FEED_HEAP_FACTOR,
            request.endTime() == null
                ? Long.MAX_VALUE
                : StoredChange.toCausalTime(request.endTime()));
    return submitRead(
        "read the change feed",
        operation ->
            checkCursor(
                operation,
                cursor,
                cluster ->
                    new FeedRead(
                            operation.scheduler,
                            operation.createClient(),
                            operation.getArchiveMemory(),
                            cursor.position(),
                            limits,
                            operation::setResultBytes,
                            page -> operation.complete(convertPage(page, cluster)),
                            failure -> ChangeScan.failOperation(operation, failure))
                        .start()));
  }

  /** Reads the {@code cluster} object for each page, since a promotion changes it. */
  private static void checkCursor(
      StoreOperation<?> operation, ClusterCursor cursor, Consumer<ClusterRecord> onAccepted) {
    operation
        .createClient()
        .get(
            GetRequest.of(ObjectNames.CLUSTER),
            result -> {
              ClusterRecord cluster;
              try {
                // A cluster in memory has no such object.
                cluster =
                    result instanceof Found found
                        ? ObjectFormat.CLUSTER.decode(
                            ObjectNames.CLUSTER, found.body(), ClusterRecord.parser())
                        : ClusterRecord.getDefaultInstance();
              } catch (CorruptObjectException e) {
                operation.failAsCorrupt(e.getMessage());
                return;
              }
              String refusal = cursor.findRefusal(cluster);
              if (refusal == null) {
                onAccepted.accept(cluster);
              } else {
                operation.fail(new RejectedException(ErrorCodes.HISTORY_UNAVAILABLE, refusal));
              }
            });
  }

  private static FeedPage convertPage(FeedRead.Page page, ClusterRecord cluster) {
    return new FeedPage(
        page.records().stream().<Change>map(StoredChange::new).toList(),
        ClusterCursor.encodeCursor(page.cursor(), cluster),
        page.hasMore(),
        StoredChange.toInstant(page.cursor().getCompleteTime()));
  }

  private static void loadKey(
      StoreOperation<?> operation, String key, Consumer<StoredKey> onLoaded) {
    UnmarkedKeyCheck.loadCheckedKey(operation, key, /* requiresAllLogs= */ false, onLoaded);
  }

  private <T> CompletableFuture<T> submitKeyRead(String key, Consumer<StoreOperation<T>> read) {
    return submitRead("read the history of key " + Messages.checkKey(key), read);
  }

  private synchronized <T> CompletableFuture<T> submitRead(
      String description, Consumer<StoreOperation<T>> read) {
    if (isClosed) {
      return CompletableFuture.failedFuture(
          new OrgledgerException(
              OrgledgerException.Reason.STOPPED, "the history reader is closed", null));
    }
    if (pendingCount.get() >= MAX_PENDING_COUNT) {
      return CompletableFuture.failedFuture(
          new OrgledgerException(
              OrgledgerException.Reason.TIMEOUT,
              "cannot "
                  + description
                  + ": "
                  + MAX_PENDING_COUNT
                  + " reads of the history are pending",
              null));
    }
    CompletableFuture<T> future =
        requireNonNull(openWorkers().workers)
            .submit(
                description, operation -> operation.runCancellable(() -> read.accept(operation)));
    pendingCount.incrementAndGet();
    var unused = future.whenComplete((value, failure) -> pendingCount.decrementAndGet());
    return future;
  }

  @Override
  public void close() {
    StoreWorkers opened;
    synchronized (this) {
      isClosed = true;
      opened = workers;
    }
    // Outside the lock, since a dependent action of a failed future may start another read.
    if (opened != null) {
      opened.close();
    }
  }
}
