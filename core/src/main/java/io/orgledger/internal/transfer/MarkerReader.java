package io.orgledger.internal.transfer;

import io.orgledger.internal.head.CreationMarkers;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads creation markers for takeovers, which need one only if they find no head. New keys come in
 * bursts, so each absent key lets one later lookup read its marker beside its head. At most one
 * request for each absent key is therefore wasted.
 *
 * <p>The first takeover of an imported key needs the marker too. Such keys are mixed with others,
 * so each lets several later lookups read early.
 */
final class MarkerReader {
  private static final int READS_PER_IMPORTED_KEY = 16;

  private final StoreClient store;

  /** The further early reads that the latest imported key allows. */
  private int importReadAllowance;

  /** The early reads that may start: one for each absent key since a head was last found. */
  private int earlyReadAllowance;

  MarkerReader(StoreClient store) {
    this.store = store;
  }

  /** The read of one marker, which starts early or once its head is known to be absent. */
  final class Read {
    private final String key;
    private final BooleanSupplier shouldRetry;
    private boolean isStarted;
    private @Nullable GetResult result;
    private @Nullable Consumer<GetResult> callback;

    private Read(String key, BooleanSupplier shouldRetry) {
      this.key = key;
      this.shouldRetry = shouldRetry;
    }

    /** Passes on the marker, after a read has found no head, or one that does not record it. */
    void awaitResult(Consumer<GetResult> newCallback) {
      callback = newCallback;
      if (isStarted) {
        reportResult();
      } else {
        sendRequest();
      }
    }

    boolean isStarted() {
      return isStarted;
    }

    private void sendRequest() {
      isStarted = true;
      store.getWhile(
          shouldRetry,
          CreationMarkers.createRequest(key),
          marker -> {
            result = marker;
            reportResult();
          });
    }

    private void reportResult() {
      if (result != null && callback != null) {
        earlyReadAllowance += result instanceof Absent ? 1 : 0;
        callback.accept(result);
      }
    }
  }

  /**
   * Accompanies a read of the head of {@code key}; {@code mayBeNew} unless it is known to exist.
   */
  Read prepareRead(String key, boolean mayBeNew, BooleanSupplier shouldRetry) {
    Read read = new Read(key, shouldRetry);
    if (mayBeNew && earlyReadAllowance > 0) {
      earlyReadAllowance--;
      read.sendRequest();
    } else if (mayBeNew && importReadAllowance > 0) {
      importReadAllowance--;
      read.sendRequest();
    }
    return read;
  }

  /** Returns whether the takeover of {@code head} needs its marker, as after an import. */
  boolean recordFoundHead(Head head) {
    earlyReadAllowance = 0;
    boolean needsMarker =
        head.getLogId() == 0 && !head.getHasMarker() && CreationMarkers.isEnabled(store);
    if (needsMarker) {
      importReadAllowance = READS_PER_IMPORTED_KEY;
    }
    return needsMarker;
  }
}
