package io.orgledger.internal.http;

import io.netty.handler.codec.http.HttpMethod;
import io.orgledger.internal.base.HttpOrigin;
import java.net.URI;

/**
 * The URL of a bucket or container.
 *
 * @param host a name or an address, with the brackets of IPv6
 * @param path percent-encoded, and at least a slash
 */
public record StoreEndpoint(boolean usesTls, String host, int port, String path) {
  private static final int HTTP_PORT = 80;
  private static final int HTTPS_PORT = 443;

  /** Returns the endpoint at {@code hostPrefix} plus the host of {@code server}. */
  public static StoreEndpoint of(URI server, String hostPrefix, String path) {
    HttpOrigin origin = HttpOrigin.parseUrl(server.toString());
    boolean usesTls = server.getScheme().equals("https");
    int port = origin.port() < 0 ? getDefaultPort(usesTls) : origin.port();
    return new StoreEndpoint(usesTls, hostPrefix + origin.host(), port, path);
  }

  private static int getDefaultPort(boolean usesTls) {
    return usesTls ? HTTPS_PORT : HTTP_PORT;
  }

  /** Returns a request for the bucket or container itself. */
  public OutgoingRequest createRequest(HttpMethod method) {
    return new OutgoingRequest(this, method, path);
  }

  public URI getUri() {
    return URI.create((usesTls ? "https://" : "http://") + getAuthority() + path);
  }

  /** Returns the value of the Host header. */
  String getAuthority() {
    return port == getDefaultPort(usesTls) ? host : host + ":" + port;
  }
}
