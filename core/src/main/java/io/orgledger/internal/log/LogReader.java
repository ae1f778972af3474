package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.log.LogImage.Fragment;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.NotModified;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one log from the store. Concurrent reads share their requests, and run indexes are read
 * once. A run that has disappeared starts the read over, unless the root still references it.
 */
public final class LogReader {
  /** Two records this close together are read with one request. */
  private static final int MAX_RANGE_GAP_BYTES = 64 << 10;

  private static final int READER_BYTES = 1024;

  private final long logId;
  private final String rootName;
  private final StoreClient store;
  private Map<Long, RunDirectory> runIndexes = new HashMap<>();
  private List<Consumer<Result>> nextReaders = new ArrayList<>();
  private @Nullable LogImage image;
  private boolean refreshing;

  /** The writes of one round of one key after a version. */
  public record RecordQuery(String key, long round, long afterVersion) {}

  /** The outcome of a read. */
  public sealed interface Result {}

  /** An image that was current during the read, and each query's deltas in no particular order. */
  public record Records(LogImage image, Map<String, List<Delta>> deltasByKey) implements Result {
    public List<Delta> getDeltas(String key) {
      return deltasByKey.getOrDefault(key, List.of());
    }
  }

  /** The root or a run that it references is absent or damaged. */
  public record Unreadable(String reason) implements Result {}

  public LogReader(long logId, StoreClient store) {
    this.logId = logId;
    this.store = store;
    rootName = ObjectNames.getRootName(logId);
  }

  long getMemoryBytes() {
    return READER_BYTES + (image == null ? 0 : image.getMemoryBytes());
  }

  /** Reads the log as of a time after this call; {@code queries} has each key at most once. */
  public void readRecords(List<RecordQuery> queries, Consumer<Result> callback) {
    readRecords(queries, null, callback);
  }

  private void readRecords(
      List<RecordQuery> queries, @Nullable MissingRun missing, Consumer<Result> callback) {
    Consumer<Result> onImage =
        result -> {
          if (!(result instanceof Records records)) {
            callback.accept(result);
          } else if (missing != null && missing.rootEtag().equals(records.image().getEtag())) {
            callback.accept(missing.toResult());
          } else {
            readRanges(records.image(), queries, callback);
          }
        };
    // A seal is final, so a sealed image stays right for as long as its runs exist.
    if (missing == null && image != null && !image.isOpen()) {
      onImage.accept(new Records(image, Map.of()));
      return;
    }
    nextReaders.add(onImage);
    refreshImage();
  }

  private void refreshImage() {
    if (refreshing || nextReaders.isEmpty()) {
      return;
    }
    refreshing = true;
    List<Consumer<Result>> readers = nextReaders;
    nextReaders = new ArrayList<>();
    boolean wasOpen = image == null || image.isOpen();
    readRoot(
        null,
        result -> {
          refreshing = false;
          if (wasOpen && result instanceof Records records && !records.image().isOpen()) {
            readers.addAll(nextReaders);
            nextReaders.clear();
          }
          readers.forEach(reader -> reader.accept(result));
          refreshImage();
        });
  }

  private void readRoot(@Nullable MissingRun missing, Consumer<Result> callback) {
    LogImage cached = image;
    store.get(
        cached == null ? GetRequest.of(rootName) : GetRequest.ifChanged(rootName, cached.getEtag()),
        result -> {
          if (cached != null && result instanceof NotModified) {
            callback.accept(new Records(cached, Map.of()));
          } else if (!(result instanceof Found found)) {
            callback.accept(new Unreadable("object " + rootName + ": absent"));
          } else if (missing != null && missing.rootEtag().equals(found.etag())) {
            callback.accept(missing.toResult());
          } else {
            readIndexes(found, callback);
          }
        });
  }

  public static Root decodeRoot(long logId, ByteString body) throws CorruptObjectException {
    String name = ObjectNames.getRootName(logId);
    Root root = ObjectFormat.ROOT.decode(name, body, Root.parser());
    if (root.getLogId() != logId || root.getState() == LogState.UNRECOGNIZED) {
      throw new CorruptObjectException(name, "has another log id or an unknown state");
    }
    return root;
  }

  private void readIndexes(Found rootObject, Consumer<Result> callback) {
    Root root;
    try {
      root = decodeRoot(logId, rootObject.body());
    } catch (CorruptObjectException e) {
      callback.accept(new Unreadable(String.valueOf(e.getMessage())));
      return;
    }
    Map<Long, RunDirectory> indexes = new HashMap<>();
    RangeReads reads = new RangeReads(rootObject.etag());
    for (RunReference run : root.getRunsList()) {
      long runId = run.getRunId();
      RunDirectory cached = runIndexes.get(runId);
      if (cached != null) {
        indexes.put(runId, cached);
      } else {
        reads.addRange(
            runId,
            0,
            run.getIndexLength(),
            (name, bytes) -> indexes.put(runId, new RunDirectory(name, runId, bytes)));
      }
    }
    runIndexes = indexes;
    reads.start(
        () -> {
          image =
              new LogImage(
                  root,
                  rootObject.etag(),
                  root.getRunsList().stream().map(run -> indexes.get(run.getRunId())).toList());
          return new Records(image, Map.of());
        },
        missing -> readRoot(missing, callback),
        callback);
  }

  private void readRanges(LogImage source, List<RecordQuery> queries, Consumer<Result> callback) {
    Map<String, List<Delta>> deltasByKey = new HashMap<>();
    List<Fragment> stored = new ArrayList<>();
    for (RecordQuery query : queries) {
      List<Delta> deltas = new ArrayList<>();
      deltasByKey.put(query.key(), deltas);
      for (Fragment fragment : source.getFragments(query.key())) {
        if (fragment.round() == query.round() && fragment.lastVersion() > query.afterVersion()) {
          if (fragment.delta() != null) {
            deltas.add(fragment.delta());
          } else if (fragment.length() > 0) {
            stored.add(fragment);
          } else {
            // An empty delta lets the replay detect writes that the log no longer has.
            long version = fragment.lastVersion();
            deltas.add(Delta.newBuilder().setAfterVersion(version).setLastVersion(version).build());
          }
        }
      }
    }
    stored.sort(Comparator.comparingLong(Fragment::runId).thenComparingLong(Fragment::offset));
    RangeReads reads = new RangeReads(source.getEtag());
    for (int start = 0, end; start < stored.size(); start = end) {
      end = start + 1;
      while (end < stored.size() && isAdjacent(stored.get(end - 1), stored.get(end))) {
        end++;
      }
      List<Fragment> group = stored.subList(start, end);
      Fragment first = stored.get(start);
      Fragment last = stored.get(end - 1);
      reads.addRange(
          first.runId(),
          first.offset(),
          last.offset() + last.length() - first.offset(),
          (name, bytes) -> parseRecords(name, bytes, group, deltasByKey));
    }
    reads.start(
        () -> new Records(source, deltasByKey),
        missing -> readRecords(queries, missing, callback),
        callback);
  }

  private static boolean isAdjacent(Fragment previous, Fragment next) {
    return previous.runId() == next.runId()
        && next.offset() - previous.offset() - previous.length() <= MAX_RANGE_GAP_BYTES;
  }

  private static void parseRecords(
      String runName, ByteString bytes, List<Fragment> group, Map<String, List<Delta>> deltasByKey)
      throws CorruptObjectException {
    for (Fragment fragment : group) {
      int start = (int) (fragment.offset() - group.get(0).offset());
      LogRecord record =
          ObjectFormat.RUN_RECORD.decode(
              runName, bytes.substring(start, start + fragment.length()), LogRecord.parser());
      if (!record.getKey().equals(fragment.key())
          || record.getRound() != fragment.round()
          || record.getDelta().getLastVersion() != fragment.lastVersion()) {
        throw new CorruptObjectException(
            runName, "the record at offset " + fragment.offset() + " differs from its index entry");
      }
      deltasByKey
          .computeIfAbsent(fragment.key(), unused -> new ArrayList<>())
          .add(record.getDelta());
    }
  }

  private record MissingRun(String runName, String rootEtag) {
    Unreadable toResult() {
      return new Unreadable("object " + runName + ": absent, but its root references it");
    }
  }

  private interface RangeParser {
    void parseRange(String runName, ByteString bytes) throws CorruptObjectException;
  }

  private interface ResultBuilder {
    Result buildResult() throws CorruptObjectException;
  }

  private record Range(String runName, long offset, long length, RangeParser parser) {}

  /** Parallel ranged reads of the runs of one root. */
  private final class RangeReads {
    private final String rootEtag;
    private final List<Range> ranges = new ArrayList<>();
    private @Nullable MissingRun missing;
    private @Nullable Unreadable failure;
    private int pendingCount;

    RangeReads(String rootEtag) {
      this.rootEtag = rootEtag;
    }

    void addRange(long runId, long offset, long length, RangeParser parser) {
      ranges.add(new Range(ObjectNames.getRunName(logId, runId), offset, length, parser));
    }

    void start(ResultBuilder builder, Consumer<MissingRun> onMissing, Consumer<Result> callback) {
      pendingCount = ranges.size() + 1;
      Runnable onRangeDone =
          () -> {
            if (--pendingCount > 0) {
              return;
            }
            if (failure == null && missing != null) {
              onMissing.accept(missing);
            } else {
              callback.accept(failure != null ? failure : buildResult(builder));
            }
          };
      for (Range range : ranges) {
        if (range.length() <= 0 || range.length() > Integer.MAX_VALUE) {
          failure = new Unreadable("object " + range.runName() + ": range of " + range.length());
          onRangeDone.run();
          continue;
        }
        store.get(
            GetRequest.ofRange(range.runName(), range.offset(), (int) range.length()),
            result -> {
              if (result instanceof Found found) {
                parseRange(range, found.body());
              } else {
                missing = new MissingRun(range.runName(), rootEtag);
              }
              onRangeDone.run();
            });
      }
      onRangeDone.run();
    }

    private void parseRange(Range range, ByteString bytes) {
      try {
        if (bytes.size() != range.length()) {
          throw new CorruptObjectException(range.runName(), "truncated at " + range.offset());
        }
        range.parser().parseRange(range.runName(), bytes);
      } catch (CorruptObjectException e) {
        failure = new Unreadable(String.valueOf(e.getMessage()));
      }
    }

    private static Result buildResult(ResultBuilder builder) {
      try {
        return builder.buildResult();
      } catch (CorruptObjectException e) {
        return new Unreadable(String.valueOf(e.getMessage()));
      }
    }
  }
}
