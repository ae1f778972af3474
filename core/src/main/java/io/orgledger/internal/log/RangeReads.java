package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parallel ranged reads of the runs of one log. */
final class RangeReads {
  /** Further ranges wait while the running ones have this many bytes that no parser needs. */
  private static final long MAX_RUNNING_GAP_BYTES = 1 << 20;

  private final long logId;
  private final RangeSource source;
  private final Queue<Range> ranges = new ArrayDeque<>();
  private @Nullable String missingRunName;
  private @Nullable String failureReason;
  private int pendingCount;
  private long runningGapBytes;

  interface RangeSource {
    /** Reports {@code range} of a run as {@link Uploader#getContent} does. */
    void readRange(long runId, GetRequest range, Consumer<GetResult> callback);

    static RangeSource of(StoreClient store) {
      return (runId, range, callback) -> Uploader.getContent(store::get, range, callback);
    }
  }

  interface RangeParser {
    void parseRange(String runName, ByteString bytes) throws CorruptObjectException;
  }

  private record Range(
      long runId, String runName, long offset, long length, long gapBytes, RangeParser parser) {}

  RangeReads(long logId, StoreClient store) {
    this(logId, RangeSource.of(store));
  }

  RangeReads(long logId, RangeSource source) {
    this.logId = logId;
    this.source = source;
  }

  long getLogId() {
    return logId;
  }

  void addRange(long runId, long offset, long length, long gapBytes, RangeParser parser) {
    ranges.add(
        new Range(runId, ObjectNames.getRunName(logId, runId), offset, length, gapBytes, parser));
  }

  /** Reads and parses every range, and then runs exactly one of the callbacks. */
  void start(Runnable onParsed, Consumer<String> onMissingRun, Consumer<String> onDamage) {
    pendingCount = ranges.size() + 1;
    Runnable onRangeDone =
        () -> {
          if (--pendingCount > 0) {
            return;
          }
          if (failureReason != null) {
            onDamage.accept(failureReason);
          } else if (missingRunName != null) {
            onMissingRun.accept(missingRunName);
          } else {
            onParsed.run();
          }
        };
    startRanges(onRangeDone);
    onRangeDone.run();
  }

  private void startRanges(Runnable onRangeDone) {
    while (!ranges.isEmpty() && runningGapBytes < MAX_RUNNING_GAP_BYTES) {
      Range range = ranges.remove();
      if (range.length() <= 0 || range.length() > Integer.MAX_VALUE) {
        failureReason = "object " + range.runName() + ": range of " + range.length();
        onRangeDone.run();
        continue;
      }
      runningGapBytes += range.gapBytes();
      source.readRange(
          range.runId(),
          GetRequest.ofRange(range.runName(), range.offset(), (int) range.length()),
          result -> {
            if (result instanceof Found found) {
              parseRange(range, found.body());
            } else {
              missingRunName = range.runName();
            }
            runningGapBytes -= range.gapBytes();
            startRanges(onRangeDone);
            onRangeDone.run();
          });
    }
  }

  private void parseRange(Range range, ByteString bytes) {
    try {
      if (bytes.size() != range.length()) {
        throw new CorruptObjectException(range.runName(), "truncated at " + range.offset());
      }
      range.parser().parseRange(range.runName(), bytes);
    } catch (CorruptObjectException e) {
      failureReason = String.valueOf(e.getMessage());
    }
  }
}
