package io.orgledger.server;

import io.orgledger.api.Replica;
import io.orgledger.server.endpoint.Endpoints;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Serves the operator's tools for an embedded replica: the status page, the probes, the metrics,
 * and what {@code orgledger status}, {@code explain}, {@code orgs} and {@code jobs} read. It is
 * read-only, and does not need the ledger.
 */
public final class AdminServer implements AutoCloseable {
  private final LedgerServer server;

  private AdminServer(LedgerServer server) {
    this.server = server;
  }

  /**
   * Starts listening.
   *
   * @param apiToken the bearer token; required unless {@code address} is loopback
   * @throws IllegalArgumentException if {@code apiToken} is required, and is null or guessable
   * @throws IllegalStateException if the address cannot be bound
   */
  public static AdminServer start(
      Replica replica, InetSocketAddress address, @Nullable String apiToken) {
    return start(replica, new ServerSettings(address, apiToken, null, null, null, 1));
  }

  /** Starts listening with further settings, such as TLS or a file of tokens. */
  public static AdminServer start(Replica replica, ServerSettings settings) {
    return new AdminServer(LedgerServer.start(replica, settings, Endpoints.Kind.ADMIN));
  }

  /** Returns the base URL, with the port that was bound. */
  public String getUrl() {
    return server.getUrl();
  }

  /** Releases the port and the threads. */
  @Override
  public void close() {
    server.close();
  }
}
