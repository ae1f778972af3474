package io.orgledger.internal.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.net.PemTrustOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Opens the TCP and TLS connections to one endpoint. Store thread only. */
final class StoreConnector {
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final HttpDecoderConfig DECODER_CONFIG =
      new HttpDecoderConfig().setMaxChunkSize(1 << 16);

  private final ContextInternal context;
  private final StoreEndpoint endpoint;

  /** The host without the brackets of IPv6, and without a trailing dot, which SNI forbids. */
  private final String serverName;

  private final @Nullable Path trustedCertificates;
  private final Bootstrap bootstrap;

  /** Null until the first TLS connection. */
  private @Nullable Future<SslContext> tlsContext;

  /** {@code trustedCertificates} is a PEM file, or null for the JVM's trust store. */
  StoreConnector(
      ContextInternal context, StoreEndpoint endpoint, @Nullable Path trustedCertificates) {
    this.context = context;
    this.endpoint = endpoint;
    serverName = endpoint.host().replaceAll("^\\[|[\\].]$", "");
    this.trustedCertificates = trustedCertificates;
    bootstrap =
        new Bootstrap()
            .group(context.nettyEventLoop())
            .channelFactory(context.owner().transport().channelFactory(/* domainSocket= */ false))
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
  }

  /** Returns a connection that is ready for a request; {@code onIdle} is for its constructor. */
  Future<StoreConnection> openConnection(InetAddress address, Consumer<StoreConnection> onIdle) {
    if (!endpoint.usesTls()) {
      return connect(address, /* tls= */ null, onIdle);
    }
    if (tlsContext == null || tlsContext.failed()) {
      tlsContext = context.executeBlocking(this::createTlsContext, /* ordered= */ false);
    }
    return tlsContext.compose(tls -> connect(address, tls, onIdle));
  }

  private SslContext createTlsContext() throws Exception {
    SslContextBuilder builder =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    // The JDK's TLS needs 3 times the CPU for new connections, and without C2 15 times for data.
    // Netty's default ciphers are fewer than those of either provider.
    if (OpenSsl.isAvailable()) {
      builder.sslProvider(SslProvider.OPENSSL).ciphers(OpenSsl.availableOpenSslCipherSuites());
    } else {
      builder
          .sslProvider(SslProvider.JDK)
          .ciphers(List.of(SSLContext.getDefault().getDefaultSSLParameters().getCipherSuites()));
    }
    if (trustedCertificates != null) {
      builder.trustManager(
          new PemTrustOptions()
              .addCertPath(trustedCertificates.toString())
              .getTrustManagerFactory(context.owner()));
    }
    return builder.build();
  }

  private Future<StoreConnection> connect(
      InetAddress address, @Nullable SslContext tls, Consumer<StoreConnection> onIdle) {
    Promise<StoreConnection> opened = Promise.promise();
    ChannelFuture connected =
        bootstrap
            .clone()
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addHandlers(channel, tls, onIdle);
                  }
                })
            .connect(new InetSocketAddress(address, endpoint.port()));
    var unused = connected.addListener(ignored -> awaitHandshake(connected, opened));
    return opened.future();
  }

  private void addHandlers(
      Channel channel, @Nullable SslContext tls, Consumer<StoreConnection> onIdle) {
    // Otherwise the kernel accepts megabytes at once, and an upload shows no progress after that.
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, HttpExchange.MAX_UNSENT_BYTES);
    if (tls != null) {
      channel
          .pipeline()
          .addLast("tls", tls.newHandler(channel.alloc(), serverName, endpoint.port()));
    }
    channel
        .pipeline()
        .addLast("decoder", new HttpResponseDecoder(DECODER_CONFIG))
        .addLast("interim", new InterimResponseFilter())
        .addLast("connection", new StoreConnection(channel, onIdle));
  }

  private static void awaitHandshake(ChannelFuture connected, Promise<StoreConnection> opened) {
    if (!connected.isSuccess()) {
      opened.fail(connected.cause());
      return;
    }
    StoreConnection connection = connected.channel().pipeline().get(StoreConnection.class);
    SslHandler tlsHandler = connected.channel().pipeline().get(SslHandler.class);
    if (tlsHandler == null) {
      opened.complete(connection);
      return;
    }
    var unused =
        tlsHandler
            .handshakeFuture()
            .addListener(
                handshake -> {
                  if (handshake.isSuccess()) {
                    opened.complete(connection);
                  } else {
                    opened.fail(handshake.cause());
                  }
                });
  }
}
