package io.orgledger.internal.stream;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.Accepted;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.orgledger.internal.store.ObjectStore.Rejected;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.ZonalNames;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The markers of one log in one zonal bucket (rule 28). A marker follows its predecessor only if a
 * read after its put finds that predecessor. So a bucket that has the newest marker of a chain has
 * lost nothing between the chain's start and that marker's put. No put is retried, since a delayed
 * attempt could recreate a marker that the bucket has lost.
 */
final class MarkerWriter {
  /** One failure is no reason to move a group to another stream. */
  private static final int MAX_TOLERATED_FAILURE_COUNT = 1;

  private static final ByteString BODY = ByteString.copyFromUtf8("marker");

  private final long logId;
  private final int bucketIndex;
  private final ObjectStore bucket;
  private final StoreClient client;
  private final Runnable onDataLoss;

  /** The markers that may exist, and are to be deleted. */
  private final TreeSet<Long> storedNumbers = new TreeSet<>();

  private @Nullable Chain chain;
  private long lastNumber;
  private boolean putting;
  private int failureCount;
  private String lastFailure = "";

  /** A sequence of markers. A stream counts a bucket under at most one chain. */
  static final class Chain {
    private long markerNumber;
    private boolean broken;

    long getMarkerNumber() {
      return markerNumber;
    }

    boolean isBroken() {
      return broken;
    }
  }

  /** {@code client} sends to {@code bucket}, and ends all requests. */
  MarkerWriter(
      long logId, int bucketIndex, ObjectStore bucket, StoreClient client, Runnable onDataLoss) {
    this.logId = logId;
    this.bucketIndex = bucketIndex;
    this.bucket = bucket;
    this.client = client;
    this.onDataLoss = onDataLoss;
  }

  /** Returns the unbroken chain, or null. */
  @Nullable Chain getChain() {
    return chain;
  }

  /** Returns why the latest markers have failed, or null if the bucket works. */
  @Nullable String getFailure() {
    return failureCount > MAX_TOLERATED_FAILURE_COUNT ? lastFailure : null;
  }

  boolean needsRetry() {
    return chain == null || failureCount > 0;
  }

  void putNextMarker() {
    if (putting) {
      return;
    }
    putting = true;
    long number = ++lastNumber;
    Chain extended = chain;
    storedNumbers.add(number);
    putMarker(
        number,
        result -> {
          if (!(result instanceof Accepted accepted)) {
            finishPut(describeFailure(result, "it rejects the put of a new object"));
          } else if (accepted.isVersioned()) {
            finishPut("it has versioning, so no erasure could delete a segment");
          } else if (extended == null) {
            startChain(number);
          } else {
            extendChain(extended, number);
          }
        });
  }

  /** The second put shows that the bucket enforces the condition on which a fence relies. */
  private void startChain(long number) {
    putMarker(
        number,
        result -> {
          if (result instanceof Rejected) {
            chain = new Chain();
            chain.markerNumber = number;
            finishPut(null);
          } else {
            finishPut(describeFailure(result, "it does not enforce If-None-Match"));
          }
        });
  }

  private void extendChain(Chain extended, long number) {
    client.getWhile(
        () -> false,
        GetRequest.of(getMarkerName(extended.markerNumber)),
        result -> {
          finishPut(result instanceof Failed failure ? failure.reason() : null);
          if (result instanceof Absent) {
            breakChain(extended);
          } else if (result instanceof Found && !extended.broken) {
            extended.markerNumber = number;
          }
        });
  }

  private void putMarker(long number, Consumer<PutResult> callback) {
    bucket.put(
        getMarkerName(number),
        BODY,
        PutCondition.IF_ABSENT,
        result -> {
          if (client.isActive()) {
            callback.accept(result);
          }
        });
  }

  private static String describeFailure(PutResult result, String otherReason) {
    return result instanceof Failed failure ? failure.reason() : otherReason;
  }

  private void finishPut(@Nullable String failure) {
    putting = false;
    failureCount = failure == null ? 0 : failureCount + 1;
    lastFailure = String.valueOf(failure);
  }

  /** Runs {@code onFound} if a read that begins now finds the newest marker of {@code checked}. */
  void checkMarker(Chain checked, BooleanSupplier isNeeded, Runnable onFound) {
    long number = checked.markerNumber;
    client
        .createScopedClient(() -> isNeeded.getAsBoolean() && !checked.broken)
        .get(
            GetRequest.of(getMarkerName(number)),
            result -> {
              if (result instanceof Found) {
                onFound.run();
              } else if (number == checked.markerNumber) {
                breakChain(checked);
              } else {
                checkMarker(checked, isNeeded, onFound);
              }
            });
  }

  private void breakChain(Chain lost) {
    if (!lost.broken) {
      lost.broken = true;
      chain = null;
      onDataLoss.run();
    }
  }

  void retainMarker(long number) {
    storedNumbers.remove(number);
  }

  /** Deletes the markers below both {@code pinnedNumber} and the newest one. */
  void deleteMarkers(long pinnedNumber) {
    if (chain == null || failureCount > 0) {
      return;
    }
    SortedSet<Long> obsolete = storedNumbers.headSet(Math.min(pinnedNumber, chain.markerNumber));
    List<String> names = obsolete.stream().map(this::getMarkerName).toList();
    obsolete.clear();
    if (!names.isEmpty()) {
      client.deleteGarbage(names);
    }
  }

  private String getMarkerName(long number) {
    return ZonalNames.getMarkerName(logId, bucketIndex, number);
  }
}
