package io.orgledger.internal.tcp;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import io.vertx.core.Future;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Map;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Mutual TLS 1.3 between replicas, with self-signed certificates. Each side accepts only the
 * certificate that the other has {@linkplain PeerKeys published}. Network thread only.
 */
final class PeerTls {
  /** BoringSSL where its native library loads, and otherwise the JDK's implementation. */
  static final SslProvider DEFAULT_PROVIDER = SslContext.defaultServerProvider();

  static final int HASH_BYTES = 32;

  /** In the DER encoding. */
  final ByteString certificate;

  private final SslContext acceptorContext;
  private final SslContext initiatorContext;

  /** Has an entry for each handshake in progress. */
  private final Map<SSLEngine, ByteString> pinnedHashes = new HashMap<>();

  /** Generates a key and its certificate. */
  PeerTls(SslProvider provider) {
    try {
      SelfSignedCertificate own = SelfSignedCertificate.generate();
      certificate = ByteString.copyFrom(own.certificate().getEncoded());
      acceptorContext =
          buildContext(
              SslContextBuilder.forServer(own.privateKey(), own.certificate())
                  .clientAuth(ClientAuth.REQUIRE),
              provider);
      initiatorContext =
          buildContext(
              SslContextBuilder.forClient()
                  .keyManager(own.privateKey(), own.certificate())
                  .endpointIdentificationAlgorithm(null),
              provider);
    } catch (GeneralSecurityException | SSLException e) {
      throw new IllegalStateException("peers need TLS 1.3 with ECDSA on the curve P-256", e);
    }
  }

  static ByteString hashCertificate(ByteString encoded) {
    try {
      return ByteString.copyFrom(
          MessageDigest.getInstance("SHA-256").digest(encoded.toByteArray()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("peers need a security provider for SHA-256", e);
    }
  }

  /** Completes once the other side has proven that it has the key of that certificate. */
  Future<Void> startTls(FrameSocket socket, boolean isInitiator, ByteString certificateHash) {
    SslHandler handler =
        (isInitiator ? initiatorContext : acceptorContext).newHandler(ByteBufAllocator.DEFAULT);
    SSLEngine engine = handler.engine();
    pinnedHashes.put(engine, certificateHash);
    handler.handshakeFuture().addListener(unused -> pinnedHashes.remove(engine));
    return socket.startTls(handler);
  }

  private SslContext buildContext(SslContextBuilder builder, SslProvider provider)
      throws SSLException {
    return builder
        .sslProvider(provider)
        .protocols(SslProtocols.TLS_v1_3)
        .trustManager(new PinningTrustManager())
        // The key passes through a key store in memory. PKCS #12 would stretch its empty password.
        .keyStoreType("JKS")
        // No session is resumed, and 0 would select the default size.
        .sessionCacheSize(1)
        .build();
  }

  private final class PinningTrustManager extends X509ExtendedTrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
        throws CertificateException {
      checkServerTrusted(chain, authType, engine);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
        throws CertificateException {
      if (!hashCertificate(ByteString.copyFrom(chain[0].getEncoded()))
          .equals(pinnedHashes.get(engine))) {
        throw new CertificateException("the certificate is not the one that the peer published");
      }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
        throws CertificateException {
      checkServerTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
        throws CertificateException {
      checkServerTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      checkServerTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      throw new CertificateException("certificates are pinned only for an SSLEngine");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
