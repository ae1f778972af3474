package io.orgledger.cli;

import io.orgledger.internal.base.HttpOrigin;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags of the commands that call a replica's HTTP API, for use as a {@code @Mixin}. */
final class ApiOptions {
  static final String DEFAULT_URL = "http://127.0.0.1:8080";

  @Option(
      names = "--url",
      defaultValue = DEFAULT_URL,
      paramLabel = "URL",
      description = "The HTTP API of any replica. Default: ${DEFAULT-VALUE}.")
  URI url;

  @Option(
      names = "--api-token",
      paramLabel = "TOKEN",
      description = "The replicas' API token, if they have one.")
  @Nullable String apiToken;

  @Option(
      names = "--tls-ca",
      paramLabel = "PEM",
      description = "The authorities of the replica's certificate. Default: the JVM's trust store.")
  @Nullable Path trustedCertificates;

  @Option(names = "--json", description = "Print JSON.")
  boolean jsonRequested;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  ReplicaApi openApi() throws IOException, GeneralSecurityException {
    Flags.checkUsage(
        spec,
        HttpOrigin.isHttpUrl(url.toString()),
        "--url must be http://HOST:PORT or https://HOST:PORT, got " + url);
    // The HTTP client's own error for such a header would print the token.
    Flags.checkUsage(
        spec,
        apiToken == null || apiToken.strip().chars().allMatch(unit -> unit >= ' ' && unit <= '~'),
        "--api-token must be printable ASCII");
    HttpClient.Builder http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(5));
    if (trustedCertificates != null) {
      http.sslContext(createTlsContext(trustedCertificates));
    }
    return new ReplicaApi(
        http.build(),
        resolveUrl().replaceAll("/+$", ""),
        apiToken == null ? null : apiToken.strip());
  }

  /** The JDK's client refuses a host name with an underscore, so it gets that name's address. */
  private String resolveUrl() throws IOException {
    if (url.getHost() != null) {
      return url.toString();
    }
    HttpOrigin parsed = HttpOrigin.parseUrl(url.toString());
    String address = InetAddress.getByName(parsed.host()).getHostAddress();
    return new URL(url.getScheme(), address, parsed.port(), url.getRawPath()).toString();
  }

  private static SSLContext createTlsContext(Path pemFile)
      throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream input = Files.newInputStream(pemFile)) {
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
      }
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, factory.getTrustManagers(), null);
    return context;
  }
}
