package io.orgledger.cli;

import io.orgledger.api.KeyPartition;
import io.orgledger.api.StoreReader;
import io.orgledger.backup.Exporter;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.proto.ClusterRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code orgledger export}. */
@Command(
    name = "export",
    description = {
      "Write every organization to a file that import restores. Needs no replica.",
      "An embedding application's outboxes wait meanwhile, unless their receivers are external.",
      "Exits with 1 if an organization was left out."
    },
    footer = {
      "",
      "Example:",
      "  orgledger export --store s3://billing --endpoint http://127.0.0.1:9000 backup.jsonl"
    })
final class ExportCommand implements Callable<Integer> {
  private static final int PAGE_SIZE = 2000;

  @Mixin StoreOptions store;
  @Mixin BackupOptions backup;
  @Mixin PartitionOption partitionOption;

  @Parameters(paramLabel = "FILE", description = "A new file. It is FILE.partial until the end.")
  Path file;

  @Option(names = "--resume", description = "Continue an interrupted export to FILE.")
  boolean resumeRequested;

  // Keeps internal outboxes running, and saves two reads of each key. It is off by default because
  // the export is then no consistent cut. Turn it on if no outbox handler writes to a key
  // (journal/decisions/state/change-history.md).
  @Option(
      names = "--independent-keys",
      description = "Let all outboxes run. A restore may lose or double a transfer between keys.")
  boolean hasIndependentKeys;

  @Option(
      names = "--export-id",
      paramLabel = "NAME",
      description =
          "A name that the partitions of one export share, so that import refuses a file of another.")
  @Nullable String exportId;

  @Override
  public Integer call() throws IOException, InterruptedException {
    KeyPartition partition = partitionOption.getPartition();
    ClusterRecord cluster = Bucket.readRecord(store.getLocation());
    String clusterId = HexFormat.of().toHexDigits(cluster.getClusterId());
    try (StoreReader reader = StoreReader.open(store.getLocation(), backup.getSettings());
        var barrier = new ExportBarrier(store.getLocation(), reader, partition, backup)) {
      return backup.reportTotals(
          new Exporter(reader, backup.concurrency, PAGE_SIZE, backup, file)
              .setPartition(partition, exportId)
              .setLossyRestoreMillis(cluster.getLastLossyImportMillis())
              .setDeliveryObserver(hasIndependentKeys ? null : barrier)
              .exportStore(store.urls + " at " + store.endpoints, clusterId, resumeRequested));
    }
  }
}
