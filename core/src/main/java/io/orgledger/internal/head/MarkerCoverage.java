package io.orgledger.internal.head;

import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Whether every key has its {@linkplain CreationMarkers creation marker}: the cluster was created
 * at feature level 3, or the scan of its older keys has ended. Until then, only a search of the
 * logs finds that the head of an older key was deleted.
 */
public final class MarkerCoverage {
  private final StoreClient store;
  private List<Consumer<Boolean>> callbacks = new ArrayList<>();
  private boolean isComplete;
  private boolean isUpgradePending;

  public MarkerCoverage(StoreClient store) {
    this.store = store;
  }

  /** Reports whether the coverage is complete. Once it is, this needs no store request. */
  public void readCoverage(Consumer<Boolean> callback) {
    if (isComplete || !CreationMarkers.isEnabled(store)) {
      callback.accept(isComplete);
      return;
    }
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      store.get(GetRequest.of(ObjectNames.CLUSTER), this::inspectClusterRecord);
    }
  }

  /** Returns whether, at the last read, replicas that put no markers were not all fenced. */
  public boolean isUpgradePending() {
    return isUpgradePending;
  }

  /** Returns whether the coverage is known to be complete, and otherwise starts a read. */
  public boolean pollCoverage() {
    if (callbacks.isEmpty()) {
      readCoverage(unused -> {});
    }
    return isComplete;
  }

  private void inspectClusterRecord(GetResult result) {
    ClusterRecord record = decodeRecord(result);
    isUpgradePending = record.getUpgradePending();
    if (record.getKeysMarked()) {
      finishRead(true);
    } else {
      store.get(
          GetRequest.of(ObjectNames.CREATION_MARKER_SCAN),
          scan -> finishRead(scan instanceof Found cursor && cursor.body().isEmpty()));
    }
  }

  private static ClusterRecord decodeRecord(GetResult result) {
    try {
      return result instanceof Found found
          ? ObjectFormat.CLUSTER.decode(ObjectNames.CLUSTER, found.body(), ClusterRecord.parser())
          : ClusterRecord.getDefaultInstance();
    } catch (CorruptObjectException reportedWhenTheBucketIsOpened) {
      return ClusterRecord.getDefaultInstance();
    }
  }

  private void finishRead(boolean result) {
    isComplete = result;
    List<Consumer<Boolean>> finished = callbacks;
    callbacks = new ArrayList<>();
    finished.forEach(callback -> callback.accept(result));
  }
}
