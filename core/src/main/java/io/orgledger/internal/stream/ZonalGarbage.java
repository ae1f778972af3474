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

  /** One step in one bucket. {@code onResult} gets whether it has succeeded. */
  private interface Step {
    void runStep(BucketGarbage bucket, StoreClient client, Consumer<Boolean> onResult);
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

  private void listBucket(BucketGarbage bucket, StoreClient client, Consumer<Boolean> onResult) {
    client.listAllUnlessDenied(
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
        (bucket, client, onResult) ->
            new SlotStore(client)
                .selectSegments(
                    bucket.names.stream()
                        .filter(name -> !reservedSlotNames.contains(name))
                        .toList(),
                    new ArrayList<>(),
                    segments -> {
                      bucket.names = segments;
                      onResult.accept(true);
                    }),
        REMOVAL_TIMEOUT_NANOS,
        onSelected);
  }

  /** Passes each reservation and selected segment to {@code consumer}, with its bucket. */
  public void forEachObject(BiConsumer<String, String> consumer) {
    reservationNames.forEach(name -> consumer.accept(name, "the regional bucket"));
    for (BucketGarbage bucket : buckets) {
      bucket.names.forEach(name -> consumer.accept(name, bucket.describeBucket()));
    }
  }

  /**
   * Puts tombstones in the reserved slots, deletes the selected segments, and then deletes the
   * reservations. No root may name a stream of the log.
   */
  public void removeObjects(Runnable onRemoved) {
    runInAllBuckets(
        (bucket, client, onResult) ->
            new SlotStore(client)
                .deleteSlots(
                    bucket.names, List.copyOf(reservedSlotNames), () -> onResult.accept(true)),
        REMOVAL_TIMEOUT_NANOS,
        () -> store.deleteAll(reservationNames, onRemoved));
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
      client.scheduleTask(
          bucket.isDeclared() ? timeoutNanos / DECLARED_TIMEOUT_DIVISOR : timeoutNanos,
          () -> finishBucket.accept(bucket, false));
      step.runStep(
          bucket,
          client.createZonalClient(bucket.set, bucket.index),
          hasSucceeded -> finishBucket.accept(bucket, hasSucceeded));
    }
  }
}
