package io.orgledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.Cluster;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreReader;
import io.orgledger.backup.Format1Owner;
import io.orgledger.internal.bucket.MemberAddresses;
import io.orgledger.ledger.usage.Usage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code orgledger migrate}. */
@Command(
    name = "migrate",
    description = {
      "Raise the cluster's feature level now. No earlier release can open the cluster afterwards.",
      "Refuses while a replica of an earlier release runs, or one that holds the level.",
      "Then convert every key, through a running replica if it has data of release 0.1.0, and list the old data that needs your attention.",
      "Run it again to resume. Exits with 1 if a key was left out."
    },
    footer = {"", "Example:", "  orgledger migrate --store s3://billing/prod"})
final class MigrateCommand implements Callable<Integer> {
  @Mixin StoreOptions store;
  @Mixin PeerOptions peers;

  @Option(
      names = "--format1-owner",
      paramLabel = "OWNER",
      description =
          "inferred, or application if release 0.1.0 ran without the ledger: no entry of it is then taken for the ledger's. Default: inferred.")
  Format1Owner format1Owner = Format1Owner.INFERRED;

  @Option(
      names = "--api-token",
      paramLabel = "TOKEN",
      description = "The replicas' API token, if they have one.")
  @Nullable String apiToken;

  @Option(
      names = "--admin-token",
      paramLabel = "TOKEN",
      description = "The replicas' admin token, which --format1-owner application needs.")
  @Nullable String adminToken;

  @Option(
      names = "--tls-ca",
      paramLabel = "PEM",
      description =
          "The authorities of the replicas' certificates. Default: the JVM's trust store.")
  @Nullable Path trustedCertificates;

  @Option(names = "--json", description = "Print JSON.")
  boolean jsonRequested;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    StoreLocation location = store.getLocation();
    if (format1Owner == Format1Owner.APPLICATION
        && MemberAddresses.listAddresses(location)
            .commandNames()
            .contains(Usage.RECORD.getName())) {
      throw new IOException(
          "--format1-owner application would take the ledger's entries, and a replica of "
              + location
              + " has run the ledger");
    }
    Cluster cluster = Cluster.raiseFeatureLevel(location);
    try (StoreReader reader = StoreReader.open(location);
        var migration =
            new KeyMigration(
                reader,
                () ->
                    peers.openClient(
                        location, adminToken != null ? adminToken : apiToken, trustedCertificates),
                format1Owner,
                spec.commandLine().getErr())) {
      migration.migrateKeys();
      JsonNode summary =
          ReplicaApi.MAPPER
              .createObjectNode()
              .put("cluster_id", cluster.id())
              .put("feature_level", Cluster.LATEST_FEATURE_LEVEL)
              .put("orgs", migration.keyCount.get())
              .put("converted_orgs", migration.convertedCount.get())
              .put("warnings", migration.warningCount.get())
              .put("failed_orgs", migration.failureCount.get());
      TextOutput.printDocument(spec.commandLine().getOut(), summary, jsonRequested);
      return migration.failureCount.get() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }
}
