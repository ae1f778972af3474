package io.orgledger.backup;

import io.orgledger.json.JsonFields;
import io.orgledger.json.JsonWriter;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * What the last line of an export says about the lines before it. Both values are sums, so the
 * manifest of several exports is the sum of theirs, in any order.
 *
 * @param checksumSum the sum of the lines' checksums, modulo 2^64
 */
record Manifest(long lineCount, long checksumSum) {
  static final String MEMBER = "manifest";
  static final String LOSSY_RESTORE_MEMBER = "lossy_restore_ms";
  static final String OMITS_ORGS_MEMBER = "omits_orgs";
  static final Manifest EMPTY = new Manifest(0, 0);

  /** Parses the object that {@link #putMembers} wrote. */
  static Manifest parseManifest(JsonFields fields) {
    SnapshotFormat.parseFormat(fields);
    return new Manifest(
        fields.getInteger("line_count"),
        HexFormat.fromHexDigitsToLong(SnapshotFormat.getHexDigits(fields, "checksum_sum", 16)));
  }

  Manifest addLine(long checksum) {
    return new Manifest(lineCount + 1, checksumSum + checksum);
  }

  Manifest addManifest(Manifest other) {
    return new Manifest(lineCount + other.lineCount, checksumSum + other.checksumSum);
  }

  JsonWriter putMembers(JsonWriter json) {
    return json.putNumber("format", SnapshotFormat.FORMAT_VERSION)
        .putNumber("line_count", lineCount)
        .putText("checksum_sum", LineChecksum.formatChecksum(checksumSum));
  }

  /**
   * Returns the last line. The counts of organizations are only for a person who reads it.
   *
   * @param partition null for an export of all organizations
   */
  byte[] formatLine(Totals totals, LossEpochs losses, @Nullable ExportPartition partition) {
    JsonWriter json = putMembers(new JsonWriter().beginObject().beginObject(MEMBER));
    if (losses.clusterMillis() != 0) {
      json.putNumber(LOSSY_RESTORE_MEMBER, losses.clusterMillis());
    }
    if (losses.omittedOrgMillis() > losses.clusterMillis()) {
      json.putBoolean(OMITS_ORGS_MEMBER, true);
    }
    if (partition != null) {
      partition.putMembers(json);
    }
    json.putNumber("exported_orgs", totals.getCount(Totals.Count.EXPORTED_ORGS))
        .putNumber("unreadable_orgs", totals.getCount(Totals.Count.UNREADABLE_ORGS));
    return LineChecksum.endLine(json.endObject()).bytes();
  }
}
