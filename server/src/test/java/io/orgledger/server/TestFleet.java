package io.orgledger.server;

import io.orgledger.api.InMemoryCluster;
import io.orgledger.api.Replica;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.entry.Transfers;
import io.orgledger.server.webhook.WebhookSender;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Two in-memory replicas with HTTP servers and a mock provider, shared by one test class. */
final class TestFleet implements BeforeAllCallback, AfterAllCallback {
  static final InetSocketAddress FREE_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final List<LedgerServer> servers = new ArrayList<>();
  private final String adminToken;
  private InMemoryCluster cluster;
  private MockProvider provider;
  private WebhookSender sender;

  TestFleet() {
    this(null);
  }

  TestFleet(String adminToken) {
    this.adminToken = adminToken;
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    provider = new MockProvider();
    // The provider knows only the second secret, as in a rotation.
    sender = new WebhookSender(provider.getUrl(), List.of("A".repeat(32), MockProvider.SECRET));
    cluster = new InMemoryCluster();
    addReplica();
    addReplica();
  }

  @Override
  public void afterAll(ExtensionContext context) {
    servers.forEach(LedgerServer::close);
    cluster.close();
    sender.close();
    provider.close();
  }

  /** Starts a replica whose client has the next index. */
  ApiClient addReplica() {
    Replica replica =
        cluster.addReplica(
            builder ->
                builder
                    .addApplication(Ledger.newApplication(sender))
                    .addApplication(Transfers.newApplication()));
    ServerSettings settings = new ServerSettings(FREE_PORT, null, adminToken, null, null, 2);
    servers.add(LedgerServer.start(replica, settings));
    return getClient(servers.size() - 1);
  }

  ApiClient getClient(int index) {
    return new ApiClient(servers.get(index));
  }

  InMemoryCluster getCluster() {
    return cluster;
  }

  MockProvider getProvider() {
    return provider;
  }
}
