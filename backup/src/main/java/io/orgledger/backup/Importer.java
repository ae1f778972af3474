package io.orgledger.backup;

import io.orgledger.api.OrgledgerException;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Imports a file. It keeps no checkpoint: the store records what was imported, so running it again
 * resumes it.
 */
public final class Importer {
  private final StoreAccessSettings settings;
  private final BackupListener listener;
  private final Format1Owner format1Owner;
  private boolean isFinalExport;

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

  /** Validates and sums the organizations of {@code path}, without a store. */
  public Totals checkFile(Path path) throws IOException {
    return checkOrgs(openFile(path));
  }

  /**
   * Returns the totals of the organizations that this or an earlier run has imported.
   *
   * @param incompleteAllowed whether to import the intact organizations of a damaged export
   * @throws IOException if the file is such an export otherwise; the store is then untouched
   * @throws OrgledgerException if the store stops answering
   */
  public Totals importFile(Path path, StoreLocation location, boolean incompleteAllowed)
      throws IOException {
    ImportFile file = openFile(path);
    if (!file.hasValidLine()) {
      return checkOrgs(file);
    }
    if (file.isExport() && !incompleteAllowed && !isIntact(file)) {
      throw new IOException(
          path
              + " is a damaged or incomplete export, so nothing was imported;"
              + " --allow-incomplete imports its intact organizations");
    }
    try (StoreWriter writer = openWriter(file, location)) {
      return new ImportPass(writer, settings.concurrency(), /* dryRun= */ false, listener)
          .importOrgs(file);
    }
  }

  private StoreWriter openWriter(ImportFile file, StoreLocation location) {
    if (!file.isExport()) {
      return StoreWriter.open(location, settings);
    }
    return isFinalExport
        ? StoreWriter.openForMove(location, settings, file.findLossyRestoreTime())
        : StoreWriter.openForRestore(location, settings);
  }

  private ImportFile openFile(Path path) throws IOException {
    ImportFile file = new ImportFile(path, format1Owner);
    if (file.hasFormat1Lines()) {
      listener.onProblem(
          "warning: an export of format 1 has no checksums and no manifest, so missing lines and"
              + " some damage cannot be detected; compare the totals with those of the export");
    }
    return file;
  }

  private boolean isIntact(ImportFile file) throws IOException {
    if (file.hasFormat1Lines()) {
      return checkOrgs(file).isComplete();
    }
    // The checksums prove the content, so no state needs to be built.
    AtomicBoolean intact = new AtomicBoolean(true);
    file.readOrgs(
        problem -> {
          intact.set(false);
          listener.onProblem(problem);
        },
        parts -> {});
    return intact.get();
  }

  private Totals checkOrgs(ImportFile file) throws IOException {
    try (StoreWriter writer = StoreWriter.openDryRun(settings)) {
      Totals totals =
          new ImportPass(writer, settings.concurrency(), /* dryRun= */ true, listener)
              .importOrgs(file);
      if (!file.hasValidLine() && totals.isComplete()) {
        throw new IOException(file.getPath() + " has no organization");
      }
      return totals;
    }
  }
}
