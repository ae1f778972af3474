package io.orgledger.backup;

import io.orgledger.api.KeyPartition;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreWriter;
import io.orgledger.backup.Totals.Count;
import io.orgledger.internal.bucket.StandbyImportWait;
import io.orgledger.internal.direct.DirectStoreWriter;
import io.orgledger.internal.direct.RestoreSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Imports a file, or the files of a partitioned export. It keeps no checkpoint: the store records
 * what was imported, so running it again resumes it.
 */
public final class Importer {
  private final StoreAccessSettings settings;
  private final BackupListener listener;
  private final Format1Owner format1Owner;
  private KeyPartition partition = KeyPartition.ALL;
  private boolean isFinalExport;
  private boolean unverifiedAllowed;

  public Importer(StoreAccessSettings settings, BackupListener listener) {
    this(settings, listener, Format1Owner.INFERRED);
  }

  public Importer(
      StoreAccessSettings settings, BackupListener listener, Format1Owner format1Owner) {
    this.format1Owner = format1Owner;
    this.settings = settings;
    this.listener = listener;
  }

  /**
   * States that the source has issued no invoice since the export began, and neither has another
   * restore of it. Invoice numbers then continue without a gap.
   */
  public Importer setFinalExport(boolean isFinalExport) {
    this.isFinalExport = isFinalExport;
    return this;
  }

  /** Accepts files that cannot show that they are one whole export. */
  public Importer setUnverifiedAllowed(boolean unverifiedAllowed) {
    this.unverifiedAllowed = unverifiedAllowed;
    return this;
  }

  /** Imports only {@code partition}, and requires only the export's files that overlap it. */
  public Importer setPartition(KeyPartition partition) {
    this.partition = partition;
    return this;
  }

  /** Validates and sums the organizations of {@code paths}, without a store. */
  public Totals checkFiles(List<Path> paths) throws IOException {
    List<ImportFile> files = openFiles(paths);
    Totals totals = checkOrgs(files);
    String problem = findUnverifiedProblem(files);
    if (problem != null) {
      listener.onProblem(problem);
      totals.addCount(Count.BAD_LINES, 1);
    }
    return totals;
  }

  /**
   * Returns the totals of the organizations that this or an earlier run has imported.
   *
   * @param incompleteAllowed whether to import the intact organizations of a damaged export
   * @throws IOException if the files are such an export otherwise; the store is then untouched
   * @throws OrgledgerException if the store stops answering
   */
  public Totals importFiles(List<Path> paths, StoreLocation location, boolean incompleteAllowed)
      throws IOException {
    List<ImportFile> files = openFiles(paths);
    ImportFile first = files.get(0);
    if (!first.hasValidLine()) {
      return checkOrgs(files);
    }
    if (first.isExport() && !incompleteAllowed && !isIntact(files)) {
      throw new IOException(
          (files.size() == 1 ? first.getPath() + " is" : "the files are")
              + " a damaged or incomplete export, so nothing was imported;"
              + " --allow-incomplete imports its intact organizations");
    }
    String problem = incompleteAllowed ? null : findUnverifiedProblem(files);
    if (problem != null) {
      throw new IOException("nothing was imported: " + problem);
    }
    Totals totals;
    try (StoreWriter writer = openWriter(files, location)) {
      totals = importOrgs(files, writer, /* dryRun= */ false);
    }
    StandbyImportWait.waitForCopies(location, listener::onProblem);
    return totals;
  }

  private StoreWriter openWriter(List<ImportFile> files, StoreLocation location) {
    if (!files.get(0).isExport()) {
      return StoreWriter.open(location, settings);
    }
    long sourceMillis =
        files.stream().mapToLong(ImportFile::getLossyRestoreMillis).max().orElseThrow();
    var source =
        new RestoreSource(
            isFinalExport ? sourceMillis : Math.max(System.currentTimeMillis(), sourceMillis + 1),
            files.stream().mapToLong(ImportFile::getChecksumSum).sum(),
            files.stream().anyMatch(ImportFile::omitsOrgs),
            isFinalExport ? OptionalLong.empty() : OptionalLong.of(sourceMillis));
    return DirectStoreWriter.openForRestore(location, settings, source);
  }

  private List<ImportFile> openFiles(List<Path> paths) throws IOException {
    List<ImportFile> files = new ArrayList<>();
    for (Path path : paths) {
      ImportFile file = new ImportFile(path, format1Owner, partition);
      // Only the manifests of partitions show that no organization is split between two files.
      if (paths.size() > 1 && (!file.isExport() || file.hasWholeExport())) {
        throw new IOException(path + " is not a partition of an export, so import it by itself");
      }
      if (file.hasFormat1Lines()) {
        listener.onProblem(
            "warning: an export of format 1 has no checksums and no manifest, so missing lines and"
                + " some damage cannot be detected; compare the totals with those of the export");
      }
      files.add(file);
    }
    return files;
  }

  private @Nullable String findUnverifiedProblem(List<ImportFile> files) {
    if (unverifiedAllowed) {
      return null;
    }
    if (files.get(0).hasFormat1Lines()) {
      return "an export of format 1 may be truncated; if the totals of --dry-run equal those of the export, add --allow-unverified";
    }
    return ExportPartition.lacksExportId(
            files.stream().flatMap(file -> file.getExportPartitions().stream()).toList())
        ? "the partitions have no --export-id, so they may be from different exports; if they are from one, add --allow-unverified"
        : null;
  }

  private boolean isIntact(List<ImportFile> files) throws IOException {
    if (files.get(0).hasFormat1Lines()) {
      return checkOrgs(files).isComplete();
    }
    // The checksums prove the content, so no state needs to be built.
    AtomicBoolean intact = new AtomicBoolean(reportPartitionProblems(files) == 0);
    for (ImportFile file : files) {
      BackupListener fileListener = createListener(files, file, /* earlierOrgCount= */ 0);
      file.readOrgs(
          problem -> {
            intact.set(false);
            fileListener.onProblem(problem);
          },
          parts -> {});
    }
    return intact.get();
  }

  /** Returns the number of problems. */
  private int reportPartitionProblems(List<ImportFile> files) {
    List<String> problems =
        ExportPartition.listProblems(
            files.stream().flatMap(file -> file.getExportPartitions().stream()).toList(),
            partition);
    problems.forEach(listener::onProblem);
    return problems.size();
  }

  private Totals checkOrgs(List<ImportFile> files) throws IOException {
    try (StoreWriter writer = StoreWriter.openDryRun(settings)) {
      Totals totals = importOrgs(files, writer, /* dryRun= */ true);
      if (!files.get(0).hasValidLine() && totals.isComplete()) {
        throw new IOException(files.get(0).getPath() + " has no organization");
      }
      return totals;
    }
  }

  private Totals importOrgs(List<ImportFile> files, StoreWriter writer, boolean dryRun)
      throws IOException {
    Totals totals = new Totals();
    totals.addCount(Count.BAD_LINES, reportPartitionProblems(files));
    long processedCount = 0;
    for (ImportFile file : files) {
      var pass =
          new ImportPass(
              writer, settings.concurrency(), dryRun, createListener(files, file, processedCount));
      totals.addTotals(pass.importOrgs(file));
      processedCount += pass.getProcessedCount();
    }
    return totals;
  }

  /** Returns a listener whose problems name {@code file} if there are several. */
  private BackupListener createListener(
      List<ImportFile> files, ImportFile file, long earlierOrgCount) {
    return new BackupListener() {
      @Override
      public void onProblem(String message) {
        listener.onProblem(files.size() == 1 ? message : file.getPath() + ": " + message);
      }

      @Override
      public void onProgress(long orgCount) {
        listener.onProgress(earlierOrgCount + orgCount);
      }
    };
  }
}
