package io.orgledger.internal.embedded;

import io.netty.util.NetUtil;
import io.orgledger.api.Application;
import io.orgledger.api.Command;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.TlsSettings;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.BlockingShard;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.bucket.PromotionWatch;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.store.LossEpoch;
import io.orgledger.internal.tcp.ClientAccess;
import io.orgledger.internal.tcp.PeerKeys;
import io.orgledger.internal.tcp.TcpNetwork;
import io.orgledger.internal.tcp.Transport;
import io.vertx.core.net.SocketAddress;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An S3 bucket and a TCP port. */
public final class NetworkedEnvironment implements Environment {
  private static final Logger LOG = LoggerFactory.getLogger(NetworkedEnvironment.class);

  private final StoreLocation location;
  private final String listenAddress;
  private final SocketAddress advertised;
  private final @Nullable TlsSettings tls;
  private final Application application;
  private final boolean missingCommandsAllowed;
  private final ClientAccess clientAccess;
  private final Duration retryTimeout;

  /** Validates the addresses; an advertised port of 0 stands for the port that gets bound. */
  public NetworkedEnvironment(
      StoreLocation location,
      String listenAddress,
      @Nullable String advertisedAddress,
      boolean singleHost,
      @Nullable TlsSettings tls,
      Application application,
      boolean missingCommandsAllowed,
      ClientAccess clientAccess,
      Duration startTimeout) {
    // A shard that keeps failing is named in the error if its retries end before the start does.
    retryTimeout =
        Collections.max(
            List.of(
                BlockingShard.DEFAULT_RETRY_TIMEOUT, startTimeout.dividedBy(10).multipliedBy(9)));
    this.location = location;
    this.listenAddress = listenAddress;
    this.tls = tls;
    this.application = application;
    this.missingCommandsAllowed = missingCommandsAllowed;
    this.clientAccess = clientAccess;
    SocketAddress listening = Transport.parseAddress("listen address", listenAddress);
    advertised =
        advertisedAddress == null
            ? listening
            : Transport.parseAddress("advertised address", advertisedAddress);
    checkReachable(singleHost || location.isLoopback());
    InetAddress listenIpAddress = new InetSocketAddress(listening.host(), 0).getAddress();
    if (listenIpAddress == null || !listenIpAddress.isLoopbackAddress()) {
      clientAccess.checkStrength();
    }
  }

  /** Returns the access rules in which only registered, unrestricted operations are open to all. */
  public static ClientAccess createClientAccess(
      Application application, @Nullable String apiToken, @Nullable String adminToken) {
    Set<String> adminNames = new HashSet<>();
    Map<String, Set<Integer>> versionsByName = new HashMap<>();
    for (Command<?, ?> command : application.getCommands()) {
      Consumer<String> addName =
          command.isAdminOnly()
              ? adminNames::add
              : name ->
                  versionsByName
                      .computeIfAbsent(name, unused -> new HashSet<>())
                      .add(command.getVersion());
      addName.accept(command.getName());
      command.getAliases().forEach(addName);
    }
    return new ClientAccess(
        apiToken,
        adminToken,
        request -> {
          if (request.getKind() != Request.Kind.KIND_WRITE) {
            return ClientAccess.Level.API;
          }
          if (adminNames.contains(request.getOperation())) {
            return ClientAccess.Level.ADMIN;
          }
          // What this replica lacks may be admin-only at the holder, which runs another release.
          Set<Integer> versions = versionsByName.getOrDefault(request.getOperation(), Set.of());
          return versions.contains(request.getOperationVersion())
              ? ClientAccess.Level.API
              : ClientAccess.Level.INTERNAL;
        });
  }

  @Override
  public void setAdminTokenSource(Supplier<Set<String>> source) {
    clientAccess.setAdminTokenSource(source);
  }

  @Override
  public EventLoop createLoop(Consumer<Throwable> onFatalError) {
    return new EventLoop(onFatalError);
  }

  @Override
  public Adapters openAdapters(EventLoop loop, Metrics metrics, MemoryBudget memory) {
    Bucket bucket = Bucket.open(loop, location, metrics, retryTimeout);
    var promotions = new PromotionWatch(loop, location, bucket);
    promotions.checkStandbys();
    ApplicationCheck.registerCommands(bucket, application, missingCommandsAllowed);
    if (!location.getZonalBuckets().isEmpty()) {
      bucket.updateRecord(record -> record.setHasZonalBuckets(true));
    }
    LOG.info("opened cluster {} in {}", bucket.getClusterId(), location);
    PeerKeys peerKeys = PeerKeys.publish(loop, bucket.getStore(), bucket.getRecord(), retryTimeout);
    TcpNetwork network = TcpNetwork.bind(loop, listenAddress, peerKeys, tls, metrics, memory);
    int port = advertised.port() == 0 ? network.getPort() : advertised.port();
    return new Adapters(
        loop,
        bucket.getStore(),
        bucket::openFirstShard,
        (otherLoop, otherMetrics) ->
            new EngineAdapters(otherLoop, bucket.openStore(otherLoop, otherMetrics)),
        bucket.getClusterId(),
        promotions.startPolling(peerKeys::getClusterRecord),
        () ->
            !peerKeys.getClusterRecord().getHasZonalBuckets()
                || peerKeys.getClusterRecordAgeNanos() < LossEpoch.LEASE_NANOS,
        bucket.getRecord().getImportsMarked(),
        network,
        NetUtil.toSocketAddressString(advertised.host(), port),
        engine -> network.serveClients(engine, clientAccess),
        network::close);
  }

  private void checkReachable(boolean loopbackAllowed) {
    InetAddress address;
    try {
      address = InetAddress.getByName(advertised.host());
    } catch (UnknownHostException e) {
      // A service name may get its DNS record only once the replica is ready.
      return;
    }
    if (address.isAnyLocalAddress()) {
      throw new IllegalArgumentException(
          "peers cannot connect to the wildcard address "
              + advertised.host()
              + "; set the advertised address");
    }
    if (address.isLoopbackAddress() && !loopbackAllowed) {
      throw new IllegalArgumentException(
          "refusing to advertise the loopback address "
              + advertised.host()
              + " in "
              + location
              + ", since replicas on other hosts could not reach it; advertise a routable address,"
              + " or enable the single-host setting if all replicas share this host");
    }
  }
}
