package io.orgledger.internal.tcp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.netty.handler.ssl.SslProvider;
import io.orgledger.internal.bucket.BlockingShard;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.WarningLog;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.PeerKeyRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides who is a peer: a process whose public key and certificate are in the bucket, under the
 * epoch that the {@code cluster} object names. Publishing a key takes write access, and the bucket
 * holds no secret. Confined to the network thread, except where a method says otherwise.
 *
 * <p>When the epoch changes, the process publishes a new key, forgets all verified ones, and closes
 * its peer connections. When the cluster reaches feature level 3, it closes those without TLS.
 */
public final class PeerKeys {
  private static final Logger LOG = LoggerFactory.getLogger(PeerKeys.class);
  public static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(10);
  static final String TLS_REQUIRED =
      "the cluster has feature level 3, which refuses replicas of release 0.2.0 without TLS";

  private static final long MIN_REFRESH_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long DELETE_TIMEOUT_MILLIS = 500;

  /** Peers that have rotated refuse this process until its new key is stored. */
  private static final long PUT_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** Each takes a connection to the first shard, at every replica of a mass start at once. */
  private static final int MAX_RUNNING_LOOKUP_COUNT = 8;

  private static final int MAX_WAITING_LOOKUP_COUNT = 4096;

  private final EventLoop loop;
  private final ObjectStore store;
  private final StoreClient client;
  private final WarningLog warningLog = new WarningLog(PeerKeys.class);
  private final SslProvider tlsProvider;
  private final Set<FrameSocket> sockets = new HashSet<>();
  private final Set<FrameSocket> plaintextSockets = new HashSet<>();

  /** Running and successful lookups by object name, which includes the epoch. */
  private final Map<String, Promise<@Nullable ByteString>> lookups = new HashMap<>();

  private final Queue<WaitingLookup> waitingLookups = new ArrayDeque<>();
  private final PeerKeyListing listing;
  private volatile Consumer<ByteString> onKeyRead = hash -> {};
  private int runningLookupCount;
  private boolean refreshing;
  private boolean refreshRequested;
  private volatile ClusterRecord cluster;

  /** The start of the read of {@link #cluster}, which is set first. */
  private volatile long clusterReadNanos = System.nanoTime();

  private volatile PeerIdentity identity;
  private volatile boolean closed;

  /** The time of the latest sign of a rotation. */
  private volatile long rotationNanos = System.nanoTime() - POLL_INTERVAL_NANOS;

  private record WaitingLookup(String name, Promise<@Nullable ByteString> promise) {}

  private PeerKeys(
      EventLoop loop, ObjectStore store, ClusterRecord cluster, SslProvider tlsProvider) {
    this.loop = loop;
    this.store = store;
    this.cluster = cluster;
    this.tlsProvider = tlsProvider;
    identity = new PeerIdentity(cluster.getPeerKeyEpoch(), tlsProvider, isTlsRequired());
    client = new StoreClient(store, loop, () -> !closed);
    listing = new PeerKeyListing(client, this::runOnNetworkThread, this::addKey);
  }

  /** Creates this process's key and publishes it. Blocks, so not on the event loop. */
  public static PeerKeys publish(
      EventLoop loop, ObjectStore store, ClusterRecord cluster, Duration retryTimeout) {
    return publish(loop, store, cluster, retryTimeout, PeerTls.DEFAULT_PROVIDER);
  }

  static PeerKeys publish(
      EventLoop loop,
      ObjectStore store,
      ClusterRecord cluster,
      Duration retryTimeout,
      SslProvider tlsProvider) {
    PeerKeys keys = new PeerKeys(loop, store, cluster, tlsProvider);
    PeerIdentity identity = keys.identity;
    new BlockingShard(store, "the store", retryTimeout)
        .putObject(identity.getObjectName(), identity.encodeObject(), PutCondition.NONE);
    loop.execute(keys::schedulePoll);
    if (keys.isTlsRequired()) {
      keys.runOnNetworkThread(() -> keys.listing.listKeys(identity.epoch));
    }
    return keys;
  }

  /** Returns the {@code cluster} object as the latest poll read it. */
  public ClusterRecord getClusterRecord() {
    return cluster;
  }

  /** Returns the time since the start of the read of {@link #getClusterRecord}. Any thread. */
  public long getClusterRecordAgeNanos() {
    return System.nanoTime() - clusterReadNanos;
  }

  long getClusterId() {
    return cluster.getClusterId();
  }

  PeerIdentity getIdentity() {
    return identity;
  }

  /**
   * Returns the hash of the certificate that is published with {@code peerKey}, after one GET if it
   * is not yet known. It is empty for release 0.2.0, and null for a key that is not published. The
   * next rotation closes {@code socket}, on which the key was presented.
   */
  Future<@Nullable ByteString> findCertificateHash(ByteString peerKey, FrameSocket socket) {
    if (peerKey.size() != PeerIdentity.PUBLIC_KEY_BYTES && peerKey.size() != PeerTls.HASH_BYTES) {
      return Future.succeededFuture();
    }
    sockets.add(socket);
    socket.getCloseReason().onSuccess(reason -> sockets.remove(socket));
    String name = ObjectNames.getPeerKeyName(identity.epoch, peerKey);
    Promise<@Nullable ByteString> known = lookups.get(name);
    if (known != null) {
      return known.future();
    }
    if (waitingLookups.size() >= MAX_WAITING_LOOKUP_COUNT) {
      return Future.succeededFuture();
    }
    clearCacheIfFull();
    Promise<@Nullable ByteString> lookup = Promise.promise();
    lookups.put(name, lookup);
    waitingLookups.add(new WaitingLookup(name, lookup));
    startLookup();
    return lookup.future();
  }

  /** {@code listener} gets the certificate's hash of each key of the epoch that took a GET. */
  void setReadListener(Consumer<ByteString> listener) {
    onKeyRead = listener;
  }

  /** Accepts a key of the current epoch for which a peer {@linkplain KeyAnnouncements vouches}. */
  void addAnnouncedKey(ByteString certificateHash) {
    clearCacheIfFull();
    addKey(ObjectNames.getPeerKeyName(identity.epoch, certificateHash), certificateHash);
  }

  private void clearCacheIfFull() {
    if (lookups.size() >= PeerIdentity.MAX_CACHED_KEY_COUNT) {
      lookups.clear();
    }
  }

  /** Returns whether {@code socket} may do without TLS. If so, it is closed once it may not. */
  boolean tryAdmitPlaintext(FrameSocket socket) {
    if (isTlsRequired()) {
      return false;
    }
    plaintextSockets.add(socket);
    socket.getCloseReason().onSuccess(reason -> plaintextSockets.remove(socket));
    return true;
  }

  private boolean isTlsRequired() {
    return cluster.getFeatureLevel() >= FeatureLevel.LEVEL_3.getNumber();
  }

  /**
   * Rereads the epoch, and publishes this process's key again if it is missing or damaged. A
   * refused handshake calls this on both sides, so a rotation spreads without waiting for the poll.
   */
  void requestRefresh() {
    refreshRequested = refreshing;
    if (!refreshing) {
      refreshing = true;
      long startNanos = System.nanoTime();
      getObject(ObjectNames.CLUSTER, result -> publishForEpoch(readEpoch(result, startNanos)));
    }
  }

  /** Notes that a peer and this process have not accepted each other's keys. */
  void recordRefusal() {
    rotationNanos = System.nanoTime();
    requestRefresh();
  }

  /** Returns whether this process or a peer may still lack a key of the new epoch. Any thread. */
  boolean isRotating() {
    return System.nanoTime() - rotationNanos < POLL_INTERVAL_NANOS;
  }

  /** Deletes this process's key, and blocks for a short time. Not on the event loop. */
  void close() {
    closed = true;
    if (!loop.isStopped()) {
      CompletableFuture<Boolean> deleted = new CompletableFuture<>();
      store.delete(List.of(identity.getObjectName()), result -> deleted.complete(true));
      deleted.completeOnTimeout(false, DELETE_TIMEOUT_MILLIS, MILLISECONDS).join();
    }
  }

  private void startLookup() {
    while (runningLookupCount < MAX_RUNNING_LOOKUP_COUNT && !waitingLookups.isEmpty()) {
      WaitingLookup lookup = waitingLookups.remove();
      if (!lookup.promise().future().isComplete()) {
        runningLookupCount++;
        getObject(lookup.name(), result -> finishLookup(lookup.name(), lookup.promise(), result));
      }
    }
  }

  private void finishLookup(String name, Promise<@Nullable ByteString> lookup, GetResult result) {
    runningLookupCount--;
    startLookup();
    if (lookup.future().isComplete()) {
      return;
    }
    PeerKeyRecord record = result instanceof Found found ? decodeRecord(name, found) : null;
    if (record == null) {
      lookups.remove(name);
      lookup.complete(null);
      return;
    }
    ByteString certificate = record.getCertificate();
    ByteString hash = certificate.isEmpty() ? certificate : PeerTls.hashCertificate(certificate);
    if (name.equals(ObjectNames.getPeerKeyName(identity.epoch, hash))) {
      listing.recordRead(identity.epoch, System.nanoTime(), lookups.size() - waitingLookups.size());
      onKeyRead.accept(hash);
    }
    lookup.complete(hash);
  }

  private void addKey(String name, ByteString certificateHash) {
    lookups.computeIfAbsent(name, unused -> Promise.promise()).tryComplete(certificateHash);
  }

  /** Returns null for a damaged object, which its owner replaces after the refusal. */
  private @Nullable PeerKeyRecord decodeRecord(String name, Found found) {
    try {
      return ObjectFormat.PEER_KEY.decode(name, found.body(), PeerKeyRecord.parser());
    } catch (CorruptObjectException e) {
      warningLog.logWarning("cannot verify a peer: {}", String.valueOf(e.getMessage()));
      return null;
    }
  }

  private void publishForEpoch(long epoch) {
    if (isTlsRequired()) {
      List.copyOf(plaintextSockets).forEach(socket -> socket.close(TLS_REQUIRED));
    }
    PeerIdentity next =
        epoch == identity.epoch ? identity : new PeerIdentity(epoch, tlsProvider, isTlsRequired());
    getObject(
        next.getObjectName(),
        result -> {
          Found stored = result instanceof Found found ? found : null;
          if (stored != null && stored.body().equals(next.encodeObject())) {
            finishRefresh(next);
          } else {
            client.compareAndSwap(
                next.getObjectName(),
                next.encodeObject(),
                stored == null ? null : stored.etag(),
                PUT_HEDGE_DELAY_NANOS,
                swap -> runOnNetworkThread(() -> finishRefresh(next)));
          }
        });
  }

  private long readEpoch(GetResult clusterObject, long startNanos) {
    try {
      if (!(clusterObject instanceof Found found)) {
        throw new CorruptObjectException(ObjectNames.CLUSTER, "deleted");
      }
      cluster =
          ObjectFormat.CLUSTER.decode(ObjectNames.CLUSTER, found.body(), ClusterRecord.parser());
      clusterReadNanos = startNanos;
      return cluster.getPeerKeyEpoch();
    } catch (CorruptObjectException e) {
      warningLog.logWarning(
          "cannot check for a rotation of the peer keys: {}", String.valueOf(e.getMessage()));
      return identity.epoch;
    }
  }

  private void finishRefresh(PeerIdentity next) {
    if (next.epoch != identity.epoch) {
      LOG.info("the peer keys were rotated: published {}", next.getObjectName());
      identity = next;
      rotationNanos = System.nanoTime();
      lookups.clear();
      List.copyOf(sockets).forEach(socket -> socket.close("the peer keys were rotated"));
    }
    loop.schedule(MIN_REFRESH_INTERVAL_NANOS, () -> runOnNetworkThread(this::allowRefresh));
  }

  private void allowRefresh() {
    refreshing = false;
    if (refreshRequested) {
      requestRefresh();
    }
  }

  private void schedulePoll() {
    loop.schedule(
        cluster.getStandbysCount() > 0 ? Standbys.POLL_INTERVAL_NANOS : POLL_INTERVAL_NANOS,
        () -> {
          runOnNetworkThread(this::requestRefresh);
          schedulePoll();
        });
  }

  private void getObject(String name, Consumer<GetResult> callback) {
    client.get(GetRequest.of(name), result -> runOnNetworkThread(() -> callback.accept(result)));
  }

  private void runOnNetworkThread(Runnable task) {
    loop.getNetworkContext().runOnContext(unused -> task.run());
  }
}
