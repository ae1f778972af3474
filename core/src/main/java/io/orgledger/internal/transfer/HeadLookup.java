package io.orgledger.internal.transfer;

import io.orgledger.internal.head.CreationMarkers;
import io.orgledger.internal.head.HeadPrefix;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.log.ListingSearch;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetResult;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the head of one key for its takeover, and tells a key that has never existed from one whose
 * head was deleted (safety rule 8). Each read ends with one call of the {@link Listener}, unless
 * its step has ended first.
 */
final class HeadLookup {
  /** The takeover. */
  interface Listener {
    /** Returns whether a log is known to have listed the key, which proves that it had a head. */
    boolean isListed();

    void markListed();

    void onHeadFound(StoredHead stored);

    /** The head needs memory for {@code sizeBytes}, and then {@link #readLargeHead}. */
    void onLargeHead(long sizeBytes);

    /** The key had never been created when the read began. */
    void onKeyAbsent();

    /** The key may have been created during the read, which must be repeated. */
    void onReadOutdated();

    /** A request has failed, and was not to be retried. */
    void onReadFailed(boolean isLargeHead);

    void onCorruptHead(String reason);
  }

  private final String key;
  private final RoundReader reader;
  private final Listener listener;

  /** Whether a read has found the key's creation marker, so that an absent head is damage. */
  private boolean hasMarker;

  HeadLookup(String key, RoundReader reader, Listener listener) {
    this.key = key;
    this.reader = reader;
    this.listener = listener;
  }

  /**
   * Reads the head, unless it is large.
   *
   * @param isCurrent false once the step of this read has ended
   * @param isAwaited whether a failed request is still worth a retry
   */
  void readHead(boolean hasCalls, BooleanSupplier isCurrent, BooleanSupplier isAwaited) {
    boolean wasListed = listener.isListed();
    BooleanSupplier shouldRetry = () -> isCurrent.getAsBoolean() && isAwaited.getAsBoolean();
    boolean mayBeNew = !wasListed && !hasMarker && hasCalls;
    MarkerReader.Read marker = reader.getMarkerReader().prepareRead(key, mayBeNew, shouldRetry);
    Consumer<GetResult> onRead =
        result -> {
          long largeHeadBytes = HeadPrefix.estimateLargeHeadBytes(result);
          if (largeHeadBytes > 0) {
            listener.onLargeHead(largeHeadBytes);
          } else if (result instanceof Found found) {
            decodeHead(found, marker, isCurrent);
          } else if (result instanceof Failed) {
            listener.onReadFailed(/* isLargeHead= */ false);
          } else if (wasListed) {
            listener.markListed();
            listener.onCorruptHead(ListingSearch.describeMissingHead(key));
          } else if (hasMarker) {
            listener.onCorruptHead(CreationMarkers.describeDeletedHead(key));
          } else {
            marker.awaitResult(bindCallback(isCurrent, read -> inspectMarker(read, isCurrent)));
          }
        };
    reader.readHeadPrefix(key, shouldRetry, bindCallback(isCurrent, onRead));
  }

  void readLargeHead(BooleanSupplier isCurrent) {
    Consumer<GetResult> onRead =
        result -> {
          if (result instanceof Found found) {
            decodeHead(found, /* marker= */ null, isCurrent);
          } else if (result instanceof Failed) {
            listener.onReadFailed(/* isLargeHead= */ true);
          } else {
            listener.onReadOutdated();
          }
        };
    reader.readHead(key, bindCallback(isCurrent, onRead));
  }

  private void inspectMarker(GetResult result, BooleanSupplier isCurrent) {
    if (result instanceof Found) {
      hasMarker = true;
      listener.onReadOutdated();
    } else if (result instanceof Failed) {
      listener.onReadFailed(/* isLargeHead= */ false);
    } else {
      reader.searchSealedLogs(key, bindCallback(isCurrent, this::inspectListing));
    }
  }

  private void inspectListing(boolean isInSealedLog) {
    if (isInSealedLog) {
      listener.markListed();
    }
    if (listener.isListed()) {
      listener.onReadOutdated();
    } else {
      listener.onKeyAbsent();
    }
  }

  private void decodeHead(
      Found found, MarkerReader.@Nullable Read marker, BooleanSupplier isCurrent) {
    StoredHead stored;
    try {
      stored = StoredHead.decode(key, found);
    } catch (CorruptObjectException e) {
      listener.onCorruptHead(String.valueOf(e.getMessage()));
      return;
    }
    if (reader.getMarkerReader().recordFoundHead(stored.head())
        && marker != null
        && marker.isStarted()) {
      // A marker is never deleted, so this read replaces the one before the head put.
      marker.awaitResult(
          bindCallback(
              isCurrent,
              read -> listener.onHeadFound(read instanceof Found ? stored.withMarker() : stored)));
    } else {
      listener.onHeadFound(stored);
    }
  }

  private static <T> Consumer<T> bindCallback(BooleanSupplier isCurrent, Consumer<T> callback) {
    return result -> {
      if (isCurrent.getAsBoolean()) {
        callback.accept(result);
      }
    };
  }
}
