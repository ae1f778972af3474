package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.ZonalNames;
import io.orgledger.internal.store.ZonalSets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The segments and reservations that the zonal streams of one sealed log have left (rules 21 and
 * 32). Each step covers every bucket, or reports one that fails. A bucket that is declared
 * destroyed is omitted once it fails; it may have got segments before the log knew of that.
 */
public final class ZonalGarbage {
  private static final long LISTING_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long REMOVAL_TIMEOUT_NANOS = SECONDS.toNanos(60);

  /** A timeout covers one page of a listing, or this many slots, so no backlog can exceed it. */
  private static final int SLICE_SLOT_COUNT = 256;

  /** A declared bucket is usually gone, and each retired log would wait for it. */
  private static final int DECLARED_TIMEOUT_DIVISOR = 5;

  private final StoreClient store;
  private final long logId;
  private final OptionalLong setId;
  private final List<String> reservationNames = new ArrayList<>();
  private final Set<String> reservedSlotNames = new LinkedHashSet<>();
  private final List<BucketGarbage> buckets = new ArrayList<>();
  private final Consumer<String> onUnreachable;

  private static final class BucketGarbage {
    final ZonalSet set;
    final int index;
    List<String> names = List.of();

    /** Identifies the only timeout that has not been replaced. */
    long timeoutNumber;

    BucketGarbage(ZonalSet set, int index) {
      this.set = set;
      this.index = index;
    }

    boolean isDeclared() {
      return set.getBuckets(index).getDestroyed();
    }

    String describeBucket() {
      return ZonalSets.describeBucket(set.getBuckets(index));
    }
  }

  /**
   * One step in one bucket. {@code onProgress} restarts its timeout, and {@code onResult} gets
   * whether it has succeeded.
   */
  private interface Step {
    void runStep(
        BucketGarbage bucket, StoreClient client, Runnable onProgress, Consumer<Boolean> onResult);
  }

  /**
   * Creates the garbage of the log whose regional objects, listed after its seal, are {@code
   * logNames}. {@code onUnreachable} replaces the callback of a step that fails, and gets the
   * cause.
   */
  public ZonalGarbage(
      StoreClient store, long logId, List<String> logNames, Consumer<String> onUnreachable) {
    this.store = store;
    this.logId = logId;
    this.onUnreachable = onUnreachable;
    String prefix = ZonalNames.getSetReferencePrefix(logId);
    setId =
        logNames.stream()
            .flatMapToLong(name -> ZonalNames.parseId(prefix, name).stream())
            .findFirst();
    for (String name : logNames) {
      if (reservedSlotNames.addAll(ZonalNames.listReservedSlotNames(name))) {
        reservationNames.add(name);
      }
    }
  }

  /** Lists the slots, and reports whether there is any slot or reservation. */
  public void listSlots(Consumer<Boolean> callback) {
    Runnable onListed =
        () ->
            callback.accept(
                !reservationNames.isEmpty()
                    || buckets.stream().anyMatch(bucket -> !bucket.names.isEmpty()));
    if (setId.isEmpty()) {
      // No slot is put before the reference is stored.
      onListed.run();
      return;
    }
    ZonalSets.readSet(
        store,
        setId.getAsLong(),
        set -> {
          if (set == null) {
            onUnreachable.accept(
                ZonalNames.getSetName(setId.getAsLong()) + " is absent or damaged");
            return;
          }
          for (int index = 0; index < set.getBucketsCount(); index++) {
            buckets.add(new BucketGarbage(set, index));
          }
          runInAllBuckets(this::listBucket, LISTING_TIMEOUT_NANOS, onListed);
        });
  }

  private void listBucket(
      BucketGarbage bucket, StoreClient client, Runnable onProgress, Consumer<Boolean> onResult) {
    client
        .createObservedClient(() -> true, onProgress)
        .listAllUnlessDenied(
            ObjectNames.getSlotPrefix(logId),
            names -> {
              bucket.names = names.stream().filter(ObjectNames::isSlotName).toList();
              onResult.accept(true);
            },
            () -> onResult.accept(false));
  }

  /** Keeps those of the listed slots that hold a segment outside the reserved blocks. */
  public void selectSegments(Runnable onSelected) {
    runInAllBuckets(
        (bucket, client, onProgress, onResult) -> {
          List<String> segments = new ArrayList<>();
          runInSlices(
              bucket.names.stream().filter(name -> !reservedSlotNames.contains(name)).toList(),
              (slice, onDone) ->
                  new SlotStore(client).selectSegments(slice, segments, unused -> onDone.run()),
              onProgress,
              () -> {
                bucket.names = segments;
                onResult.accept(true);
              });
        },
        REMOVAL_TIMEOUT_NANOS,
        onSelected);
  }

  private static void runInSlices(
      List<String> names,
      BiConsumer<List<String>, Runnable> action,
      Runnable onProgress,
      Runnable onDone) {
    if (names.isEmpty()) {
      onDone.run();
      return;
    }
    int count = Math.min(names.size(), SLICE_SLOT_COUNT);
    action.accept(
        names.subList(0, count),
        () -> {
          onProgress.run();
          runInSlices(List.copyOf(names.subList(count, names.size())), action, onProgress, onDone);
        });
  }

  /** Passes each reservation and selected segment to {@code consumer}, with its bucket. */
  public void forEachObject(BiConsumer<String, String> consumer) {
    reservationNames.forEach(name -> consumer.accept(name, "the regional bucket"));
    for (BucketGarbage bucket : buckets) {
      bucket.names.forEach(name -> consumer.accept(name, bucket.describeBucket()));
    }
  }

  /**
   * Puts tombstones in the reserved slots, and then deletes the selected segments. Each reservation
   * is deleted once all buckets have its tombstones, so a later attempt does not repeat those. No
   * root may name a stream of the log.
   */
  public void removeObjects(Runnable onRemoved) {
    removeReservations(0, () -> deleteSegments(onRemoved));
  }

  private void removeReservations(int firstIndex, Runnable onRemoved) {
    if (firstIndex == reservationNames.size()) {
      onRemoved.run();
      return;
    }
    List<String> slotNames = new ArrayList<>();
    int index = firstIndex;
    while (index < reservationNames.size() && slotNames.size() < SLICE_SLOT_COUNT) {
      slotNames.addAll(ZonalNames.listReservedSlotNames(reservationNames.get(index++)));
    }
    int endIndex = index;
    runInAllBuckets(
        (bucket, client, onProgress, onResult) ->
            new SlotStore(client).deleteSlots(List.of(), slotNames, () -> onResult.accept(true)),
        REMOVAL_TIMEOUT_NANOS,
        () ->
            store.deleteAll(
                List.copyOf(reservationNames.subList(firstIndex, endIndex)),
                () -> removeReservations(endIndex, onRemoved)));
  }

  private void deleteSegments(Runnable onDeleted) {
    runInAllBuckets(
        (bucket, client, onProgress, onResult) ->
            runInSlices(bucket.names, client::deleteAll, onProgress, () -> onResult.accept(true)),
        REMOVAL_TIMEOUT_NANOS,
        onDeleted);
  }

  private void runInAllBuckets(Step step, long timeoutNanos, Runnable onDone) {
    if (buckets.isEmpty()) {
      onDone.run();
      return;
    }
    Lifetime lifetime = new Lifetime();
    StoreClient client = store.createScopedClient(lifetime::isActive);
    List<BucketGarbage> pending = new ArrayList<>(buckets);
    BiConsumer<BucketGarbage, Boolean> finishBucket =
        (bucket, hasSucceeded) -> {
          if (!lifetime.isActive() || !pending.remove(bucket)) {
            return;
          }
          if (!hasSucceeded && !bucket.isDeclared()) {
            lifetime.close();
            onUnreachable.accept(
                "the requests to zonal bucket " + bucket.describeBucket() + " fail");
            return;
          }
          if (!hasSucceeded) {
            buckets.remove(bucket);
          }
          if (pending.isEmpty()) {
            lifetime.close();
            onDone.run();
          }
        };
    for (BucketGarbage bucket : List.copyOf(buckets)) {
      Runnable restartTimeout =
          () -> {
            long number = ++bucket.timeoutNumber;
            client.scheduleTask(
                bucket.isDeclared() ? timeoutNanos / DECLARED_TIMEOUT_DIVISOR : timeoutNanos,
                () -> {
                  if (bucket.timeoutNumber == number) {
                    finishBucket.accept(bucket, false);
                  }
                });
          };
      restartTimeout.run();
      step.runStep(
          bucket,
          client.createZonalClient(bucket.set, bucket.index),
          restartTimeout,
          hasSucceeded -> finishBucket.accept(bucket, hasSucceeded));
    }
  }
}
