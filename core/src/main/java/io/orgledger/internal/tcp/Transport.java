package io.orgledger.internal.tcp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.api.TlsSettings;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.loop.EventLoop;
import io.vertx.core.Future;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.net.HostAndPort;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.SocketAddress;
import java.net.InetAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens the connections of one replica or client, and drives all their timeouts with one timer. */
public final class Transport {
  /** Ends an attempt before SYN retransmissions back off, so a healed link is used within 1 s. */
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

  private static final long FLUSH_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_PORT = 65_535;

  /** Lets the queues of a client's connections hold about 100 MB. */
  private static final long CLIENT_MEMORY_BYTES = 256 << 20;

  private final EventLoop loop;
  private final ContextInternal context;
  private final Handshake.Initiator initiator;
  private final @Nullable String serverName;
  private final NetClient netClient;
  private final Connection.Accounts peerAccounts;
  private final Connection.Accounts clientAccounts;

  // Network thread.
  private final Set<FrameSocket> sockets = new HashSet<>();
  private final Set<Connection<?>> connections = new HashSet<>();
  private @Nullable Long clusterId;

  /** Creates the transport of a client, which proves that it has {@code token}. */
  public Transport(EventLoop loop, ByteString token, @Nullable TlsSettings tls) {
    this(loop, Handshake.createClientInitiator(token), tls, new MemoryBudget(CLIENT_MEMORY_BYTES));
  }

  Transport(
      EventLoop loop,
      Handshake.Initiator initiator,
      @Nullable TlsSettings tls,
      MemoryBudget memory) {
    this.loop = loop;
    this.initiator = initiator;
    peerAccounts = Connection.Accounts.create(memory, "peer");
    clientAccounts = Connection.Accounts.create(memory, "client");
    context = loop.getNetworkContext();
    serverName = tls == null ? null : tls.serverName();
    NetClientOptions options =
        new NetClientOptions().setConnectTimeout(CONNECT_TIMEOUT_MILLIS).setTcpKeepAlive(true);
    if (tls != null) {
      // This side keeps the JDK's TLS, since BoringSSL accepts no server key on the curve P-521.
      options.setSsl(true).setHostnameVerificationAlgorithm("HTTPS");
      if (tls.trustedCertificates() != null) {
        options.setTrustOptions(
            new PemTrustOptions().addCertPath(tls.trustedCertificates().toString()));
      }
    }
    netClient = context.owner().createNetClient(options);
    context.runOnContext(unused -> scheduleTick());
  }

  /** Accepts only replicas of {@code expectedId}. Must precede the first connection. */
  public void setClusterId(long expectedId) {
    clusterId = expectedId;
  }

  /** Parses {@code HOST:PORT}, where an IPv6 host is in brackets. */
  public static SocketAddress parseAddress(String parameter, String address) {
    HostAndPort parsed = HostAndPort.parseAuthority(address, -1);
    if (parsed == null
        || parsed.host().isEmpty()
        || parsed.port() < 0
        || parsed.port() > MAX_PORT) {
      throw new IllegalArgumentException(parameter + " must be HOST:PORT, got " + address);
    }
    return SocketAddress.inetSocketAddress(parsed.port(), parsed.host().replaceAll("[\\[\\]]", ""));
  }

  /** Starts to connect. The connection queues messages until it is authenticated. */
  public <T> Connection<T> connect(String address, Connection.Listener<T> listener) {
    return connect(address, null, listener);
  }

  /** Uses {@code knownIpAddress} if the host of {@code address} does not resolve. */
  <T> Connection<T> connect(
      String address, @Nullable InetAddress knownIpAddress, Connection.Listener<T> listener) {
    Connection<T> connection = new Connection<>(loop, peerAccounts, unused -> listener);
    context.runOnContext(
        unused -> {
          addConnection(connection);
          new Dialer(loop, connection, this::openSocket, initiator, this::checkClusterId)
              .connect(address, knownIpAddress);
        });
    return connection;
  }

  /** Sends what all connections have queued, and blocks until it has arrived or 1 s has passed. */
  void flushConnections() {
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    // This task follows every flush that the protocol thread has scheduled.
    loop.execute(
        () ->
            context.runOnContext(
                unused -> {
                  List<Connection<?>> open = List.copyOf(connections);
                  open.forEach(Connection::finishOutput);
                  Future.join(open.stream().map(Connection::getClosedFuture).toList())
                      .onComplete(result -> flushed.complete(null));
                }));
    if (!loop.isStopped()) {
      flushed.completeOnTimeout(null, FLUSH_TIMEOUT_MILLIS, MILLISECONDS).join();
    }
  }

  /** Network thread. */
  FrameSocket addSocket(NetSocket netSocket) {
    FrameSocket socket = new FrameSocket(netSocket);
    sockets.add(socket);
    socket.getCloseReason().onSuccess(reason -> sockets.remove(socket));
    return socket;
  }

  /** Returns a connection for an accepted socket. Network thread. */
  <T> Connection<T> createInboundConnection(
      boolean isFromClient, Function<FrameChannel, Connection.Listener<T>> listenerFactory) {
    Connection<T> connection =
        new Connection<>(loop, isFromClient ? clientAccounts : peerAccounts, listenerFactory);
    addConnection(connection);
    return connection;
  }

  private void addConnection(Connection<?> connection) {
    connections.add(connection);
    connection.getClosedFuture().onSuccess(unused -> connections.remove(connection));
  }

  private Future<FrameSocket> openSocket(SocketAddress address) {
    return netClient.connect(address, serverName).map(this::addSocket);
  }

  /** Clusters may share a token, and one may reuse an address that another has listed. */
  private boolean checkClusterId(long remoteClusterId) {
    if (clusterId == null) {
      clusterId = remoteClusterId;
    }
    return clusterId == remoteClusterId;
  }

  /** Uses a fixed delay, since a fixed rate would run a burst of ticks after a pause. */
  private void scheduleTick() {
    context
        .nettyEventLoop()
        .scheduleWithFixedDelay(
            () -> List.copyOf(sockets).forEach(FrameSocket::runTick),
            FrameSocket.TICK_MILLIS,
            FrameSocket.TICK_MILLIS,
            MILLISECONDS);
  }
}
