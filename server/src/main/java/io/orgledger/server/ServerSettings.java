package io.orgledger.server;

import io.orgledger.internal.tcp.ClientAccess;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link LedgerServer}.
 *
 * @param address where to listen; port 0 selects a free port
 * @param apiToken the bearer token of the API; required unless {@code address} is loopback
 * @param adminToken the bearer token for erasing an organization; null to disable that
 * @param certificateChain a PEM file that turns on TLS, together with {@code privateKey}
 * @param privateKey the PEM file of the first certificate's key
 * @param threadCount the number of event loops
 * @param idleTimeout how long a connection may be silent while it awaits no answer
 * @param metricsToken a bearer token that can only read {@code /metrics}
 * @param tokensFile further tokens with scopes, read again every second; it can replace {@code
 *     apiToken}
 */
public record ServerSettings(
    InetSocketAddress address,
    @Nullable String apiToken,
    @Nullable String adminToken,
    @Nullable Path certificateChain,
    @Nullable Path privateKey,
    int threadCount,
    Duration idleTimeout,
    @Nullable String metricsToken,
    @Nullable Path tokensFile) {
  /** Above the 60 s of common load balancers, which must close an idle connection first. */
  public static final Duration DEFAULT_IDLE_TIMEOUT = Duration.ofMinutes(3);

  /** Creates settings with {@link #DEFAULT_IDLE_TIMEOUT}. */
  public ServerSettings(
      InetSocketAddress address,
      @Nullable String apiToken,
      @Nullable String adminToken,
      @Nullable Path certificateChain,
      @Nullable Path privateKey,
      int threadCount) {
    this(
        address,
        apiToken,
        adminToken,
        certificateChain,
        privateKey,
        threadCount,
        DEFAULT_IDLE_TIMEOUT);
  }

  /** Creates settings without a metrics token. */
  public ServerSettings(
      InetSocketAddress address,
      @Nullable String apiToken,
      @Nullable String adminToken,
      @Nullable Path certificateChain,
      @Nullable Path privateKey,
      int threadCount,
      Duration idleTimeout) {
    this(
        address,
        apiToken,
        adminToken,
        certificateChain,
        privateKey,
        threadCount,
        idleTimeout,
        null);
  }

  /** Creates settings without a file of tokens. */
  public ServerSettings(
      InetSocketAddress address,
      @Nullable String apiToken,
      @Nullable String adminToken,
      @Nullable Path certificateChain,
      @Nullable Path privateKey,
      int threadCount,
      Duration idleTimeout,
      @Nullable String metricsToken) {
    this(
        address,
        apiToken,
        adminToken,
        certificateChain,
        privateKey,
        threadCount,
        idleTimeout,
        metricsToken,
        null);
  }

  /** Refuses settings that would expose the API without authentication. */
  public ServerSettings {
    // No header can carry the line feed at the end of a token's file.
    apiToken = apiToken == null ? null : apiToken.strip();
    adminToken = adminToken == null ? null : adminToken.strip();
    metricsToken = metricsToken == null ? null : metricsToken.strip();
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("--http host " + address.getHostString() + " is unknown");
    }
    if (apiToken == null && tokensFile == null && !address.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "--http host "
              + address.getHostString()
              + " is not loopback, so --api-token is required, or --tokens-file");
    }
    if ((apiToken != null && apiToken.isBlank()) || (adminToken != null && adminToken.isBlank())) {
      throw new IllegalArgumentException("--api-token and --admin-token must not be blank");
    }
    if (adminToken != null && adminToken.equals(apiToken)) {
      throw new IllegalArgumentException("--admin-token must differ from --api-token");
    }
    if (metricsToken != null
        && (metricsToken.isEmpty()
            || metricsToken.equals(apiToken)
            || metricsToken.equals(adminToken))) {
      throw new IllegalArgumentException(
          "--metrics-token must not be blank or equal another token");
    }
    if (!address.getAddress().isLoopbackAddress()) {
      ClientAccess.checkTokenStrength("--api-token", apiToken);
      ClientAccess.checkTokenStrength("--admin-token", adminToken);
      ClientAccess.checkTokenStrength("--metrics-token", metricsToken);
    }
    if (threadCount < 1) {
      throw new IllegalArgumentException("--http-threads must be positive, got " + threadCount);
    }
    if (idleTimeout.toSeconds() < 1 || idleTimeout.toSeconds() > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          "--http-idle-timeout must be a positive number of seconds, got "
              + idleTimeout.toSeconds());
    }
  }

  /** Omits the tokens. */
  @Override
  public String toString() {
    return "ServerSettings[address=" + address + "]";
  }
}
