package io.orgledger.testkit.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.RecordBatch;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunIndex;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.store.BatchCompression;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The version ranges and listings that a log's current root makes visible, decoded for the audit.
 */
final class LogContents {
  private static final Comparator<Range> RANGE_ORDER =
      Comparator.comparingLong(Range::round).thenComparingLong(Range::afterVersion);

  private final Map<String, List<Range>> rangesByKey = new HashMap<>();
  private Root root = Root.getDefaultInstance();
  private long lastBatch;

  /** A source is the name of a run, or the bytes of a batch. */
  private Map<Object, List<Range>> rangesBySource = Map.of();

  /**
   * One record. It has its mutations, as {@code indexItems}, only if its key is in the due index.
   */
  record Range(
      String key,
      long round,
      Listing listing,
      long afterVersion,
      long lastVersion,
      long nextDueMillis,
      ByteString indexItems) {
    static Range of(LogRecord record) {
      Delta delta = record.getDelta();
      return new Range(
          record.getKey(),
          record.getRound(),
          record.getListing(),
          delta.getAfterVersion(),
          delta.getLastVersion(),
          delta.getNextDueMillis(),
          selectIndexItems(record.getKey(), delta));
    }
  }

  private static ByteString selectIndexItems(String key, Delta delta) {
    return DueIndex.isIndexKey(key) ? delta.getItems() : ByteString.EMPTY;
  }

  /**
   * Advances to {@code nextRoot}, and decodes only what it adds.
   *
   * @return the keys whose records have changed, each with its {@link #getListedRound} from before
   */
  Map<String, Long> replaceRoot(Root nextRoot, Map<String, Found> objects)
      throws CorruptObjectException, InvalidProtocolBufferException {
    Map<Object, List<Range>> sources = new LinkedHashMap<>();
    for (RunReference run : nextRoot.getRunsList()) {
      String name = ObjectNames.getRunName(nextRoot.getLogId(), run.getRunId());
      Found object = objects.get(name);
      if (object == null) {
        throw new Violation("rule 12: a new root references the absent run " + name);
      }
      List<Range> known = rangesBySource.get(name);
      sources.put(
          name, known != null ? known : decodeRun(name, object.body(), run.getIndexLength()));
    }
    for (ByteString batch : nextRoot.getBatchesList()) {
      List<Range> known = rangesBySource.get(batch);
      sources.put(batch, known != null ? known : decodeBatch(batch));
    }
    List<Range> removed = selectRanges(rangesBySource, sources.keySet());
    List<Range> added = selectRanges(sources, rangesBySource.keySet());
    Map<String, Long> previousRounds = new LinkedHashMap<>();
    Stream.concat(removed.stream(), added.stream())
        .forEach(range -> previousRounds.computeIfAbsent(range.key(), this::getListedRound));
    removed.forEach(range -> getRanges(range.key()).remove(range));
    added.forEach(range -> getRanges(range.key()).add(range));
    previousRounds.keySet().forEach(key -> getRanges(key).sort(RANGE_ORDER));
    root = nextRoot;
    lastBatch = Math.max(lastBatch, nextRoot.getLastBatch());
    rangesBySource = sources;
    return previousRounds;
  }

  private static List<Range> selectRanges(Map<Object, List<Range>> sources, Set<Object> excluded) {
    return sources.entrySet().stream()
        .filter(source -> !excluded.contains(source.getKey()))
        .flatMap(source -> source.getValue().stream())
        .toList();
  }

  static List<Range> decodeBatch(ByteString batch)
      throws CorruptObjectException, InvalidProtocolBufferException {
    return RecordBatch.parseFrom(BatchCompression.decompressBatch("batch", batch))
        .getRecordsList()
        .stream()
        .map(Range::of)
        .toList();
  }

  private static List<Range> decodeRun(String name, ByteString body, int indexLength)
      throws CorruptObjectException {
    RunIndex index =
        ObjectFormat.RUN_INDEX.decode(name, body.substring(0, indexLength), RunIndex.parser());
    List<Range> ranges = new ArrayList<>();
    int offset = indexLength;
    int keyOffset = 0;
    for (int entry = 0; entry < index.getKeyHashesCount(); entry++) {
      ByteString key = index.getKeys().substring(keyOffset, keyOffset + index.getKeyLengths(entry));
      ByteString frame = body.substring(offset, offset + index.getRecordLengths(entry));
      keyOffset += key.size();
      offset += frame.size();
      long lastVersion = index.getLastVersions(entry);
      Delta delta =
          frame.isEmpty()
              ? Delta.newBuilder().setAfterVersion(lastVersion).build()
              : ObjectFormat.RUN_RECORD.decode(name, frame, LogRecord.parser()).getDelta();
      ranges.add(
          new Range(
              key.toStringUtf8(),
              index.getRounds(entry),
              Listing.forNumber(index.getListings(entry)),
              delta.getAfterVersion(),
              lastVersion,
              index.getNextDueMillis(entry),
              selectIndexItems(key.toStringUtf8(), delta)));
    }
    return ranges;
  }

  Root getRoot() {
    return root;
  }

  /** Returns the highest batch number that has landed, also after the retirement. */
  long getLastBatch() {
    return lastBatch;
  }

  boolean isOpen() {
    return root.getState() == LogState.LOG_STATE_OPEN;
  }

  boolean referencesRun(String name) {
    return rangesBySource.containsKey(name);
  }

  /** Returns the ranges of {@code key}, by round and then by first version. */
  List<Range> getRanges(String key) {
    return rangesByKey.computeIfAbsent(key, unused -> new ArrayList<>());
  }

  /** Returns the highest round of {@code key} unless it is dropped, and 0 otherwise. */
  long getListedRound(String key) {
    long highestRound = 0;
    long droppedRound = 0;
    for (Range range : getRanges(key)) {
      highestRound = range.round();
      droppedRound = range.listing() == Listing.LISTING_DROPPED ? range.round() : droppedRound;
    }
    return highestRound == droppedRound ? 0 : highestRound;
  }

  /** Returns the version that the records of {@code round} reach from {@code baseVersion}. */
  long getReachableVersion(String key, long round, long baseVersion) {
    long version = baseVersion;
    for (Range range : getRanges(key)) {
      if (range.round() == round && range.afterVersion() <= version) {
        version = Math.max(version, range.lastVersion());
      }
    }
    return version;
  }
}
