package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads located records from the runs of one log, with one request for neighboring records. */
final class RecordReads {
  /** Two records this close together are read with one request. */
  private static final int MAX_RANGE_GAP_BYTES = 64 << 10;

  /** A range ends once its gaps, which no caller reserves, add up to this. */
  private static final int MAX_TOTAL_GAP_BYTES = 256 << 10;

  private final long logId;
  private final RangeReads reads;
  private final Map<String, List<Delta>> deltasByKey = new HashMap<>();
  private final List<StoredRecord> stored = new ArrayList<>();
  private @Nullable String rootDamage;

  private record StoredRecord(RecordQuery query, RecordFragment range, List<Delta> deltas) {
    long getRunId() {
      return range.runId();
    }

    long getStart() {
      return range.offset();
    }

    long getEnd() {
      return range.offset() + range.length();
    }
  }

  RecordReads(long logId, StoreClient store) {
    this(new RangeReads(logId, store));
  }

  /** {@code reads} must have no ranges yet. */
  RecordReads(RangeReads reads) {
    logId = reads.getLogId();
    this.reads = reads;
  }

  void addQuery(RecordQuery query, List<RecordFragment> fragments) {
    List<Delta> deltas = new ArrayList<>(query.knownDeltas());
    deltasByKey.put(query.key(), deltas);
    long knownVersion = query.getKnownVersion();
    for (RecordFragment fragment : fragments) {
      long version = fragment.lastVersion();
      if (fragment.round() != query.round() || version <= knownVersion) {
        continue;
      }
      if (fragment.encodedDelta() != null) {
        parseRootDelta(fragment.encodedDelta(), deltas);
      } else if (fragment.length() > 0) {
        stored.add(new StoredRecord(query, fragment, deltas));
      } else {
        // An empty delta lets the replay detect writes that the log no longer has.
        deltas.add(Delta.newBuilder().setAfterVersion(version).setLastVersion(version).build());
      }
    }
  }

  private void parseRootDelta(ByteString encodedDelta, List<Delta> deltas) {
    try {
      deltas.add(Delta.parseFrom(encodedDelta));
    } catch (InvalidProtocolBufferException e) {
      rootDamage =
          "object " + ObjectNames.getRootName(logId) + ": malformed delta: " + e.getMessage();
    }
  }

  /** Returns the size of the records that {@link #start} reads from runs. */
  long getSizeBytes() {
    return stored.stream().mapToLong(record -> record.range().length()).sum();
  }

  /** Runs exactly one callback; {@code onRead} gets each key's deltas in no particular order. */
  void start(
      Consumer<Map<String, List<Delta>>> onRead,
      Consumer<String> onMissingRun,
      Consumer<String> onDamage) {
    if (rootDamage != null) {
      onDamage.accept(rootDamage);
      return;
    }
    stored.sort(
        Comparator.comparingLong(StoredRecord::getRunId).thenComparingLong(StoredRecord::getStart));
    for (int start = 0, end; start < stored.size(); start = end) {
      end = start + 1;
      long gapBytes = 0;
      while (end < stored.size()
          && gapBytes < MAX_TOTAL_GAP_BYTES
          && isAdjacent(stored.get(end - 1), stored.get(end))) {
        gapBytes += stored.get(end).getStart() - stored.get(end - 1).getEnd();
        end++;
      }
      List<StoredRecord> group = stored.subList(start, end);
      StoredRecord first = stored.get(start);
      reads.addRange(
          first.getRunId(),
          first.getStart(),
          stored.get(end - 1).getEnd() - first.getStart(),
          gapBytes,
          (name, bytes) -> parseRecords(name, bytes, group));
    }
    reads.start(() -> onRead.accept(deltasByKey), onMissingRun, onDamage);
  }

  private static boolean isAdjacent(StoredRecord previous, StoredRecord next) {
    long gapBytes = next.getStart() - previous.getEnd();
    return previous.getRunId() == next.getRunId()
        && gapBytes >= 0
        && gapBytes <= MAX_RANGE_GAP_BYTES;
  }

  private static void parseRecords(String runName, ByteString bytes, List<StoredRecord> group)
      throws CorruptObjectException {
    for (StoredRecord expected : group) {
      int start = (int) (expected.getStart() - group.get(0).getStart());
      LogRecord record =
          ObjectFormat.RUN_RECORD.decode(
              runName,
              bytes.substring(start, start + expected.range().length()),
              LogRecord.parser());
      if (!record.getKey().equals(expected.query().key())
          || record.getRound() != expected.query().round()
          || record.getDelta().getLastVersion() != expected.range().lastVersion()) {
        throw new CorruptObjectException(
            runName,
            "the record at offset " + expected.getStart() + " differs from its index entry");
      }
      expected.deltas().add(record.getDelta());
    }
  }
}
