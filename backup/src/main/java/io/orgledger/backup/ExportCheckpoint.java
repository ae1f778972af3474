package io.orgledger.backup;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import io.orgledger.json.JsonFields;
import io.orgledger.json.JsonWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Where an interrupted export continues.
 *
 * @param source identifies the store, so that a file never mixes two
 * @param clusterId that of the cluster in the store; null in a checkpoint of an earlier release
 * @param cursor the next page of keys; null for the first
 * @param byteCount the length of the output that has all earlier pages, and is on disk
 * @param totals the totals of that output
 * @param manifest the manifest of that output
 * @param incompleteFileBytes the length of a finished file that lacks organizations after a
 *     timeout, and that this export may replace; 0 if there is none
 * @param deliveryDigest what the {@link DeliveryObserver} returned before the first scan
 */
record ExportCheckpoint(
    String source,
    @Nullable String clusterId,
    @Nullable String cursor,
    long byteCount,
    Totals totals,
    Manifest manifest,
    long incompleteFileBytes,
    long deliveryDigest) {
  /** Has no limit of tokens, since the totals have every meter name of the cluster. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  ExportCheckpoint withIncompleteFile(long fileBytes) {
    return new ExportCheckpoint(
        source, clusterId, cursor, byteCount, totals, manifest, fileBytes, deliveryDigest);
  }

  ExportCheckpoint withDeliveryDigest(long digest) {
    return new ExportCheckpoint(
        source, clusterId, cursor, byteCount, totals, manifest, incompleteFileBytes, digest);
  }

  static ExportCheckpoint readFile(Path file) throws IOException {
    Totals totals = null;
    var otherMembers = new ByteArrayOutputStream();
    try (JsonParser parser = FACTORY.createParser(file.toFile());
        JsonGenerator generator = FACTORY.createGenerator(otherMembers)) {
      parser.nextToken();
      generator.writeStartObject();
      for (String name; (name = parser.nextFieldName()) != null; ) {
        if (name.equals("totals")) {
          totals = Totals.parseTotals(parser);
        } else {
          generator.copyCurrentStructure(parser);
        }
      }
      generator.writeEndObject();
    }
    if (totals == null) {
      throw new IOException("cannot resume: " + file + " has no totals");
    }
    JsonFields fields = JsonFields.parseObject(otherMembers.toByteArray());
    if (!fields.has(Manifest.MEMBER)) {
      throw new IOException("cannot resume: " + file + " is of format 1; export without --resume");
    }
    return new ExportCheckpoint(
        fields.getText("source"),
        fields.has("cluster_id") ? fields.getText("cluster_id") : null,
        fields.has("cursor") ? fields.getText("cursor") : null,
        fields.getInteger("byte_count"),
        totals,
        Manifest.parseManifest(fields.getObject(Manifest.MEMBER)),
        fields.has("incomplete_file_bytes") ? fields.getInteger("incomplete_file_bytes") : 0,
        fields.has("delivery_digest")
            ? HexFormat.fromHexDigitsToLong(
                SnapshotFormat.getHexDigits(fields, "delivery_digest", 16))
            : 0);
  }

  void writeFile(Path file) throws IOException {
    JsonWriter json =
        new JsonWriter()
            .beginObject()
            .putText("source", source)
            .putText("cluster_id", clusterId)
            .putText("cursor", cursor)
            .putNumber("byte_count", byteCount)
            .putNumber("incomplete_file_bytes", incompleteFileBytes)
            .putText("delivery_digest", HexFormat.of().toHexDigits(deliveryDigest))
            .putJson("totals", totals.toJson());
    manifest.putMembers(json.beginObject(Manifest.MEMBER)).endObject().endObject();
    Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporary, json.toByteArray(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(temporary, file, ATOMIC_MOVE);
  }
}
