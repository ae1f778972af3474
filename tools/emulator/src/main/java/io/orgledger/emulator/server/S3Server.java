package io.orgledger.emulator.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.orgledger.emulator.storage.Storage;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Listens on a socket and serves one {@link Storage}, which it owns. */
public final class S3Server implements Closeable {
  private static final int WORKER_THREAD_COUNT = 4;

  private final Storage storage;

  /** A busy loop accepts few connections in each turn, so their first requests would time out. */
  private final EventLoopGroup acceptor;

  private final EventLoopGroup eventLoops;
  private final ChannelGroup channels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
  private final ExecutorService workerExecutor =
      Executors.newFixedThreadPool(
          WORKER_THREAD_COUNT, new DefaultThreadFactory("emulator-worker", true));
  private final InetSocketAddress address;

  public S3Server(ServerOptions options, Storage storage) throws IOException {
    this.storage = storage;
    acceptor = createEventLoops(1, "emulator-accept");
    eventLoops = createEventLoops(options.threadCount(), "emulator-http");
    ChannelFuture bound = createBootstrap(options).bind(options.address()).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on " + options.address() + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    channels.add(bound.channel());
    address = (InetSocketAddress) bound.channel().localAddress();
  }

  private static EventLoopGroup createEventLoops(int threadCount, String name) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  private ServerBootstrap createBootstrap(ServerOptions options) {
    RuntimeSettings settings = new RuntimeSettings(options.latencyModel(), options.limits());
    FaultInjector faults = new FaultInjector();
    RequestCounters counters = new RequestCounters(options.statsPrefix());
    SessionIssuer sessions =
        new SessionIssuer(options.bucket(), options.secretKey(), options.sessionLifetime());
    RequestRouter router =
        new RequestRouter(
            options.bucket(),
            options.zone(),
            sessions,
            new ReadOperations(storage, settings, workerExecutor),
            new WriteOperations(storage, settings, workerExecutor),
            settings,
            faults,
            counters,
            new AdminApi(storage, settings, faults, counters));
    return new ServerBootstrap()
        .group(acceptor, eventLoops)
        .channel(
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true)
        .handler(new AcceptLimiter())
        .childOption(
            ChannelOption.RECVBUF_ALLOCATOR,
            new AdaptiveRecvByteBufAllocator(2 << 10, 32 << 10, 256 << 10))
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channels.add(channel);
                if (options.tls() != null) {
                  channel.pipeline().addLast(new OptionalSslHandler(options.tls()));
                }
                new ConnectionHandler(
                        channel,
                        router,
                        counters,
                        settings,
                        new Authenticator(options.secretKey(), sessions))
                    .installPipeline();
              }
            });
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  @Override
  public void close() throws IOException {
    channels.close().awaitUninterruptibly();
    try {
      // The event loops outlive the storage, because its last commits complete on them.
      storage.close();
    } finally {
      acceptor.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
      eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
      workerExecutor.shutdown();
    }
  }
}
