package io.orgledger.internal.direct;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.NameRange;
import io.orgledger.api.PastPoint;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.execution.PastValues;
import io.orgledger.internal.execution.PastView;
import io.orgledger.internal.execution.StateReader;
import io.orgledger.internal.execution.StoredChange;
import io.orgledger.internal.history.KeyRange;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.ChangeRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a function on a past version of a key: its current state, with the old values of the later
 * change records. If those exceed the memory limit, it collects only what the function reads.
 */
final class PastRead<T> {
  /** Each pass learns the names that the function derives from the values of the previous one. */
  private static final int MAX_PASS_COUNT = 8;

  private final StoreOperation<T> operation;
  private final String key;
  private final PastPoint point;
  private final long maxBytes;
  private final PastValuesCache cache;
  private final PastValuesCache.Key cacheKey;
  private final Reader<T> reader;
  private PastValues past;
  private int passCount;

  /** May miss a page, and so run several times. It throws only a {@link RejectedException}. */
  interface Reader<T> {
    T readViews(StateReader current, PastView past, long round);
  }

  /** The outcome of one run of the reader. */
  private record Run<T>(PastView view, @Nullable T value, @Nullable RuntimeException error) {}

  PastRead(
      StoreOperation<T> operation,
      String key,
      PastPoint point,
      long maxBytes,
      PastValuesCache cache,
      Reader<T> reader) {
    this.operation = operation;
    this.key = key;
    this.point = point;
    this.maxBytes = maxBytes;
    this.cache = cache;
    this.reader = reader;
    cacheKey = new PastValuesCache.Key(key, point.time(), point.version());
    past = requireNonNullElse(cache.takeValues(cacheKey), new PastValues(null));
  }

  /** Runs again with a later version whenever a checkpoint has deleted a page of {@code stored}. */
  void readKey(StoredKey stored) {
    long version = stored.state.getVersion();
    long erasedVersion = stored.state.getErasure().getVersion();
    if (point.version() > version && point.version() != Long.MAX_VALUE) {
      reject(
          ErrorCodes.INVALID,
          "the version must be at most the current version "
              + version
              + ", got "
              + point.version());
      return;
    }
    if (past.getLastVersion() > version || past.getVersion(stored.state) < erasedVersion) {
      past = new PastValues(past.getRanges());
    }
    new ChangeScan(operation, key, stored)
        .scanRecords(getUnscannedRange(), this::addRecord, () -> finishScan(stored));
  }

  private KeyRange getUnscannedRange() {
    if (past.hasRecords()) {
      return KeyRange.ofVersions(past.getLastVersion(), Long.MAX_VALUE)
          .withAfterTime(past.getLastTime());
    }
    return point.time() == null
        ? KeyRange.ofVersions(point.version(), Long.MAX_VALUE)
        : KeyRange.ofTimes(StoredChange.toCausalTime(point.time()), Long.MAX_VALUE);
  }

  private boolean addRecord(ChangeRecord record) {
    if (record.getCleared()) {
      throw new RejectedException(
          ErrorCodes.HISTORY_UNAVAILABLE,
          "key \"%s\" was erased after that point, at version %d"
              .formatted(Text.escapeForLog(key), record.getVersion()));
    }
    past.addRecord(record, StoredChange.getWriteTime(record));
    operation.resizeReservation(past.getHeapBytes());
    return past.getHeapBytes() <= maxBytes;
  }

  private void finishScan(StoredKey stored) {
    operation.resizeReservation(past.getHeapBytes());
    if (past.getHeapBytes() <= maxBytes) {
      runReader(stored, () -> applyAbsenceRule(stored));
    } else if (past.getRanges() == null) {
      past = new PastValues(List.of());
      runReader(stored, () -> {});
    } else {
      rejectAsTooLarge();
    }
  }

  /** Runs {@code onUnknownValue} if the reader needs a past value that no later record has. */
  private void runReader(StoredKey stored, Runnable onUnknownValue) {
    stored.read(
        (current, pins) ->
            runOnPastView(stored, pins, view -> reader.readViews(current, view, stored.round)),
        run -> {
          if (!run.view.getMissingRanges().isEmpty()) {
            collectRanges(stored, run.view.getMissingRanges());
          } else if (past.getRanges() != null && passCount == 0) {
            // The reader needs no entry, but its result has the past version.
            collectRanges(stored, List.of());
          } else if (run.view.findUnknownName() != null) {
            onUnknownValue.run();
          } else if (run.error != null) {
            operation.fail(run.error);
          } else {
            if (past.hasRecords() && past.getRanges() == null) {
              cache.putValues(cacheKey, past, operation.scheduler);
            }
            operation.complete(run.value);
          }
        });
  }

  /** A page miss is an error too, whose run the caller discards since the pins record the miss. */
  private <R> Run<R> runOnPastView(
      StoredKey stored, PagePins pins, Function<PastView, R> function) {
    long nowMillis =
        point.time() == null
            ? operation.clock.getAsLong()
            : StoredChange.toCausalTime(point.time()) / 1000;
    var view = new PastView(key, stored.state, pins, nowMillis, past);
    try {
      return new Run<>(view, function.apply(view), null);
    } catch (RuntimeException e) {
      return new Run<>(view, null, e);
    } finally {
      view.close();
    }
  }

  private void collectRanges(StoredKey stored, List<NameRange> missingRanges) {
    if (++passCount > MAX_PASS_COUNT) {
      rejectAsTooLarge();
      return;
    }
    List<NameRange> ranges = new ArrayList<>(requireNonNull(past.getRanges()));
    ranges.addAll(missingRanges);
    past = new PastValues(ranges);
    readKey(stored);
  }

  private void applyAbsenceRule(StoredKey stored) {
    stored.read(
        (current, pins) ->
            runOnPastView(stored, pins, view -> view.listAbsentNames(point.absenceRule())),
        run -> {
          if (!run.view.getMissingRanges().isEmpty()) {
            collectRanges(stored, run.view.getMissingRanges());
          } else if (run.error != null) {
            operation.fail(run.error);
          } else {
            requireNonNull(run.value).forEach(name -> past.setValue(name, null));
            runReader(stored, () -> new EarlierWriteSearch(stored).start());
          }
        });
  }

  private void rejectAsTooLarge() {
    reject(
        ErrorCodes.LIMIT_EXCEEDED,
        "the entries that the read needs and that have changed since that point exceed "
            + maxBytes
            + " bytes; read fewer entries, or a later point");
  }

  private void reject(String code, String message) {
    operation.fail(new RejectedException(code, message));
  }

  /** Finds the unknown values in the consecutive records that end at the past version. */
  private final class EarlierWriteSearch {
    private final StoredKey stored;
    private final Map<String, Optional<ByteString>> valuesByName = new HashMap<>();
    private long valueBytes;

    /** Null while those records start at an empty state. */
    private @Nullable String gapReason;

    EarlierWriteSearch(StoredKey stored) {
      this.stored = stored;
    }

    void start() {
      new ChangeScan(operation, key, stored)
          .scanRecords(
              KeyRange.ofVersions(0, past.getVersion(stored.state)),
              this::visitRecord,
              gap -> {
                restart(gap.reason());
                return true;
              },
              this::finish);
    }

    private void restart(@Nullable String reason) {
      gapReason = reason;
      valuesByName.clear();
      valueBytes = 0;
    }

    private boolean visitRecord(ChangeRecord record) {
      if (record.getCleared()) {
        restart(null);
      }
      for (var entry : record.getEntriesList()) {
        if (past.getUnknownNames().contains(entry.getName())) {
          Optional<ByteString> replaced =
              valuesByName.put(
                  entry.getName(),
                  Optional.of(entry.getNewValue()).filter(unused -> entry.hasNewValue()));
          valueBytes += entry.getNewValue().size();
          valueBytes -= replaced == null ? 0 : replaced.map(ByteString::size).orElse(0);
        }
      }
      return past.getHeapBytes() + valueBytes <= maxBytes;
    }

    private void finish() {
      if (past.getHeapBytes() + valueBytes > maxBytes) {
        rejectAsTooLarge();
        return;
      }
      valuesByName.forEach((name, value) -> past.setValue(name, value.orElse(null)));
      if (gapReason == null) {
        List.copyOf(past.getUnknownNames()).forEach(name -> past.setValue(name, null));
      }
      runReader(
          stored,
          () ->
              reject(
                  ErrorCodes.HISTORY_UNAVAILABLE,
                  "a later write replaced an entry without reading it, and " + gapReason));
    }
  }
}
