package io.orgledger.cli;

import io.orgledger.api.FeedRequest;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StoreReader;
import io.orgledger.backup.ChangeExporter;
import io.orgledger.backup.Exporter;
import io.orgledger.backup.LossEpochs;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.FeatureLevelStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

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

  /** Above an interval of the archive, and the recovery from a crash. */
  private static final Duration ARCHIVE_TIMEOUT = Duration.ofSeconds(15);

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

  @Option(
      names = "--format",
      paramLabel = "snapshot|changes",
      description =
          "changes: the change feed as JSON Lines for a warehouse, and FILE.manifest. It cannot be"
              + " imported, and has at most 16 partitions. Default: snapshot.")
  Format format = Format.SNAPSHOT;

  @Option(
      names = "--since",
      paramLabel = "MANIFEST",
      description = "With --format changes: continue after the export that wrote this manifest.")
  @Nullable Path previousManifest;

  @Spec CommandSpec spec;

  enum Format {
    SNAPSHOT,
    CHANGES
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    KeyPartition partition = partitionOption.getPartition();
    Flags.checkUsage(
        spec,
        format == Format.CHANGES || previousManifest == null,
        "--since needs --format changes");
    ClusterRecord cluster = Bucket.readRecord(store.getLocation());
    String clusterId = HexFormat.of().toHexDigits(cluster.getClusterId());
    if (format == Format.CHANGES) {
      return exportChanges(clusterId, partition);
    }
    if (exportId == null && !partition.equals(KeyPartition.ALL)) {
      backup.onProblem(
          "warning: without --export-id, the import of several partitions needs --allow-unverified");
    }
    try (StoreReader reader = StoreReader.open(store.getLocation(), backup.getSettings());
        var barrier = new ExportBarrier(store.getLocation(), reader, partition, backup)) {
      return backup.reportTotals(
          new Exporter(reader, backup.concurrency, PAGE_SIZE, backup, file)
              .setPartition(partition, exportId)
              .setFeatureLevelReader(
                  () -> FeatureLevelStore.getLevel(Bucket.readRecord(store.getLocation())))
              .setLossEpochs(LossEpochs.ofCluster(cluster))
              .setDeliveryObserver(hasIndependentKeys ? null : barrier)
              .exportStore(store.urls + " at " + store.endpoints, clusterId, resumeRequested));
    }
  }

  private int exportChanges(String clusterId, KeyPartition partition)
      throws IOException, InterruptedException {
    Flags.checkUsage(
        spec,
        !resumeRequested && !hasIndependentKeys && exportId == null,
        "--format changes takes none of --resume, --independent-keys and --export-id");
    Flags.parseValue(spec, () -> new FeedRequest(null, 1, null, partition));
    // The archive's times have microseconds.
    Instant endTime = Instant.now().truncatedTo(ChronoUnit.MICROS);
    ChangeExporter.Summary summary;
    long omittedCount;
    try (HistoryReader history = HistoryReader.open(store.getLocation());
        StoreReader reader = StoreReader.open(store.getLocation(), backup.getSettings())) {
      var exporter =
          new ChangeExporter(
              history, reader, clusterId, partition, ARCHIVE_TIMEOUT, backup::onProblem);
      summary = exporter.exportChanges(file, previousManifest, endTime);
      omittedCount = exporter.getOmittedCount();
    } catch (CompletionException e) {
      if (e.getCause() instanceof RejectedException rejection) {
        throw new IOException("cannot continue the feed: " + rejection.getMessage(), e);
      }
      throw e;
    }
    if (summary.completeTime().isBefore(endTime)) {
      backup.onProblem(
          "warning: the archive is complete only up to %s; the next export has the later changes"
              .formatted(summary.completeTime()));
    }
    TextOutput.printDocument(
        spec.commandLine().getOut(),
        ReplicaApi.MAPPER
            .createObjectNode()
            .put("exported_changes", summary.changeCount())
            .put("complete_until", summary.completeTime().toString())
            .put("manifest", file + ChangeExporter.MANIFEST_SUFFIX),
        backup.jsonRequested);
    return omittedCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
