package io.orgledger.emulator;

import io.netty.util.NetUtil;
import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.server.S3Server;
import io.orgledger.emulator.server.ServerOptions;
import io.orgledger.emulator.storage.Storage;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * An S3 server for one bucket, with path-style addressing.
 *
 * <pre>{@code
 * try (Emulator emulator = Emulator.start(new EmulatorOptions(dataDirectory, "ledger"))) {
 *   URI endpoint = emulator.getEndpoint();
 *   emulator.createAdminClient().addFault(FaultRule.of(Action.THROTTLE).withProbability(0.1));
 * }
 * }</pre>
 */
public final class Emulator implements Closeable {
  private final S3Server server;
  private final @Nullable String secretKey;

  private Emulator(S3Server server, @Nullable String secretKey) {
    this.server = server;
    this.secretKey = secretKey;
  }

  /** Recovers the data directory, and returns once the emulator accepts requests. */
  public static Emulator start(EmulatorOptions options) throws IOException {
    ServerOptions serverOptions = options.toServerOptions();
    Storage storage = Storage.open(options.toStorageOptions());
    return new Emulator(new S3Server(serverOptions, storage), serverOptions.secretKey());
  }

  /** Returns {@code http://HOST:PORT}, with a loopback host if it listens on all interfaces. */
  public URI getEndpoint() {
    InetSocketAddress address = server.getAddress();
    String host =
        address.getAddress().isAnyLocalAddress()
            ? "127.0.0.1"
            : NetUtil.toAddressString(address.getAddress());
    return URI.create("http://" + NetUtil.toSocketAddressString(host, address.getPort()));
  }

  public AdminClient createAdminClient() {
    return new AdminClient(getEndpoint(), secretKey);
  }

  /** Closes all connections and stops all threads. The data directory can then be reopened. */
  @Override
  public void close() throws IOException {
    server.close();
  }
}
