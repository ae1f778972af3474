package io.orgledger.internal.state;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Removes the results that may precede an unrecorded erasure from one key of a format 1 export.
 *
 * <p>Format 1 dropped an erase request's id only with its whole run, when all earlier ids without a
 * timestamp had expired. So it left a gap in the versions between two runs. Timers and deliveries
 * leave gaps too, but nearly all of those are within a run or the buffer, whose extents the order
 * of the file shows: runs from the newest to the oldest, each by sort key, and then the buffer by
 * version. See journal/bug-format1-export-restores-erased-answer.md.
 */
public final class Format1ResultFilter {
  /** Format 1 flushed only more than this, so an erase request never had a run of its own. */
  private static final int MIN_RUN_BYTES = 8 << 10;

  private static final int MIN_DROPPED_VERSION_COUNT = 2;

  /** An expired id was saved over 24 hours ago, with a timestamp of at most an hour later. */
  private static final long MIN_TIMESTAMP_AGE_MILLIS = Duration.ofHours(23).toMillis();

  /** Disjoint ranges of versions, each within one run or the buffer. */
  private final NavigableMap<Long, Range> rangesByLastVersion = new TreeMap<>();

  private @Nullable StoredRequest previous;

  /** The first of the ascending versions that end with {@link #previous}. */
  private long sequenceStartVersion;

  /** The first of those versions that is out of a run's order, or 0. */
  private long bufferStartVersion;

  private long lastErasedVersion;

  /** The import continues the erasure of this version, which removes the earlier results. */
  private long eraseRequestVersion;

  private record Range(
      long firstVersion, long lastVersion, long sizeBytes, long maxTimestampMillis) {
    Range mergeRange(Range other) {
      return new Range(
          Math.min(firstVersion, other.firstVersion),
          Math.max(lastVersion, other.lastVersion),
          sizeBytes + other.sizeBytes,
          Math.max(maxTimestampMillis, other.maxTimestampMillis));
    }
  }

  /** Adds the file's next request. {@code isErased} means that an erasure is known to follow it. */
  public void addRequest(StoredRequest request, boolean isErased) {
    long version = request.version();
    if (isErased) {
      lastErasedVersion = Math.max(lastErasedVersion, version);
    }
    if (request.requestHash() == Format1ErasureSearch.ERASE_REQUEST_HASH) {
      eraseRequestVersion = Math.max(eraseRequestVersion, version);
    }
    if (previous == null || version < previous.version()) {
      if (previous != null) {
        // Only the last ascending sequence can continue from a run into the buffer.
        addRange(
            new Range(sequenceStartVersion, previous.version(), 0, StoredRequest.NO_TIMESTAMP));
      }
      sequenceStartVersion = version;
      bufferStartVersion = 0;
    } else if (bufferStartVersion == 0 && computeSortKey(request) < computeSortKey(previous)) {
      bufferStartVersion = version;
    }
    addRange(
        new Range(
            bufferStartVersion == 0 ? version : bufferStartVersion,
            version,
            (long) IdRecords.RECORD_BYTES + request.result().size(),
            request.timestampMillis()));
    previous = request;
  }

  private static long computeSortKey(StoredRequest request) {
    return IdRecords.computeSortKey(request.idHigh(), request.idLow());
  }

  private void addRange(Range added) {
    Range merged = added;
    Map.Entry<Long, Range> next = rangesByLastVersion.ceilingEntry(added.firstVersion());
    while (next != null && next.getValue().firstVersion() <= added.lastVersion()) {
      merged = merged.mergeRange(next.getValue());
      rangesByLastVersion.remove(next.getKey());
      next = rangesByLastVersion.ceilingEntry(added.firstVersion());
    }
    rangesByLastVersion.put(merged.lastVersion(), merged);
  }

  /** Returns the function that maps each added request to the one to store. */
  public UnaryOperator<StoredRequest> createMapper(long keyVersion, long nowMillis) {
    long lastExpiredVersion = findLastExpiredVersion(keyVersion, nowMillis);
    return request -> {
      long version = request.version();
      boolean mayBeErased =
          version <= lastErasedVersion
              || (version <= lastExpiredVersion && !request.hasTimestamp());
      // Format 1 stored no rejections, so those are from the key that the import replaces.
      return mayBeErased && version > eraseRequestVersion && !request.rejected()
          ? request.markResultRemoved()
          : request;
    };
  }

  /** Returns the version before the last gap that can be a dropped run, or 0. */
  private long findLastExpiredVersion(long keyVersion, long nowMillis) {
    long lastExpiredVersion = 0;
    Range earlier = new Range(0, 0, 0, StoredRequest.NO_TIMESTAMP);
    for (Range range : rangesByLastVersion.values()) {
      earlier = earlier.mergeRange(range);
      Map.Entry<Long, Range> next = rangesByLastVersion.higherEntry(range.lastVersion());
      boolean isBuffer = next == null && bufferStartVersion != 0;
      long gapEndVersion = next == null ? keyVersion : next.getValue().firstVersion() - 1;
      // Only a run with timestamps outlives a later one.
      if (!isBuffer
          && gapEndVersion - range.lastVersion() >= MIN_DROPPED_VERSION_COUNT
          && earlier.sizeBytes() > MIN_RUN_BYTES
          && earlier.maxTimestampMillis() != StoredRequest.NO_TIMESTAMP
          && earlier.maxTimestampMillis() < nowMillis - MIN_TIMESTAMP_AGE_MILLIS) {
        lastExpiredVersion = range.lastVersion();
      }
    }
    return lastExpiredVersion;
  }
}
