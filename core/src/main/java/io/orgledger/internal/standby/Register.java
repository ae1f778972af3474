package io.orgledger.internal.standby;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.FeatureLevelStore;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A small mutable object that several processes change. Concurrent calls share their requests. */
final class Register<T extends MessageLite> {
  private final StoreClient store;
  private final String name;
  private final ObjectFormat format;
  private final Parser<T> parser;
  private final T absentValue;
  private T value;
  private @Nullable String etag;
  private boolean hasRead;
  private boolean isRunning;
  private List<Update<T>> waitingUpdates = new ArrayList<>();

  private record Update<T>(
      UnaryOperator<T> change, Consumer<T> callback, Consumer<String> onCorrupt) {}

  Register(StoreClient store, String name, ObjectFormat format, Parser<T> parser, T absentValue) {
    this.store = store;
    this.name = name;
    this.format = format;
    this.parser = parser;
    this.absentValue = absentValue;
    value = absentValue;
  }

  /** Returns the register of a {@code cluster} object. An absent one has the default value. */
  static Register<ClusterRecord> ofCluster(StoreClient store) {
    return new Register<>(
        store,
        ObjectNames.CLUSTER,
        ObjectFormat.CLUSTER,
        ClusterRecord.parser(),
        ClusterRecord.getDefaultInstance());
  }

  /** Returns the value that this process has last read or written. */
  T getValue() {
    return value;
  }

  /** Passes on a value that the object has had since this call. */
  void read(Consumer<T> callback, Consumer<String> onCorrupt) {
    update(UnaryOperator.identity(), callback, onCorrupt);
  }

  /** Like {@link #read}, for a value to which the idempotent {@code change} has been applied. */
  void update(UnaryOperator<T> change, Consumer<T> callback, Consumer<String> onCorrupt) {
    waitingUpdates.add(new Update<>(change, callback, onCorrupt));
    startUpdates();
  }

  private void startUpdates() {
    if (!isRunning && !waitingUpdates.isEmpty()) {
      isRunning = true;
      List<Update<T>> updates = waitingUpdates;
      waitingUpdates = new ArrayList<>();
      applyUpdates(updates, /* isCurrent= */ false);
    }
  }

  private void applyUpdates(List<Update<T>> updates, boolean isCurrent) {
    T changed = hasRead ? computeValue(updates) : value;
    if (!changed.equals(value)) {
      store.compareAndSwap(
          name,
          changed instanceof ClusterRecord cluster
              ? FeatureLevelStore.encodeRecord(cluster)
              : format.encode(changed, FeatureLevel.LEVEL_3),
          etag,
          /* hedgeDelayNanos= */ 0,
          result -> {
            if (result instanceof StoreClient.Swapped swapped) {
              value = changed;
              etag = swapped.etag();
              finishUpdates(updates, update -> update.callback().accept(changed));
            } else {
              adoptObject(((StoreClient.Superseded) result).current(), updates);
            }
          });
    } else if (isCurrent) {
      finishUpdates(updates, update -> update.callback().accept(changed));
    } else {
      store.get(
          GetRequest.of(name),
          result -> adoptObject(result instanceof Found found ? found : null, updates));
    }
  }

  private T computeValue(List<Update<T>> updates) {
    T changed = value;
    for (Update<T> update : updates) {
      changed = update.change().apply(changed);
    }
    return changed;
  }

  private void adoptObject(@Nullable Found found, List<Update<T>> updates) {
    try {
      value = found == null ? absentValue : format.decode(name, found.body(), parser);
    } catch (CorruptObjectException e) {
      finishUpdates(updates, update -> update.onCorrupt().accept(String.valueOf(e.getMessage())));
      return;
    }
    etag = found == null ? null : found.etag();
    hasRead = true;
    applyUpdates(updates, /* isCurrent= */ true);
  }

  private void finishUpdates(List<Update<T>> updates, Consumer<Update<T>> report) {
    updates.forEach(report);
    isRunning = false;
    startUpdates();
  }
}
