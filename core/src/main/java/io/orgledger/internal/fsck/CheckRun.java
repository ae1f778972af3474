package io.orgledger.internal.fsck;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.standby.InboxStore;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectKind;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.SegmentCollector;
import io.orgledger.internal.stream.ZonalGarbage;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the parts of one check share: the store, the totals, and the consumer of findings. */
final class CheckRun {
  final Scheduler scheduler;
  final StoreClient store;

  private final UnreadableObjects unreadableObjects;
  private final boolean collects;
  private final Consumer<Finding> onFinding;
  HashRange range = HashRange.ALL;
  long keyCount;
  long pageCount;
  long logCount;
  long runCount;
  long deletedCount;
  long damageCount;

  CheckRun(
      Scheduler scheduler, ObjectStore objects, boolean collects, Consumer<Finding> onFinding) {

    this.scheduler = scheduler;
    unreadableObjects =
        new UnreadableObjects(
            objects, scheduler, (name, reason) -> report(Finding.Kind.UNREADABLE, name, reason));
    store = new StoreClient(unreadableObjects, scheduler, () -> true);

    this.collects = collects;
    this.onFinding = onFinding;
  }

  /** Returns a client like {@link #store} for a standby's inbox. */
  StoreClient createInboxClient() {
    return new StoreClient(new InboxStore(unreadableObjects), scheduler, () -> true);
  }

  void setNoProgressHandler(Consumer<IOException> handler) {
    unreadableObjects.setNoProgressHandler(handler);
  }

  /** Returns whether this is the one partition that reports the objects with no hash. */
  boolean isFirstPartition() {
    return range.containsByte(0);
  }

  void report(Finding.Kind kind, String objectName, String detail) {
    if (unreadableObjects.isUnreadable(objectName)) {
      return;
    }
    if (kind.isDamage()) {
      damageCount++;
    }
    // Decoders name the object in their messages, and a finding has a field for it.
    String prefix = "object " + objectName + ": ";
    onFinding.accept(
        new Finding(
            kind,
            objectName,
            detail.startsWith(prefix) ? detail.substring(prefix.length()) : detail));
  }

  void reportCorruption(String objectName, CorruptObjectException exception) {
    report(Finding.Kind.CORRUPT, objectName, String.valueOf(exception.getMessage()));
  }

  void reportHeadlessPage(String pageName) {
    report(Finding.Kind.UNREFERENCED, pageName, "its key has no head");
  }

  /** Reports {@code names} as collectable, and deletes them if this check collects. */
  void collectObjects(List<String> names, String detail, Runnable onDone) {
    names.forEach(name -> report(Finding.Kind.COLLECTABLE, name, detail));
    List<String> deleted = collects ? names : List.of();
    new SegmentCollector(store)
        .removeGarbage(
            deleted,
            () -> {
              deletedCount += deleted.size();
              onDone.run();
            });
  }

  /** Like {@link #collectObjects}, for the objects of a retired log's zonal streams. */
  void collectZonalObjects(ZonalGarbage garbage, Runnable onDone) {
    garbage.forEachObject(
        (name, bucket) ->
            report(Finding.Kind.COLLECTABLE, name, "in " + bucket + "; no root names its stream"));
    if (collects) {
      garbage.removeObjects(
          () -> {
            garbage.forEachObject((name, bucket) -> deletedCount++);
            onDone.run();
          });
    } else {
      onDone.run();
    }
  }

  /**
   * Collects the probe objects among {@code names}, and passes the other names to {@code callback}.
   */
  void collectProbes(List<String> names, Consumer<List<String>> callback) {
    Map<Boolean, List<String>> namesByIsProbe =
        names.stream()
            .collect(partitioningBy(name -> ObjectKind.fromName(name) == ObjectKind.PROBE));
    collectObjects(
        requireNonNull(namesByIsProbe.get(true)),
        "left by a health probe",
        () -> callback.accept(requireNonNull(namesByIsProbe.get(false))));
  }

  /** Like {@link StoreClient#listAll}, but collects probe objects in place of listing them. */
  void listObjects(String prefix, Consumer<List<String>> callback) {
    store.listAll(prefix, names -> collectProbes(names, callback));
  }

  /** Reads a whole object, which is null if absent. */
  void getObject(String name, Consumer<@Nullable Found> callback) {
    store.get(
        GetRequest.of(name),
        result -> callback.accept(result instanceof Found found ? found : null));
  }

  /** Runs {@code task} for each input, at most {@code limit} at a time. */
  <T> void runAll(Iterable<T> inputs, int limit, BiConsumer<T, Runnable> task, Runnable onDone) {
    Iterator<T> remaining = inputs.iterator();
    Runnable worker =
        new Runnable() {
          private int workerCount = limit;

          @Override
          public void run() {
            if (remaining.hasNext()) {
              task.accept(remaining.next(), () -> scheduler.execute(this));
            } else if (--workerCount == 0) {
              onDone.run();
            }
          }
        };
    for (int index = 0; index < limit; index++) {
      scheduler.execute(worker);
    }
  }
}
