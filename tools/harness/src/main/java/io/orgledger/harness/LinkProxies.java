package io.orgledger.harness;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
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
public final class LinkProxies implements AutoCloseable {
  /** The destination of a link from a replica to the store. */
  public static final String STORE = "store";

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

  private boolean holdsOnlyMessages;

  /** A proxy of the replica {@code name}: for its own store requests, or for its peers. */
  private record Route(String name, boolean isToStore, TcpProxy proxy) {}

  /** Forwards the connections that peers open to the replica {@code name}. */
  public TcpProxy openPeerProxy(String name, int port, int peerPort) throws IOException {
    return openProxy(name, /* isToStore= */ false, port, peerPort);
  }

  /** Forwards the connections of the replica {@code name} to the store. */
  public TcpProxy openStoreProxy(String name, int port, int storePort) throws IOException {
    return openProxy(name, /* isToStore= */ true, port, storePort);
  }

  /** Forwards a link that is never cut, and adds {@code roundTrip} to each exchange on it. */
  public TcpProxy openDelayProxy(int port, int targetPort, Duration roundTrip) throws IOException {
    return new TcpProxy(
        eventLoops,
        port,
        targetPort,
        /* isToPeer= */ false,
        connection -> {
          connection.setDelay(roundTrip.dividedBy(2));
          connection.setBlocked(false);
        });
  }

  /** Sets the process whose connections to peer proxies come from the replica {@code name}. */
  public void setProcess(String name, ProcessHandle process) {
    pidsByName.put(name, process.pid());
  }

  /**
   * Cuts the links for which {@code predicate} holds, and restores all others. A link is the
   * connections from source to destination, and the source's messages on the reverse ones. All
   * links are cut just before this method returns.
   */
  public void cutLinks(BiPredicate<String, String> predicate) {
    startCut(predicate, /* holdsOnlyMessages= */ false);
  }

  /**
   * Like {@link #cutLinks}, but a peer connection from source to destination still carries the
   * destination's messages, so that a one-way cut does not depend on who opened the connection.
   */
  public void holdMessages(BiPredicate<String, String> predicate) {
    startCut(predicate, /* holdsOnlyMessages= */ true);
  }

  private void startCut(BiPredicate<String, String> predicate, boolean holdsOnlyMessages) {
    Runnable setCut =
        () -> {
          isCut = predicate;
          this.holdsOnlyMessages = holdsOnlyMessages;
        };
    CompletableFuture.runAsync(() -> scanConnections(setCut), scanner).join();
    // Connections that were opened during the scan are not blocked yet.
    requestScan();
  }

  public synchronized void restoreLinks() {
    isCut = null;
    for (Route route : routes) {
      for (TcpProxy.Connection connection : route.proxy().getConnections()) {
        connection.setReplyBlocked(false);
        connection.setRequestBlocked(false);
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
            boolean isLinkCut =
                predicate != null && source != null && predicate.test(source, destination);
            boolean isFiltered = holdsOnlyMessages && !route.isToStore();
            connection.setRequestBlocked(isLinkCut && isFiltered);
            connection.setBlocked(isLinkCut && !isFiltered);
          });
    }
  }
}
