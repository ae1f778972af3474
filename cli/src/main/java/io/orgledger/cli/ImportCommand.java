package io.orgledger.cli;

import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreReader;
import io.orgledger.backup.Format1Owner;
import io.orgledger.backup.Importer;
import io.orgledger.backup.Totals;
import io.orgledger.backup.Totals.Count;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code orgledger import}. */
@Command(
    name = "import",
    description = {
      "Create organizations from a migration file or an export. Needs no replica.",
      "Run it again to resume. Exits with 1 if a line or an organization was left out.",
      "A damaged or incomplete export is refused before anything is written."
    },
    footer = {
      "",
      "Example:",
      "  orgledger import --store s3://billing --endpoint http://127.0.0.1:9000 orgs.jsonl"
    })
final class ImportCommand implements Callable<Integer> {
  @Mixin StoreOptions store;
  @Mixin BackupOptions backup;
  @Mixin PartitionOption partitionOption;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "JSON Lines in UTF-8: one file, or the partitions of an export.")
  List<Path> files;

  @Option(
      names = "--dry-run",
      description = "Check every line and print the totals, but write nothing.")
  boolean dryRun;

  @Option(
      names = "--allow-incomplete",
      description =
          "Import the intact organizations of a damaged or incomplete export. Still exits with 1.")
  boolean incompleteAllowed;

  // Off, because such files can lack organizations or mix two backups without any sign. Turn it on
  // after comparing the totals (journal/bugs/fixed/operations/unverifiable-export-imports.md).
  @Option(
      names = "--allow-unverified",
      description =
          "Import an export of 0.1.0, or partitions without an --export-id, which cannot show that they are one whole export.")
  boolean unverifiedAllowed;

  @Option(
      names = "--format1-owner",
      paramLabel = "OWNER",
      description =
          "inferred, or application if release 0.1.0 ran without the ledger: no entry of it is then taken for the ledger's. Default: inferred.")
  Format1Owner format1Owner = Format1Owner.INFERRED;

  @Option(
      names = "--final-export",
      description =
          "No invoice was issued since the export began, in its source or in another restore of it."
              + " Invoice numbers then continue without a gap; otherwise they continue in an unused range.")
  boolean isFinalExport;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    StoreLocation location = store.getLocation();
    for (Path file : files) {
      Flags.checkUsage(
          spec, Files.isRegularFile(file), "FILE must be an existing regular file, got " + file);
    }
    if (dryRun && location.getClusterId() != null) {
      StoreReader.open(location).close();
    }
    Importer importer =
        new Importer(backup.getSettings(), backup, format1Owner)
            .setPartition(partitionOption.getPartition())
            .setUnverifiedAllowed(unverifiedAllowed)
            .setFinalExport(isFinalExport);
    Totals totals =
        dryRun
            ? importer.checkFiles(files)
            : importer.importFiles(files, location, incompleteAllowed);
    if (!dryRun
        && totals.getCount(Count.CREATED_ORGS) + totals.getCount(Count.ALREADY_IMPORTED_ORGS) > 0) {
      spec.commandLine()
          .getErr()
          .println(
              "Restored organizations, and imported jobs and webhooks, are paused until you run 'orgledger resume'.");
    }
    return backup.reportTotals(totals);
  }
}
