package io.orgledger.internal.store;

import static java.util.stream.Collectors.joining;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.ZonalBucket;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The records of the zonal buckets that replicas have used. They let every process find the slots
 * of a stream, whichever buckets it was given itself.
 */
public final class ZonalSets {
  public static final int BUCKET_COUNT = 3;
  public static final int QUORUM_SIZE = 2;

  private ZonalSets() {}

  /** Returns a nonzero id. It omits the endpoints, since processes may use different ones. */
  public static long computeId(ZonalSet set) {
    return 1
        | Text.computeHash(
            set.getBucketsList().stream().map(ZonalSets::formatUrl).collect(joining("\n")));
  }

  public static String formatUrl(ZonalBucket bucket) {
    return "s3://" + bucket.getName() + "/" + bucket.getPrefix();
  }

  public static String describeBucket(ZonalBucket bucket) {
    return formatUrl(bucket)
        + (bucket.getEndpoint().isEmpty() ? "" : " at " + bucket.getEndpoint());
  }

  /** Reads the record of {@code setId}, which is null if it is absent or damaged. */
  public static void readSet(StoreClient store, long setId, Consumer<@Nullable ZonalSet> callback) {
    store.get(
        GetRequest.of(ZonalNames.getSetName(setId)),
        result -> callback.accept(decodeSet(setId, result instanceof Found found ? found : null)));
  }

  /**
   * Reports the record of {@code set}, and first stores it if it is absent. A new record takes over
   * the declarations of other sets. That is safe only then, while the set has no segment.
   */
  public static void registerSet(StoreClient store, ZonalSet set, Consumer<ZonalSet> callback) {
    readSet(
        store,
        computeId(set),
        stored -> {
          if (stored != null) {
            callback.accept(stored);
            return;
          }
          store.listAll(
              ZonalNames.SET_PREFIX,
              names ->
                  copyDeclarations(
                      store,
                      names.stream()
                          .flatMapToLong(
                              name -> ZonalNames.parseId(ZonalNames.SET_PREFIX, name).stream())
                          .iterator(),
                      set.toBuilder(),
                      declared -> updateSet(store, declared, UnaryOperator.identity(), callback)));
        });
  }

  private static void copyDeclarations(
      StoreClient store,
      PrimitiveIterator.OfLong setIds,
      ZonalSet.Builder set,
      Consumer<ZonalSet> callback) {
    if (!setIds.hasNext()) {
      callback.accept(set.build());
      return;
    }
    readSet(
        store,
        setIds.nextLong(),
        other -> {
          for (ZonalBucket.Builder bucket : set.getBucketsBuilderList()) {
            if (other != null
                && other.getBucketsList().contains(bucket.clone().setDestroyed(true).build())) {
              bucket.setDestroyed(true);
            }
          }
          copyDeclarations(store, setIds, set, callback);
        });
  }

  /** Records the endpoint of the bucket {@code index} of {@code set}, which must have worked. */
  public static void replaceEndpoint(
      StoreClient store, ZonalSet set, int index, Consumer<ZonalSet> callback) {
    updateSet(
        store,
        set,
        stored -> {
          ZonalSet.Builder replaced = stored.toBuilder();
          replaced.getBucketsBuilder(index).setEndpoint(set.getBuckets(index).getEndpoint());
          return replaced.build();
        },
        callback);
  }

  /**
   * Records that the contents of the bucket {@code index} are gone for good (rule 32).
   *
   * @param lossSequences by log id, the sequence of the root whose later writes may be dropped
   */
  public static void declareDestroyed(
      StoreClient store,
      ZonalSet set,
      int index,
      Map<Long, Long> lossSequences,
      Consumer<ZonalSet> callback) {
    updateSet(
        store,
        set,
        stored -> {
          ZonalSet.Builder declared = stored.toBuilder();
          declared.getBucketsBuilder(index).setDestroyed(true);
          lossSequences.forEach(
              (logId, sequence) ->
                  declared.putAcceptedLossSequences(
                      logId,
                      Math.max(sequence, stored.getAcceptedLossSequencesOrDefault(logId, 0))));
          return declared.build();
        },
        callback);
  }

  /** Returns whether an operator has accepted the loss of the writes that follow {@code root}. */
  public static boolean isLossAccepted(ZonalSet set, Root root) {
    return set.getAcceptedLossSequencesOrDefault(root.getLogId(), 0) >= root.getSequence();
  }

  /** Applies {@code change} to the record of {@code set}, or to {@code set} if there is none. */
  private static void updateSet(
      StoreClient store,
      ZonalSet set,
      UnaryOperator<ZonalSet> change,
      Consumer<ZonalSet> callback) {
    long setId = computeId(set);
    String name = ZonalNames.getSetName(setId);
    store.get(
        GetRequest.of(name),
        result -> {
          Found found = result instanceof Found object ? object : null;
          ZonalSet stored = decodeSet(setId, found);
          ZonalSet changed = change.apply(stored == null ? set : stored);
          if (changed.equals(stored)) {
            callback.accept(changed);
            return;
          }
          store.compareAndSwap(
              name,
              ObjectFormat.ZONAL_SET.encode(changed),
              found == null ? null : found.etag(),
              /* hedgeDelayNanos= */ 0,
              swap -> updateSet(store, set, change, callback));
        });
  }

  private static @Nullable ZonalSet decodeSet(long setId, @Nullable Found found) {
    try {
      ZonalSet set =
          found == null
              ? null
              : ObjectFormat.ZONAL_SET.decode(
                  ZonalNames.getSetName(setId), found.body(), ZonalSet.parser());
      return set != null && computeId(set) == setId ? set : null;
    } catch (CorruptObjectException e) {
      return null;
    }
  }
}
