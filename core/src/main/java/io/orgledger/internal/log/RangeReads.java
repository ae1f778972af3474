package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parallel ranged reads of the runs of one log. */
final class RangeReads {
  private final long logId;
  private final StoreClient store;
  private final List<Range> ranges = new ArrayList<>();
  private @Nullable String missingRunName;
  private @Nullable String failureReason;
  private int pendingCount;

  interface RangeParser {
    void parseRange(String runName, ByteString bytes) throws CorruptObjectException;
  }

  private record Range(String runName, long offset, long length, RangeParser parser) {}

  RangeReads(long logId, StoreClient store) {
    this.logId = logId;
    this.store = store;
  }

  void addRange(long runId, long offset, long length, RangeParser parser) {
    ranges.add(new Range(ObjectNames.getRunName(logId, runId), offset, length, parser));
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
    for (Range range : ranges) {
      if (range.length() <= 0 || range.length() > Integer.MAX_VALUE) {
        failureReason = "object " + range.runName() + ": range of " + range.length();
        onRangeDone.run();
        continue;
      }
      Uploader.getContent(
          store::get,
          GetRequest.ofRange(range.runName(), range.offset(), (int) range.length()),
          result -> {
            if (result instanceof Found found) {
              parseRange(range, found.body());
            } else {
              missingRunName = range.runName();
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
      failureReason = String.valueOf(e.getMessage());
    }
  }
}
