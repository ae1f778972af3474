package io.orgledger.testkit.simulation.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.RecordBatch;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunIndex;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The version ranges and listings that one root makes visible, decoded for the audit. */
final class LogContents {
  static final LogContents EMPTY = new LogContents(Root.getDefaultInstance());

  private static final Comparator<Range> RANGE_ORDER =
      Comparator.comparingLong(Range::round).thenComparingLong(Range::afterVersion);

  private final Root root;
  private final Map<String, List<Range>> rangesByRunName = new HashMap<>();
  private final Map<String, List<Range>> rangesByKey = new TreeMap<>();

  /** One record, without its mutations. */
  record Range(
      String key,
      long round,
      Listing listing,
      long afterVersion,
      long lastVersion,
      long nextDueMillis) {
    static Range of(LogRecord record) {
      Delta delta = record.getDelta();
      return new Range(
          record.getKey(),
          record.getRound(),
          record.getListing(),
          delta.getAfterVersion(),
          delta.getLastVersion(),
          delta.getNextDueMillis());
    }
  }

  private LogContents(Root root) {
    this.root = root;
  }

  /** Decodes the root that follows this one; runs that both reference are decoded once. */
  LogContents decodeSuccessor(Root nextRoot, Map<String, Found> objects)
      throws CorruptObjectException, InvalidProtocolBufferException {
    LogContents next = new LogContents(nextRoot);
    for (RunReference run : nextRoot.getRunsList()) {
      String name = ObjectNames.getRunName(nextRoot.getLogId(), run.getRunId());
      Found object = objects.get(name);
      if (object == null) {
        throw new Violation("rule 12: a new root references the absent run " + name);
      }
      List<Range> ranges = rangesByRunName.get(name);
      ranges = ranges != null ? ranges : decodeRun(name, object.body(), run.getIndexLength());
      next.rangesByRunName.put(name, ranges);
      ranges.forEach(next::addRange);
    }
    for (ByteString batch : nextRoot.getBatchesList()) {
      RecordBatch.parseFrom(batch).getRecordsList().forEach(r -> next.addRange(Range.of(r)));
    }
    next.rangesByKey.values().forEach(ranges -> ranges.sort(RANGE_ORDER));
    return next;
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
      long afterVersion =
          frame.isEmpty()
              ? lastVersion
              : ObjectFormat.RUN_RECORD
                  .decode(name, frame, LogRecord.parser())
                  .getDelta()
                  .getAfterVersion();
      ranges.add(
          new Range(
              key.toStringUtf8(),
              index.getRounds(entry),
              Listing.forNumber(index.getListings(entry)),
              afterVersion,
              lastVersion,
              index.getNextDueMillis(entry)));
    }
    return ranges;
  }

  private void addRange(Range range) {
    rangesByKey.computeIfAbsent(range.key(), key -> new ArrayList<>()).add(range);
  }

  Root getRoot() {
    return root;
  }

  boolean isOpen() {
    return root.getState() == LogState.LOG_STATE_OPEN;
  }

  boolean referencesRun(String name) {
    return rangesByRunName.containsKey(name);
  }

  /** Returns each key's ranges, by round and then by first version. */
  Map<String, List<Range>> getRangesByKey() {
    return rangesByKey;
  }

  /** Returns the highest round of {@code key} unless it is dropped, and 0 otherwise. */
  long getListedRound(String key) {
    long highestRound = 0;
    long droppedRound = 0;
    for (Range range : rangesByKey.getOrDefault(key, List.of())) {
      highestRound = range.round();
      droppedRound = range.listing() == Listing.LISTING_DROPPED ? range.round() : droppedRound;
    }
    return highestRound == droppedRound ? 0 : highestRound;
  }

  /** Returns the version that the records of {@code round} reach from {@code baseVersion}. */
  long getReachableVersion(String key, long round, long baseVersion) {
    long version = baseVersion;
    for (Range range : rangesByKey.getOrDefault(key, List.of())) {
      if (range.round() == round && range.afterVersion() <= version) {
        version = Math.max(version, range.lastVersion());
      }
    }
    return version;
  }
}
