package io.orgledger.backup;

import io.orgledger.json.JsonFields;
import io.orgledger.ledger.value.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Compares the lines of a file with its manifests. Each manifest covers the lines since the last
 * one, so concatenated exports are valid.
 */
final class ExportVerifier {
  private final Consumer<String> onProblem;
  private final List<ExportPartition> partitions = new ArrayList<>();
  private Manifest actual = Manifest.EMPTY;
  private long lastLineNumber;
  private long firstAddedLineNumber;
  private long lossyRestoreMillis;
  private long manifestChecksumSum;
  private boolean sourceOmitsOrgs;
  private boolean manifestFound;
  private boolean wholeManifestFound;
  private boolean format1Found;

  ExportVerifier(Consumer<String> onProblem) {
    this.onProblem = onProblem;
  }

  /** Returns whether the lines so far include one of an export. */
  boolean isExport() {
    return manifestFound || format1Found || lastLineNumber > 0;
  }

  /** Returns whether the lines include an export that is not partitioned. */
  boolean hasWholeExport() {
    return wholeManifestFound || format1Found;
  }

  List<ExportPartition> getPartitions() {
    return partitions;
  }

  /** Returns whether a snapshot had no checksum. */
  boolean hasFormat1Lines() {
    return format1Found;
  }

  /** Returns the time of the latest lossy restore that a manifest names, or 0. */
  long getLossyRestoreMillis() {
    return lossyRestoreMillis;
  }

  /**
   * Returns the sum of the lines' checksums, with those of the damaged lines that have a manifest.
   */
  long getChecksumSum() {
    return manifestChecksumSum + actual.checksumSum();
  }

  /** Returns whether the exported cluster came from an incomplete export itself. */
  boolean sourceOmitsOrgs() {
    return sourceOmitsOrgs;
  }

  void addLine(Part part) {
    if (part.kind() == Part.Kind.MANIFEST) {
      compareManifest(part);
    } else if (part.checksum() != null) {
      actual = actual.addLine(part.checksum());
      lastLineNumber = part.lineNumber();
    } else {
      format1Found |= part.kind() == Part.Kind.SNAPSHOT;
      // An export of format 1 may precede or follow another export, but is not inside one.
      if (firstAddedLineNumber == 0
          && (part.kind() == Part.Kind.MIGRATION || actual.lineCount() > 0)) {
        firstAddedLineNumber = part.lineNumber();
      }
    }
  }

  void finishFile() {
    if (isExport() && firstAddedLineNumber > 0) {
      onProblem.accept(
          "line "
              + firstAddedLineNumber
              + ": the line has no checksum, so it was added to the export or edited");
    }
    if (actual.lineCount() > 0) {
      onProblem.accept(
          "the export is truncated: no intact manifest follows line " + lastLineNumber);
    }
  }

  private void compareManifest(Part part) {
    manifestFound = true;
    String position = "line " + part.lineNumber() + ": ";
    try {
      JsonFields fields = JsonFields.parseObject(part.json()).getObject(Manifest.MEMBER);
      Manifest expected = Manifest.parseManifest(fields);
      manifestChecksumSum += expected.checksumSum();
      ExportPartition partition = ExportPartition.parseMembers(fields);
      if (partition == null) {
        wholeManifestFound = true;
      } else {
        partitions.add(partition);
      }
      if (fields.has(Manifest.LOSSY_RESTORE_MEMBER)) {
        lossyRestoreMillis =
            Math.max(lossyRestoreMillis, fields.getInteger(Manifest.LOSSY_RESTORE_MEMBER));
      }
      sourceOmitsOrgs |= fields.has(Manifest.OMITS_ORGS_MEMBER);
      if (expected.lineCount() != actual.lineCount()) {
        onProblem.accept(
            position
                + "the manifest lists "
                + expected.lineCount()
                + " lines, but "
                + actual.lineCount()
                + " intact lines precede it");
      } else if (!expected.equals(actual)) {
        onProblem.accept(
            position + "the manifest's checksum_sum is wrong, so a line is from another export");
      }
    } catch (InvalidInputException e) {
      onProblem.accept(position + e.getMessage());
    }
    actual = Manifest.EMPTY;
  }
}
