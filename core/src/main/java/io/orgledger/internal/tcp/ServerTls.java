package io.orgledger.internal.tcp;

import io.netty.handler.ssl.SslContextBuilder;
import io.vertx.core.Vertx;
import io.vertx.core.net.PemKeyCertOptions;
import java.nio.file.Path;

/** Reads the certificate and key of a listening port. */
public final class ServerTls {
  private ServerTls() {}

  public static SslContextBuilder createBuilder(Vertx vertx, Path certificateChain, Path privateKey)
      throws Exception {
    // Netty's own reader accepts only PKCS #8 keys.
    PemKeyCertOptions files =
        new PemKeyCertOptions()
            .setCertPath(certificateChain.toString())
            .setKeyPath(privateKey.toString());
    return SslContextBuilder.forServer(files.getKeyManagerFactory(vertx));
  }
}
