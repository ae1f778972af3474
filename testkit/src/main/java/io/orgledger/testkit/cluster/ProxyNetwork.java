package io.orgledger.testkit.cluster;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Routes each replica's store and peer connections through proxies, so that any directed link can
 * be cut without privileges. Clients' connections are never cut. Thread safe.
 */
public final class ProxyNetwork implements LocalCluster.Routing, AutoCloseable {
  /** The destination of a link from a replica to the store. */
  static final String STORE = "store";

  private static final int THREAD_COUNT = 4;

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          THREAD_COUNT,
          new DefaultThreadFactory("proxy", /* daemon= */ true),
          NioIoHandler.newFactory());

  /** Reads {@code /proc}, which can take most of a second, off the event loops. */
  private final ExecutorService scanner =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("partition", /* daemon= */ true));

  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private final Map<String, Long> pidsByName = new ConcurrentHashMap<>();
  private final AtomicBoolean isScanQueued = new AtomicBoolean();

  /** A socket that its replica has closed is no longer in {@code /proc}, but must stay blocked. */
  private final Map<TcpProxy.Connection, String> sourcesByConnection = new HashMap<>();

  /** Null if no link is cut. */
  private volatile @Nullable BiPredicate<String, String> isCut;

  /** A name keeps its advertised port across restarts, as it does on a fixed host. */
  private final Map<String, Integer> advertisedPortsByName = new ConcurrentHashMap<>();

  private final Map<String, List<TcpProxy>> proxiesByName = new ConcurrentHashMap<>();

  /** A proxy of the replica {@code name}: for its own store requests, or for its peers. */
  private record Route(String name, boolean isToStore, TcpProxy proxy) {}

  @Override
  public List<String> createFlags(String name, int peerPort, StoreAddress store)
      throws IOException {
    proxiesByName.getOrDefault(name, List.of()).forEach(TcpProxy::close);
    List<TcpProxy> proxies = new ArrayList<>();
    advertisedPortsByName.putIfAbsent(name, FreePorts.findPort());
    int advertisedPort = requireNonNull(advertisedPortsByName.get(name));
    proxies.add(openProxy(name, /* isToStore= */ false, advertisedPort, peerPort));
    List<String> flags = new ArrayList<>(store.toFlags());
    for (URI endpoint : store.getEndpoints()) {
      int port = FreePorts.findPort();
      proxies.add(openProxy(name, /* isToStore= */ true, port, endpoint.getPort()));
      Collections.replaceAll(flags, endpoint.toString(), "http://127.0.0.1:" + port);
    }
    proxiesByName.put(name, proxies);
    flags.addAll(List.of("--advertise", "127.0.0.1:" + advertisedPort));
    return flags;
  }

  @Override
  public void onProcessStarted(ServerProcess process) {
    String name = process.getName();
    List<TcpProxy> proxies = requireNonNull(proxiesByName.get(name));
    pidsByName.put(name, process.getPid());
    // Peers must get "connection refused" from a dead replica, as they do without the proxy.
    process.runAfterExit(() -> proxies.forEach(TcpProxy::close));
  }

  /**
   * Cuts the links for which {@code predicate} holds, and restores all others. A link is the
   * connections from source to destination, and the source's messages on the reverse ones. All
   * links are cut just before this method returns.
   */
  public void cutLinks(BiPredicate<String, String> predicate) {
    CompletableFuture.runAsync(() -> scanConnections(() -> isCut = predicate), scanner).join();
    // Connections that were opened during the scan are not blocked yet.
    requestScan();
  }

  public synchronized void restoreLinks() {
    isCut = null;
    for (Route route : routes) {
      for (TcpProxy.Connection connection : route.proxy().getConnections()) {
        connection.setReplyBlocked(false);
        connection.setBlocked(false);
      }
    }
  }

  @Override
  public void close() {
    scanner.shutdownNow();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private TcpProxy openProxy(String name, boolean isToStore, int port, int targetPort)
      throws IOException {
    var proxy =
        new TcpProxy(
            eventLoops,
            port,
            targetPort,
            !isToStore,
            connection -> admitConnection(name, isToStore, connection));
    routes.add(new Route(name, isToStore, proxy));
    return proxy;
  }

  private synchronized void admitConnection(
      String name, boolean isToStore, TcpProxy.Connection connection) {
    BiPredicate<String, String> predicate = isCut;
    if (predicate == null || isToStore) {
      connection.setBlocked(predicate != null && predicate.test(name, STORE));
    } else {
      requestScan();
    }
  }

  private void requestScan() {
    if (!isScanQueued.getAndSet(true)) {
      scanner.execute(
          () -> {
            isScanQueued.set(false);
            scanConnections(() -> {});
          });
    }
  }

  /** Finds the replica that opened each connection, runs {@code onScanned}, and applies the cut. */
  private void scanConnections(Runnable onScanned) {
    Map<TcpProxy.Connection, Route> routesByConnection = new HashMap<>();
    for (Route route : routes) {
      route.proxy().getConnections().forEach(item -> routesByConnection.put(item, route));
    }
    SocketOwners owners;
    try {
      owners = new SocketOwners(pidsByName);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    synchronized (this) {
      onScanned.run();
      sourcesByConnection.keySet().retainAll(routesByConnection.keySet());
      BiPredicate<String, String> predicate = isCut;
      routesByConnection.forEach(
          (connection, route) -> {
            String source =
                route.isToStore()
                    ? route.name()
                    : sourcesByConnection.computeIfAbsent(
                        connection,
                        unused -> owners.findOwner(connection.sourcePort, connection.proxyPort));
            String destination = route.isToStore() ? STORE : route.name();
            connection.setReplyBlocked(
                predicate != null
                    && source != null
                    && !route.isToStore()
                    && predicate.test(destination, source));
            connection.setBlocked(
                predicate != null && source != null && predicate.test(source, destination));
          });
    }
  }
}
