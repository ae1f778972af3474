package io.orgledger.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.tcp.ConnectionLimiter;
import io.orgledger.internal.tcp.ConnectionLimiter.Permit;
import io.vertx.core.Vertx;
import io.vertx.core.impl.buffer.VertxByteBufAllocator;
import io.vertx.core.internal.VertxInternal;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts connections, checks their timeouts, and closes them without failing a request.
 * Thread-safe.
 *
 * <p>A client cannot tell whether a request on a reset connection was applied, and proxies do not
 * resend such a POST. So a connection ends with an answer that says so, and a new one is either
 * refused or served (journal/decisions/ownership/graceful-stop.md).
 */
public final class HttpListener {
  private static final Logger LOG = LoggerFactory.getLogger(HttpListener.class);

  private static final int PLAIN_CONNECTION_BYTES = 3 << 10;
  private static final int TLS_CONNECTION_BYTES = 16 << 10;

  /** Linux would otherwise buffer 4 MB for each client that does not read. */
  private static final long MAX_UNSENT_SOCKET_BYTES = 128 << 10;

  /** Timeouts count these intervals and not a clock, so a pause of the server is not counted. */
  private static final long TIMEOUT_CHECK_MILLIS = 250;

  /** The time for TCP handshakes that have begun to complete and be accepted. */
  private static final long ACCEPT_MILLIS = 100;

  /** The time in which an idle connection can still send its last request. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(1000);

  private static final ChannelOption<Integer> SO_BINDTOIFINDEX =
      new IntegerUnixChannelOption("SO_BINDTOIFINDEX", /* level= */ 1, /* optname= */ 62);

  private final VertxInternal vertx;
  private final RequestDispatcher dispatcher;
  private final BooleanSupplier acceptsRequests;
  private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);

  private final IdentityHashMap<EventExecutor, LoopState> statesByLoop = new IdentityHashMap<>();
  private final ConnectionLimiter limiter;
  private volatile @Nullable Channel serverChannel;
  private volatile boolean draining;

  /** Confined to one event loop. */
  private record LoopState(
      Set<HttpConnection> connections,
      AdmissionQueue queue,
      AnswerPacer pacer,
      AnswerPacer discardPacer,
      HalfClosedConnections halfClosed) {}

  /** While {@code isReady} is false, every answer closes its connection. */
  public HttpListener(
      Vertx vertx, RequestDispatcher dispatcher, BooleanSupplier isReady, Duration idleTimeout) {
    this.vertx = (VertxInternal) vertx;
    this.dispatcher = dispatcher;
    MemoryBudget budget = dispatcher.getMemory().getBudget();
    // Only other connections can cause a refusal, because a probe needs a new connection.
    limiter =
        new ConnectionLimiter(
            budget.getAccount("http_connections", MemoryBudget.Priority.LOAD),
            budget.getWorkLimitBytes() / 2);
    acceptsRequests = () -> !draining && isReady.getAsBoolean();
    for (EventExecutor eventLoop : this.vertx.nettyEventLoopGroup()) {
      Set<HttpConnection> connections = new HashSet<>();
      AdmissionQueue.Timer timer =
          (delayNanos, task) -> {
            Object unusedFuture = eventLoop.schedule(task, delayNanos, NANOSECONDS);
          };
      Executor nextTurn = task -> timer.schedule(0, task);
      statesByLoop.put(
          eventLoop,
          new LoopState(
              connections,
              new AdmissionQueue(timer, System::nanoTime, dispatcher::isOverloaded),
              new AnswerPacer(nextTurn, dispatcher.getMemory()::isContended),
              // A discarded body holds no memory.
              new AnswerPacer(nextTurn, /* isMemoryContended= */ () -> false),
              new HalfClosedConnections()));
      Object unused =
          eventLoop.scheduleWithFixedDelay(
              () -> checkTimeouts(connections, idleTimeout.toMillis()),
              TIMEOUT_CHECK_MILLIS,
              TIMEOUT_CHECK_MILLIS,
              MILLISECONDS);
    }
  }

  /** Listens on {@code address}, and returns the port that was bound. */
  public int bindAddress(InetSocketAddress address, @Nullable SslContext tls) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(vertx.acceptorEventLoopGroup(), vertx.nettyEventLoopGroup())
            .channelFactory(vertx.transport().serverChannelFactory(/* domainSocket= */ false))
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            // Shares one pool of direct memory with the peer and store connections.
            .childOption(ChannelOption.ALLOCATOR, VertxByteBufAllocator.POOLED_ALLOCATOR)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addConnection(channel, tls);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(bound.cause().getMessage(), bound.cause());
    }
    serverChannel = bound.channel();
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  /** Refuses new connections, and blocks until the others are closed or {@code timeout} is over. */
  public void drainConnections(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    if (!draining) {
      draining = true;
      closeServerChannel(Math.min(ACCEPT_MILLIS, timeout.toMillis() / 2));
      waitUntilClosed(Math.min(LINGER_NANOS, (deadlineNanos - System.nanoTime()) / 2));
    }
    if (!channels.isEmpty()) {
      statesByLoop.forEach(
          (eventLoop, state) ->
              eventLoop.execute(
                  () -> List.copyOf(state.connections()).forEach(HttpConnection::closeWhenIdle)));
      waitUntilClosed(deadlineNanos - System.nanoTime());
    }
  }

  private void addConnection(Channel channel, @Nullable SslContext tls) {

    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_SOCKET_BYTES);
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    var decoder = new RequestDecoder();
    channel.pipeline().addLast(decoder, new HttpResponseEncoder());
    Permit permit =
        limiter.addConnection(channel, tls == null ? PLAIN_CONNECTION_BYTES : TLS_CONNECTION_BYTES);
    LoopState state = Objects.requireNonNull(statesByLoop.get(channel.eventLoop()));
    var connection =
        new HttpConnection(
            decoder,
            dispatcher,
            state.queue(),
            state.pacer(),
            state.discardPacer(),
            acceptsRequests,
            permit,
            state.halfClosed());
    channel.pipeline().addLast(connection);
    Set<HttpConnection> connections = state.connections();
    connections.add(connection);
    Object unused = channel.closeFuture().addListener(closed -> connections.remove(connection));
    channels.add(channel);
  }

  private void checkTimeouts(Set<HttpConnection> connections, long idleTimeoutMillis) {
    boolean isMemoryContended = dispatcher.getMemory().isContended();
    for (HttpConnection connection : List.copyOf(connections)) {
      connection.checkTimeouts(TIMEOUT_CHECK_MILLIS, idleTimeoutMillis, isMemoryContended);
    }
  }

  /**
   * Closing a listening socket resets the connections in its accept queue. Bound to an interface
   * that does not exist, a Linux socket refuses new connections but keeps that queue.
   */
  private void closeServerChannel(long delayMillis) {
    Channel channel = serverChannel;
    if (channel == null) {
      return;
    }
    try {
      channel.config().setOption(SO_BINDTOIFINDEX, Integer.MAX_VALUE);
    } catch (ChannelException e) {
      LOG.debug("cannot refuse HTTP connections before closing the port: {}", e.toString());
    }
    channel.eventLoop().schedule(() -> channel.close(), delayMillis, MILLISECONDS);
    channel.closeFuture().awaitUninterruptibly();
  }

  private void waitUntilClosed(long timeoutNanos) {
    channels.newCloseFuture().awaitUninterruptibly(Math.max(0, timeoutNanos / 1_000_000));
  }
}
