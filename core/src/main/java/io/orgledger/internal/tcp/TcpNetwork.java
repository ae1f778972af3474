package io.orgledger.internal.tcp;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.orgledger.api.TlsSettings;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.engine.ReplicaProtocol;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.loop.WarningLog;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.tcp.Connection.CloseCause;
import io.orgledger.internal.tcp.Handshake.Policy;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetServer;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.SocketAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A replica's peer port. It opens a connection to an address on first use. A configured certificate
 * adds a layer of TLS around the {@link Handshake}, for peers and clients alike.
 *
 * <p>An ownership message instead uses the connection that carried the latest one from its target.
 * An answer then needs no second handshake, and carries the acknowledgements of TCP and {@link
 * FrameSocket}. Pings and acks never do that, since they must prove that the advertised address
 * works.
 *
 * <p>Bulk messages have a second connection to each address. On a slow link they take seconds, and
 * pings that waited behind them would indicate a partition. If that connection fails to open, they
 * share the first one until a later attempt succeeds.
 */
public final class TcpNetwork implements Network, AutoCloseable {
  private static final int ACCEPT_BACKLOG = 4_096;

  private static final int CLOSE_TIMEOUT_SECONDS = 1;
  private static final long TEST_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MIN_BULK_MESSAGE_BYTES = 64 << 10;

  /**
   * A seal waits for a close reply, and the second connection is rarely open by then. Below this
   * size are the batches after which a holder commits its root.
   */
  private static final int MIN_BULK_CLOSE_REPLY_BYTES = 512 << 10;

  /** The heap of a connection with TLS. A heap of 512 MB allows 1,600 concurrent handshakes. */
  private static final int HANDSHAKE_BYTES = 16 << 10;

  private static final int HANDSHAKE_MEMORY_DIVISOR = 8;

  private final EventLoop loop;
  private final PeerKeys peerKeys;
  private final KeyAnnouncements announcements;
  private final Transport transport;
  private final NetServer server;
  private final @Nullable SslContext tlsContext;
  private final ConnectionLimiter handshakeLimiter;
  private final boolean isLoopback;
  private final Map<String, Connection<PeerMessage>> connectionsByAddress = new HashMap<>();
  private final Map<String, Connection<PeerMessage>> bulkConnectionsByAddress = new HashMap<>();
  private final Map<Long, PeerListener> listenersByLogId = new HashMap<>();

  /** The addresses whose last bulk connection failed to open. */
  private final Set<String> bulkFallbackAddresses = new HashSet<>();

  /** The accepted connections, by the address that their peer advertises. */
  private final Map<String, PeerListener> acceptedByAddress = new HashMap<>();

  private final WarningLog warningLog = new WarningLog(TcpNetwork.class);
  private final WarningLog refusalLog = new WarningLog(Handshake.class);
  private final Metrics.Counter sentCounter;
  private final Metrics.Counter sentByteCounter;
  private final Metrics.Counter droppedCounter;
  private final Metrics.Counter failureCounter;
  private volatile @Nullable Listener listener;
  private volatile @Nullable Policy clientPolicy;

  /** Identifies all attempts of one forward, or all answers to them. */
  private record ResendKey(long senderLogId, long targetLogId, long forwardId, boolean isAnswer) {}

  private TcpNetwork(
      EventLoop loop,
      String address,
      PeerKeys peerKeys,
      @Nullable TlsSettings tls,
      Metrics metrics,
      MemoryBudget memory) {
    this.loop = loop;
    this.peerKeys = peerKeys;
    announcements = new KeyAnnouncements(peerKeys);
    peerKeys.setReadListener(announcements::announceReadKey);
    SocketAddress parsed = Transport.parseAddress("listen address", address);
    InetSocketAddress resolved = new InetSocketAddress(parsed.host(), parsed.port());
    if (resolved.isUnresolved()) {
      throw Futures.newFailure("cannot listen on " + address + ": unknown host");
    }
    isLoopback = resolved.getAddress().isLoopbackAddress();
    transport = new Transport(loop, Handshake.createPeerInitiator(peerKeys), tls, memory);
    sentCounter = metrics.getCounter("peer_messages_sent_total");
    sentByteCounter = metrics.getCounter("peer_bytes_sent_total");
    droppedCounter = metrics.getCounter("peer_messages_dropped_total");
    failureCounter = metrics.getCounter("peer_connection_failures_total");
    metrics.setGauge(
        "peer_connections", () -> connectionsByAddress.size() + bulkConnectionsByAddress.size());

    tlsContext = tls == null ? null : createTlsContext(loop, address, tls);
    handshakeLimiter =
        new ConnectionLimiter(
            memory.getAccount("peer_handshakes", MemoryBudget.Priority.LOAD),
            memory.getWorkLimitBytes() / HANDSHAKE_MEMORY_DIVISOR);
    server =
        loop.getNetworkContext()
            .owner()
            .createNetServer(
                new NetServerOptions().setAcceptBacklog(ACCEPT_BACKLOG).setTcpKeepAlive(true))
            .connectHandler(this::acceptSocket);
    Promise<NetServer> listening = Promise.promise();
    loop.getNetworkContext()
        .runOnContext(
            unused ->
                Future.succeededFuture(SocketAddress.inetSocketAddress(resolved))
                    .compose(server::listen)
                    .onComplete(listening));
    Futures.awaitCallback(
        listening.future().toCompletionStage().toCompletableFuture(), "listen on " + address);
  }

  /**
   * Listens on {@code address} (host:port). Blocks, and registers in {@code metrics}, so it must
   * precede the protocol's start and run on another thread.
   */
  public static TcpNetwork bind(
      EventLoop loop,
      String address,
      PeerKeys peerKeys,
      @Nullable TlsSettings tls,
      Metrics metrics,
      MemoryBudget memory) {
    try {
      return new TcpNetwork(loop, address, peerKeys, tls, metrics, memory);
    } catch (RuntimeException e) {
      peerKeys.close();
      throw e;
    }
  }

  public int getPort() {
    return server.actualPort();
  }

  /** Accepts Java clients from now on. Any thread. */
  public void serveClients(ReplicaProtocol engine, ClientAccess access) {
    clientPolicy = new ClientServer(loop, transport, engine, access).createPolicy(isLoopback);
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void send(String address, PeerMessage original) {
    PeerMessage message = announcements.addAnnouncements(address, original);
    Connection<PeerMessage> connection = selectConnection(address, message);
    if (connection.send(message, isBulk(message) ? findResendKey(message) : null)) {
      sentCounter.increment();
      sentByteCounter.add(message.getSerializedSize());
      if (Network.isUrgent(message)) {
        connection.flush();
      }
    } else {
      droppedCounter.increment();
    }
  }

  @Override
  public boolean isConnecting(String address) {
    Connection<PeerMessage> connection = connectionsByAddress.get(address);
    return connection != null && !connection.hasConnected();
  }

  @Override
  public BooleanSupplier openTestConnection(String address) {
    Connection<byte[]> connection = transport.connect(address, new IgnoringListener());
    loop.schedule(TEST_CONNECTION_NANOS, () -> connection.close("the test has ended"));
    return connection::hasConnected;
  }

  @Override
  public boolean isRotatingKeys() {
    return peerKeys.isRotating();
  }

  private static boolean isBulk(PeerMessage message) {
    boolean isCloseReply = message.getOwnership().getStream().hasCloseReply();
    return message.hasOwnership()
        && message.getSerializedSize()
            >= (isCloseReply ? MIN_BULK_CLOSE_REPLY_BYTES : MIN_BULK_MESSAGE_BYTES);
  }

  /** Returns null unless {@code message} has one forward or one answer, and nothing else. */
  private static @Nullable ResendKey findResendKey(PeerMessage message) {
    OwnershipMessage body = message.getOwnership();
    if (body.getForwardsCount() + body.getAnswersCount() != 1
        || body.toBuilder()
                .clearForwards()
                .clearAnswers()
                .clearSenderEngineIndex()
                .clearTargetEngineIndex()
                .build()
                .getSerializedSize()
            > 0) {
      return null;
    }
    boolean isAnswer = body.getAnswersCount() == 1;
    return new ResendKey(
        message.getSender().getLogId() + body.getSenderEngineIndex(),
        message.getTargetLogId() + body.getTargetEngineIndex(),
        isAnswer ? body.getAnswers(0).getForwardId() : body.getForwards(0).getForwardId(),
        isAnswer);
  }

  private Connection<PeerMessage> selectConnection(String address, PeerMessage message) {
    if (isBulk(message)) {
      Connection<PeerMessage> bulkConnection =
          bulkConnectionsByAddress.computeIfAbsent(
              address,
              unused -> {
                PeerListener bulkListener = new PeerListener(address, null);
                bulkListener.carriesBulk = true;
                return bulkListener.connection;
              });
      if (bulkConnection.hasConnected()) {
        bulkFallbackAddresses.remove(address);
      }
      if (!bulkFallbackAddresses.contains(address)) {
        return bulkConnection;
      }
    }
    PeerListener latest =
        message.hasOwnership() && message.getDestinationAddress().isEmpty()
            ? listenersByLogId.get(message.getTargetLogId())
            : null;
    if (latest == null) {
      return connectionsByAddress.computeIfAbsent(
          address, unused -> new PeerListener(address, null).connection);
    }
    if (latest.address == null) {
      latest.address = address;
    }
    return latest.connection;
  }

  /**
   * Delivers queued messages for up to 1 s, stops listening, and deletes the peer key. Not on the
   * event loop.
   */
  @Override
  public void close() {
    transport.flushConnections();
    // Closing the loop does not wait for a close that is in progress, and would stop its threads.
    // The timeout covers a loop that a fatal error has closed meanwhile.
    server
        .close()
        .otherwiseEmpty()
        .toCompletionStage()
        .toCompletableFuture()
        .completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
    peerKeys.close();
  }

  private static SslContext createTlsContext(EventLoop loop, String address, TlsSettings tls) {
    if (tls.certificateChain() == null || tls.privateKey() == null) {
      throw new IllegalArgumentException(
          "a replica's TLS settings need certificateChain and privateKey");
    }
    try {
      return ServerTls.createBuilder(
              loop.getNetworkContext().owner(), tls.certificateChain(), tls.privateKey())
          .build();
    } catch (Exception e) {
      throw Futures.newFailure("cannot listen on " + address + ": " + Futures.describeError(e));
    }
  }

  /** Adds TLS here, because Vert.x would report a connection only after its TLS handshake. */
  private void acceptSocket(NetSocket netSocket) {
    Channel channel = ((NetSocketInternal) netSocket).channelHandlerContext().channel();
    FrameSocket socket = transport.addSocket(netSocket);
    if (tlsContext != null) {
      SslHandler tlsHandler = tlsContext.newHandler(channel.alloc());
      tlsHandler
          .handshakeFuture()
          .addListener(
              handshake -> {
                if (handshake.cause() instanceof SSLException e) {
                  warningLog.logWarning("cannot accept a connection: {}", e.toString());
                }
              });
      channel.pipeline().addFirst(tlsHandler);
    }
    Handshake.acceptHandshake(
        socket,
        peerKeys,
        this::acceptPeer,
        () -> clientPolicy,
        () ->
            refusalLog.logWarning(
                "refused a client at {} with a wrong or missing token",
                socket.getRemoteIpAddress()));
    ConnectionLimiter.Permit permit = handshakeLimiter.addConnection(channel, HANDSHAKE_BYTES);
    permit.countTlsInput();
    socket.setAuthenticationListener(
        () -> {
          permit.markAuthenticated();
          permit.release();
        });
  }

  private void acceptPeer(FrameSocket socket) {
    new PeerListener(null, socket.getRemoteIpAddress())
        .connection.attachSocket(socket, Connection.MAX_FRAME_BYTES);
  }

  private static final class IgnoringListener implements Connection.Listener<byte[]> {
    @Override
    public byte[] decodeFrame(byte[] frame) {
      return frame;
    }

    @Override
    public void onMessage(byte[] message) {}

    @Override
    public void onClosed(CloseCause cause, String reason) {}
  }

  private final class PeerListener implements Connection.Listener<PeerMessage> {
    private final Connection<PeerMessage> connection;

    /** Null for an accepted connection until it carries something that this replica sent. */
    private @Nullable String address;

    /** Null unless the connection was accepted. */
    private final @Nullable InetAddress sourceIpAddress;

    private @Nullable String senderAddress;
    private long senderLogId;
    private volatile boolean carriesBulk;

    /** Connects to {@code address}, or awaits an accepted socket if it is null. */
    PeerListener(@Nullable String address, @Nullable InetAddress sourceIpAddress) {
      this.address = address;
      this.sourceIpAddress = sourceIpAddress;
      PeerListener accepted = acceptedByAddress.get(address);
      connection =
          address == null
              ? transport.createInboundConnection(/* isFromClient= */ false, unused -> this)
              : transport.connect(
                  address, accepted == null ? null : accepted.sourceIpAddress, this);
    }

    @Override
    public PeerMessage decodeFrame(byte[] frame) throws IOException {
      PeerMessage message = PeerMessage.parseFrom(frame);
      announcements.readAnnouncements(message);
      if (message.hasOwnership() && frame.length >= MIN_BULK_MESSAGE_BYTES) {
        carriesBulk = true;
      }
      return message;
    }

    @Override
    public boolean isUrgent(PeerMessage message) {
      return Network.isUrgent(message) && !isBulk(message);
    }

    @Override
    public void onMessage(PeerMessage message) {
      if (senderAddress == null && sourceIpAddress != null && !message.getRelayed()) {
        senderAddress = message.getSender().getAddress();
        acceptedByAddress.put(senderAddress, this);
      }
      if (message.hasOwnership() && !message.getRelayed() && !carriesBulk) {
        listenersByLogId.remove(senderLogId, this);
        senderLogId = message.getSender().getLogId();
        listenersByLogId.put(senderLogId, this);
      }
      Listener currentListener = listener;
      if (currentListener != null) {
        currentListener.onMessage(message);
      }
    }

    @Override
    public void onClosed(CloseCause cause, String reason) {
      listenersByLogId.remove(senderLogId, this);
      acceptedByAddress.remove(senderAddress, this);
      if (address == null) {
        return;
      }
      connectionsByAddress.remove(address, connection);
      boolean isBulkConnection = bulkConnectionsByAddress.remove(address, connection);
      announcements.recordLoss(address);
      failureCounter.increment();
      if (cause == CloseCause.DENIED || cause == CloseCause.UNREACHABLE) {
        warningLog.logWarning("cannot connect to peer {}: {}", address, reason);
      }
      if (!isBulkConnection || cause == CloseCause.LOST) {
        bulkFallbackAddresses.remove(address);
      } else if (!bulkFallbackAddresses.add(address)) {
        // An attempt during the fallback has no queued message to resend.
        return;
      }
      Listener currentListener = listener;
      if (currentListener != null) {
        currentListener.onConnectionFailure(
            address, !isBulkConnection && cause == CloseCause.REFUSED);
      }
    }
  }
}
