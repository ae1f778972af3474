package io.orgledger.cli;

import io.orgledger.api.StoreLocation;
import io.orgledger.api.TlsSettings;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.internal.bucket.MemberAddresses;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of the commands that call the replicas' peer port, for use as a {@code @Mixin}. */
final class PeerOptions {
  @Option(names = "--tls", description = "With --store: use TLS. --tls-ca implies it.")
  boolean tlsRequested;

  @Option(
      names = "--tls-server-name",
      paramLabel = "NAME",
      description = "With --store: the name in the replicas' certificates. Default: their hosts.")
  @Nullable String serverName;

  /** Returns a client whose seeds are the members in {@code location}. */
  OrgledgerClient openClient(
      StoreLocation location, @Nullable String token, @Nullable Path trustedCertificates)
      throws IOException {
    MemberAddresses.Listing members = MemberAddresses.listAddresses(location);
    if (members.addresses().isEmpty()) {
      throw new IOException("no replica runs in " + location + ": start one, which takes the keys");
    }
    OrgledgerClient.Builder client = OrgledgerClient.newBuilder();
    members.addresses().forEach(client::addSeed);
    // A replica of another cluster may have the address of a dead member.
    client.setClusterId(members.clusterId());
    if (token != null) {
      client.setToken(token.strip());
    }
    if (tlsRequested || trustedCertificates != null || serverName != null) {
      client.setTls(new TlsSettings(null, null, trustedCertificates, serverName));
    }
    return client.build();
  }
}
