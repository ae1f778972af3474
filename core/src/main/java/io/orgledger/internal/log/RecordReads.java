package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.proto.RecordLocationsOrBuilder;
import io.orgledger.internal.proto.RecordRange;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads located records from the runs of one log, with one request for neighboring records. */
public final class RecordReads {
  /** Two records this close together are read with one request. */
  private static final int MAX_RANGE_GAP_BYTES = 64 << 10;

  private final RangeReads reads;
  private final Map<String, List<Delta>> deltasByKey = new HashMap<>();
  private final List<StoredRecord> stored = new ArrayList<>();

  private record StoredRecord(RecordQuery query, RecordRange range, List<Delta> deltas) {
    long getRunId() {
      return range.getRunId();
    }

    long getStart() {
      return range.getOffset();
    }

    long getEnd() {
      return range.getOffset() + range.getLength();
    }
  }

  public RecordReads(long logId, StoreClient store) {
    reads = new RangeReads(logId, store);
  }

  public void addQuery(RecordQuery query, RecordLocationsOrBuilder locations) {
    List<Delta> deltas = new ArrayList<>(locations.getDeltasList());
    deltasByKey.put(query.key(), deltas);
    locations.getRangesList().forEach(range -> stored.add(new StoredRecord(query, range, deltas)));
  }

  /** Runs exactly one callback; {@code onRead} gets each key's deltas in no particular order. */
  public void start(
      Consumer<Map<String, List<Delta>>> onRead,
      Consumer<String> onMissingRun,
      Consumer<String> onDamage) {
    stored.sort(
        Comparator.comparingLong(StoredRecord::getRunId).thenComparingLong(StoredRecord::getStart));
    for (int start = 0, end; start < stored.size(); start = end) {
      end = start + 1;
      while (end < stored.size() && isAdjacent(stored.get(end - 1), stored.get(end))) {
        end++;
      }
      List<StoredRecord> group = stored.subList(start, end);
      StoredRecord first = stored.get(start);
      reads.addRange(
          first.getRunId(),
          first.getStart(),
          stored.get(end - 1).getEnd() - first.getStart(),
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
              bytes.substring(start, start + expected.range().getLength()),
              LogRecord.parser());
      if (!record.getKey().equals(expected.query().key())
          || record.getRound() != expected.query().round()
          || record.getDelta().getLastVersion() != expected.range().getLastVersion()) {
        throw new CorruptObjectException(
            runName,
            "the record at offset " + expected.getStart() + " differs from its index entry");
      }
      expected.deltas().add(record.getDelta());
    }
  }
}
