package io.orgledger.internal.bucket;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toMap;

import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.proto.Root;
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
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An operator's view of the recorded zonal buckets. Every method blocks. */
public final class ZonalAdministration implements AutoCloseable {
  private static final long TIMEOUT_SECONDS = 30;

  private final EventLoop loop;
  private final Bucket bucket;
  private final ObjectStore store;
  private final BlockingShard shard;

  /** A recorded set, with the roots that name one of its streams. */
  public record SetStatus(long id, ZonalSet set, List<Root> attachedRoots) {
    public int attachedLogCount() {
      return attachedRoots.size();
    }
  }

  private record Declaration(SetStatus status, int index) {
    /** Returns the attached roots whose seals this declaration would first let drop writes. */
    Stream<Root> findEndangeredRoots() {
      List<ZonalBucket> buckets = status.set().getBucketsList();
      boolean isSecond =
          IntStream.range(0, buckets.size())
              .anyMatch(other -> other != index && buckets.get(other).getDestroyed());
      return status.attachedRoots().stream()
          .filter(root -> isSecond && !ZonalSets.isLossAccepted(status.set(), root));
    }
  }

  public ZonalAdministration(StoreLocation location) {
    loop = new EventLoop(error -> {});
    try {
      bucket = Bucket.openReadOnly(loop, location, new Metrics());
    } catch (RuntimeException e) {
      loop.close();
      throw e;
    }
    store = bucket.getStore();
    shard = new BlockingShard(store, location.toString());
  }

  public List<SetStatus> listSets() {
    Collection<Root> roots = readRoots().values();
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
                roots.stream()
                    .filter(root -> root.getAttachment().getZonalSetId() == id)
                    .toList()));
      }
    }
    return sets;
  }

  /**
   * Declares the bucket with the URL or endpoint {@code address} destroyed, in every set.
   *
   * @param acceptsLoss whether a set with attached logs may be left with fewer than two buckets.
   *     That covers only the logs that have stopped, so a running log loses no write later
   */
  public void declareDestroyed(String address, boolean acceptsLoss) {
    List<Declaration> declarations = new ArrayList<>();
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
        declarations.add(new Declaration(status, index));
      }
    }
    if (declarations.isEmpty()) {
      throw Futures.newFailure("no replica has used a zonal bucket with the address " + address);
    }
    Map<Long, Long> lossSequences = acceptsLoss ? announceLoss(declarations) : Map.of();
    for (Declaration declaration : declarations) {
      this.<ZonalSet>runRequest(
          "declare " + address + " destroyed",
          (client, done) ->
              ZonalSets.declareDestroyed(
                  client, declaration.status().set(), declaration.index(), lossSequences, done));
    }
  }

  /** Returns the sequences of the roots whose seals may drop writes, once the epoch is raised. */
  private Map<Long, Long> announceLoss(List<Declaration> declarations) {
    List<Root> roots = declarations.stream().flatMap(Declaration::findEndangeredRoots).toList();
    if (roots.isEmpty()) {
      return Map.of();
    }
    var announcement = new LossAnnouncement(bucket, shard, this::readRoots);
    Map<Long, Root> stoppedRoots = announcement.findStoppedRoots();
    Map<Long, Long> sequencesByLogId =
        roots.stream()
            .filter(root -> root.equals(stoppedRoots.get(root.getLogId())))
            .collect(toMap(Root::getLogId, Root::getSequence));
    if (!sequencesByLogId.isEmpty()) {
      announcement.raiseEpoch();
    }
    return sequencesByLogId;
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

  /** Returns the roots of all members, by log id. */
  private Map<Long, Root> readRoots() {
    Map<Long, Root> rootsByLogId = new ConcurrentHashMap<>();
    BlockingShard.runForEach(
        shard.listNames(ObjectNames.MEMBER_PREFIX),
        name ->
            ObjectNames.parseMemberLogId(name)
                .ifPresent(
                    logId -> findRoot(logId).ifPresent(root -> rootsByLogId.put(logId, root))));
    return rootsByLogId;
  }

  private Optional<Root> findRoot(long logId) {
    try {
      return shard.getObject(ObjectNames.getRootName(logId)) instanceof Found root
          ? Optional.of(ObjectFormat.decodeRoot(logId, root.body()))
          : Optional.empty();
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
