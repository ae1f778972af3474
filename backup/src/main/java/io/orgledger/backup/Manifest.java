package io.orgledger.backup;

import io.orgledger.internal.store.FeatureLevel;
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

  /**
   * The format of an export at feature level 4. Earlier releases refuse a whole file for the format
   * of its manifest, but only one organization for that of a line.
   */
  private static final int LEVEL_4_FORMAT_VERSION = 3;

  static final Manifest EMPTY = new Manifest(0, 0);

  /** Parses the object that {@link #putMembers} wrote. */
  static Manifest parseManifest(JsonFields fields) {
    long format = fields.getInteger("format");
    if (format < 1 || format > LEVEL_4_FORMAT_VERSION) {
      throw fields.newChoiceError("format", "from 1 to " + LEVEL_4_FORMAT_VERSION);
    }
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
    return putMembers(json, SnapshotFormat.FORMAT_VERSION);
  }

  private JsonWriter putMembers(JsonWriter json, int format) {
    return json.putNumber("format", format)
        .putNumber("line_count", lineCount)
        .putText("checksum_sum", LineChecksum.formatChecksum(checksumSum));
  }

  /**
   * Returns the last line. The counts of organizations are only for a person who reads it.
   *
   * @param partition null for an export of all organizations
   */
  byte[] formatLine(
      Totals totals, LossEpochs losses, @Nullable ExportPartition partition, FeatureLevel level) {
    JsonWriter json =
        putMembers(
            new JsonWriter().beginObject().beginObject(MEMBER),
            level.isAtLeast(FeatureLevel.LEVEL_4)
                ? LEVEL_4_FORMAT_VERSION
                : SnapshotFormat.FORMAT_VERSION);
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
