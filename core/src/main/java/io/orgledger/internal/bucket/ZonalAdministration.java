package io.orgledger.internal.bucket;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.proto.ZonalBucket;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.ZonalNames;
import io.orgledger.internal.store.ZonalSets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** An operator's view of the recorded zonal buckets. Every method blocks. */
public final class ZonalAdministration implements AutoCloseable {
  private static final long TIMEOUT_SECONDS = 30;

  private final EventLoop loop;
  private final ObjectStore store;
  private final BlockingShard shard;

  /** A recorded set, with the number of logs whose roots name one of its streams. */
  public record SetStatus(long id, ZonalSet set, int attachedLogCount) {}

  public ZonalAdministration(StoreLocation location) {
    loop = new EventLoop(error -> {});
    try {
      store = Bucket.openReadOnly(loop, location, new Metrics()).getStore();
    } catch (RuntimeException e) {
      loop.close();
      throw e;
    }
    shard = new BlockingShard(store, location.toString());
  }

  public List<SetStatus> listSets() {
    Map<Long, Integer> logCountsBySet = countAttachedLogs();
    List<SetStatus> sets = new ArrayList<>();
    for (String name : shard.listNames(ZonalNames.SET_PREFIX)) {
      for (long id : ZonalNames.parseId(ZonalNames.SET_PREFIX, name).stream().toArray()) {
        Optional<ZonalSet> set =
            runRequest(
                "read " + name,
                (client, done) ->
                    ZonalSets.readSet(
                        client, id, found -> done.accept(Optional.ofNullable(found))));
        sets.add(
            new SetStatus(
                id,
                set.orElseThrow(() -> Futures.newFailure("object " + name + " is damaged")),
                logCountsBySet.getOrDefault(id, 0)));
      }
    }
    return sets;
  }

  /**
   * Declares the bucket with the URL or endpoint {@code address} destroyed, in every set.
   *
   * @param acceptsLoss whether a set with attached logs may be left with fewer than two buckets
   */
  public void declareDestroyed(String address, boolean acceptsLoss) {
    Map<ZonalSet, Integer> indexesBySet = new LinkedHashMap<>();
    for (SetStatus status : listSets()) {
      List<ZonalBucket> buckets = status.set().getBucketsList();
      int[] indexes =
          IntStream.range(0, buckets.size())
              .filter(index -> hasAddress(buckets.get(index), address))
              .toArray();
      if (indexes.length > 1) {
        throw Futures.newFailure(
            "%d zonal buckets have the address %s: give a URL or an endpoint that only one has"
                .formatted(indexes.length, address));
      }
      for (int index : indexes) {
        checkKeepsQuorum(status, index, acceptsLoss);
        indexesBySet.put(status.set(), index);
      }
    }
    if (indexesBySet.isEmpty()) {
      throw Futures.newFailure("no replica has used a zonal bucket with the address " + address);
    }
    indexesBySet.forEach(
        (set, index) ->
            this.<ZonalSet>runRequest(
                "declare " + address + " destroyed",
                (client, done) -> ZonalSets.declareDestroyed(client, set, index, done)));
  }

  private static void checkKeepsQuorum(SetStatus status, int index, boolean acceptsLoss) {
    List<ZonalBucket> buckets = status.set().getBucketsList();
    if (!acceptsLoss
        && status.attachedLogCount() > 0
        && !buckets.get(index).getDestroyed()
        && buckets.stream().anyMatch(ZonalBucket::getDestroyed)) {
      throw Futures.newFailure(
          ("another bucket of the set is destroyed, so %d attached logs may lose saved writes"
                  + " without %s: restore it, or pass --accept-data-loss")
              .formatted(status.attachedLogCount(), ZonalSets.describeBucket(buckets.get(index))));
    }
  }

  private static boolean hasAddress(ZonalBucket bucket, String address) {
    String trimmed = address.strip().replaceFirst("/+$", "");
    return ZonalSets.formatUrl(bucket).equals(trimmed + "/")
        || (!trimmed.isEmpty() && bucket.getEndpoint().equals(trimmed));
  }

  private Map<Long, Integer> countAttachedLogs() {
    Map<Long, Integer> countsBySet = new ConcurrentHashMap<>();
    BlockingShard.runForEach(
        shard.listNames(ObjectNames.MEMBER_PREFIX),
        name ->
            ObjectNames.parseMemberLogId(name)
                .ifPresent(logId -> countsBySet.merge(readSetId(logId), 1, Integer::sum)));
    return countsBySet;
  }

  private long readSetId(long logId) {
    try {
      return shard.getObject(ObjectNames.getRootName(logId)) instanceof Found root
          ? ObjectFormat.decodeRoot(logId, root.body()).getAttachment().getZonalSetId()
          : 0;
    } catch (CorruptObjectException e) {
      throw Futures.newFailure(String.valueOf(e.getMessage()));
    }
  }

  private <T> T runRequest(String action, BiConsumer<StoreClient, Consumer<T>> request) {
    CompletableFuture<T> done = new CompletableFuture<>();
    var client = new StoreClient(store, loop, () -> !done.isDone());
    loop.execute(() -> request.accept(client, done::complete));
    return Futures.awaitResult(done.orTimeout(TIMEOUT_SECONDS, SECONDS), action);
  }

  @Override
  public void close() {
    loop.close();
  }
}
