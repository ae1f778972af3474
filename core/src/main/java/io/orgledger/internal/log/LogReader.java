package io.orgledger.internal.log;

import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.NotModified;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.StreamReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one log from the store. Concurrent reads share their requests, and run indexes are read
 * once. A run that has disappeared starts the read over, unless the root still references it.
 */
public final class LogReader {
  private static final int READER_BYTES = 1024;

  private final long logId;
  private final String rootName;
  private final StoreClient store;
  private final StreamReader stream;
  private final IndexMemory indexMemory;
  private final @Nullable RunCache runCache;
  private Map<Long, RunDirectory> runIndexes = new HashMap<>();
  private List<Consumer<Result>> nextReaders = new ArrayList<>();

  /** The reads that any image satisfies, so also that of the running refresh. */
  private final List<Consumer<Result>> prefixReaders = new ArrayList<>();

  private @Nullable LogImage image;
  private boolean refreshing;

  /** False if the running refresh has only {@link #prefixReaders}. */
  private boolean readsSlots;

  /** Decides when the indexes of a log are read. */
  interface IndexMemory {
    /** For a process that reads few logs at a time. */
    IndexMemory UNLIMITED = (storedBytes, onReserved) -> onReserved.accept(() -> {});

    /** {@code onReserved} gets the task that must run once the read has ended. */
    void reserveIndexes(long storedBytes, Consumer<Runnable> onReserved);
  }

  /** The outcome of a read. */
  public sealed interface Result {}

  /** An image that was current during the read, and each query's deltas in no particular order. */
  public record Records(LogImage image, Map<String, List<Delta>> deltasByKey) implements Result {
    public List<Delta> getDeltas(String key) {
      return deltasByKey.getOrDefault(key, List.of());
    }
  }

  /**
   * The root or a run that it references is absent or damaged.
   *
   * @param isRootAbsent also true for an undamaged log before its first commit
   * @param isTransient whether an undamaged log only lacks the answers of its zonal buckets
   */
  public record Unreadable(String reason, boolean isRootAbsent, boolean isTransient)
      implements Result {
    public Unreadable(String reason) {
      this(reason, /* isRootAbsent= */ false, /* isTransient= */ false);
    }
  }

  /** The records in the runs of {@code image} have {@code sizeBytes}, and were not read. */
  public record TooLarge(LogImage image, long sizeBytes) implements Result {}

  public LogReader(long logId, StoreClient store) {
    this(logId, store, /* requiresListing= */ true);
  }

  LogReader(long logId, StoreClient store, boolean requiresListing) {
    this(logId, store, requiresListing, IndexMemory.UNLIMITED, /* runCache= */ null);
  }

  LogReader(
      long logId,
      StoreClient store,
      boolean requiresListing,
      IndexMemory indexMemory,
      @Nullable RunCache runCache) {
    this.runCache = runCache;
    this.indexMemory = indexMemory;
    this.logId = logId;
    this.store = store;
    stream = new StreamReader(logId, store, requiresListing);
    rootName = ObjectNames.getRootName(logId);
  }

  long getMemoryBytes() {
    return READER_BYTES + (image == null ? 0 : image.getMemoryBytes());
  }

  /** Returns whether the indexes are being loaded, and not just waiting for a failing object. */
  boolean isRefreshing() {
    return refreshing && !isFailing();
  }

  /** Returns whether the requests for an object of the log keep failing. */
  public boolean isFailing() {
    return store.getHealth().isLogFailing(logId);
  }

  /** Makes the next read fetch the root, even if it is sealed. */
  public void discardImage() {
    image = null;
  }

  boolean hasImage() {
    return image != null;
  }

  /** Reads the log as of a time after this call; {@code queries} has each key at most once. */
  public void readRecords(List<RecordQuery> queries, Consumer<Result> callback) {
    readRecords(queries, Long.MAX_VALUE, callback);
  }

  /** Like {@link #readRecords(List, Consumer)}, but is {@link TooLarge} above {@code maxBytes}. */
  public void readRecords(List<RecordQuery> queries, long maxBytes, Consumer<Result> callback) {
    readRecords(queries, maxBytes, store, null, callback);
  }

  /**
   * Like the above, but the read of the records ends without a callback unless {@code isNeeded}.
   */
  public void readRecordsWhile(
      BooleanSupplier isNeeded,
      List<RecordQuery> queries,
      long maxBytes,
      Consumer<Result> callback) {
    readRecords(queries, maxBytes, store.createScopedClient(isNeeded), null, callback);
  }

  /**
   * Like {@link #readRecordsWhile}, but for an open log the result may lack the latest records: it
   * is from the cached image, or from the root without the slots of its stream. Those slots cost up
   * to 100 requests, and the seal copies their batches to the root.
   */
  public void readPrefixWhile(
      BooleanSupplier isNeeded,
      List<RecordQuery> queries,
      long maxBytes,
      Consumer<Result> callback) {
    Consumer<Result> onImage =
        createRangeReader(queries, maxBytes, store.createScopedClient(isNeeded), null, callback);
    if (image != null) {
      onImage.accept(new Records(image, Map.of()));
    } else {
      prefixReaders.add(onImage);
      refreshImage();
    }
  }

  /** Returns the size of the records of {@code key} in runs, or 0 before the indexes are read. */
  long getRunBytes(String key) {
    LogImage.KeyListing listing = image == null ? null : image.findListing(key);
    return listing == null ? 0 : listing.runBytes();
  }

  private void readRecords(
      List<RecordQuery> queries,
      long maxBytes,
      StoreClient recordStore,
      @Nullable MissingRun missing,
      Consumer<Result> callback) {
    Consumer<Result> onImage = createRangeReader(queries, maxBytes, recordStore, missing, callback);
    // A sealed log gains no record, so its image stays right for as long as its runs exist.
    if (missing == null && image != null && !image.isOpen()) {
      onImage.accept(new Records(image, Map.of()));
      return;
    }
    nextReaders.add(onImage);
    refreshImage();
  }

  /** Returns the consumer of an image, which reads the records of {@code queries} from its runs. */
  private Consumer<Result> createRangeReader(
      List<RecordQuery> queries,
      long maxBytes,
      StoreClient recordStore,
      @Nullable MissingRun missing,
      Consumer<Result> callback) {
    return result -> {
      if (!(result instanceof Records records)) {
        callback.accept(result);
      } else if (missing != null && missing.rootEtag().equals(records.image().getEtag())) {
        callback.accept(missing.toResult());
      } else if (recordStore.isActive()) {
        readRanges(records.image(), queries, maxBytes, recordStore, callback);
      }
    };
  }

  private void refreshImage() {
    if (refreshing || (nextReaders.isEmpty() && prefixReaders.isEmpty())) {
      return;
    }
    refreshing = true;
    List<Consumer<Result>> readers = nextReaders;
    nextReaders = new ArrayList<>();
    boolean wasOpen = image == null || image.isOpen();
    readsSlots = !readers.isEmpty();
    readRoot(
        null,
        result -> {
          refreshing = false;
          readers.addAll(prefixReaders);
          prefixReaders.clear();
          if (wasOpen && result instanceof Records records && !records.image().isOpen()) {
            readers.addAll(nextReaders);
            nextReaders.clear();
          }
          readers.forEach(reader -> reader.accept(result));
          refreshImage();
        });
  }

  private void readRoot(@Nullable MissingRun missing, Consumer<Result> callback) {
    // The log of an attached root grows while that root stays unchanged.
    LogImage cached = image == null || image.getRoot().hasAttachment() ? null : image;
    store.get(
        cached == null ? GetRequest.of(rootName) : GetRequest.ifChanged(rootName, cached.getEtag()),
        result -> {
          if (cached != null && result instanceof NotModified) {
            callback.accept(new Records(cached, Map.of()));
          } else if (!(result instanceof Found found)) {
            callback.accept(
                new Unreadable(
                    "object " + rootName + ": absent",
                    /* isRootAbsent= */ true,
                    /* isTransient= */ false));
          } else if (missing != null && missing.rootEtag().equals(found.etag())) {
            callback.accept(missing.toResult());
          } else {
            var onRoot =
                new StreamReader.Callback(
                    (root, etag) -> readIndexes(root, etag, callback),
                    reason -> callback.accept(new Unreadable(reason)),
                    reason ->
                        callback.accept(
                            new Unreadable(
                                reason, /* isRootAbsent= */ false, /* isTransient= */ true)));
            if (readsSlots) {
              stream.extendRoot(found, onRoot);
            } else {
              stream.decodeRoot(found, onRoot);
            }
          }
        });
  }

  private void readIndexes(Root root, String etag, Consumer<Result> callback) {
    Map<Long, RunDirectory> indexes = new HashMap<>();
    RangeReads reads = new RangeReads(logId, store);
    long storedBytes = 0;
    for (RunReference run : root.getRunsList()) {
      long runId = run.getRunId();
      RunDirectory cached = runIndexes.get(runId);
      if (cached != null) {
        indexes.put(runId, cached);
      } else {
        storedBytes += run.getIndexLength();
        reads.addRange(
            runId,
            0,
            run.getIndexLength(),
            /* gapBytes= */ 0,
            (name, bytes) -> indexes.put(runId, new RunDirectory(name, runId, bytes)));
      }
    }
    runIndexes = indexes;
    indexMemory.reserveIndexes(
        storedBytes,
        release ->
            reads.start(
                () -> {
                  List<RunDirectory> runs =
                      root.getRunsList().stream().map(run -> indexes.get(run.getRunId())).toList();
                  Result result = replaceImage(root, etag, runs);
                  release.run();
                  callback.accept(result);
                },
                runName -> {
                  release.run();
                  readRoot(new MissingRun(runName, etag), callback);
                },
                reason -> {
                  release.run();
                  callback.accept(new Unreadable(reason));
                }));
  }

  private Result replaceImage(Root root, String etag, List<RunDirectory> runs) {
    try {
      image = new LogImage(root, etag, runs);
      return new Records(image, Map.of());
    } catch (CorruptObjectException e) {
      return new Unreadable(String.valueOf(e.getMessage()));
    }
  }

  private void readRanges(
      LogImage source,
      List<RecordQuery> queries,
      long maxBytes,
      StoreClient recordStore,
      Consumer<Result> callback) {
    RunCache cache = runCache;
    RangeReads.RangeSource ranges =
        cache == null
            ? RangeReads.RangeSource.of(recordStore)
            : (runId, range, onRead) ->
                cache.readRange(source.getRun(runId), range, recordStore, onRead);
    RecordReads records = new RecordReads(new RangeReads(logId, ranges));
    queries.forEach(query -> records.addQuery(query, source.getFragments(query.key())));
    if (records.getSizeBytes() > maxBytes) {
      callback.accept(new TooLarge(source, records.getSizeBytes()));
      return;
    }
    records.start(
        deltasByKey -> callback.accept(new Records(source, deltasByKey)),
        runName ->
            readRecords(
                queries,
                maxBytes,
                recordStore,
                new MissingRun(runName, source.getEtag()),
                callback),
        reason -> callback.accept(new Unreadable(reason)));
  }

  private record MissingRun(String runName, String rootEtag) {
    Unreadable toResult() {
      return new Unreadable("object " + runName + ": absent, but its root references it");
    }
  }
}
