package io.orgledger.backup;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.orgledger.json.JsonFields;
import io.orgledger.json.JsonWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where an interrupted export continues.
 *
 * @param source identifies the store, so that a file never mixes two
 * @param cursor the next page of keys; null for the first
 * @param byteCount the length of the output that has all earlier pages, and is on disk
 * @param totals the totals of that output
 * @param manifest the manifest of that output
 */
record ExportCheckpoint(
    String source, @Nullable String cursor, long byteCount, Totals totals, Manifest manifest) {
  static ExportCheckpoint readFile(Path file) throws IOException {
    JsonFields fields = JsonFields.parseObject(Files.readAllBytes(file));
    if (!fields.has(Manifest.MEMBER)) {
      throw new IOException("cannot resume: " + file + " is of format 1; export without --resume");
    }
    return new ExportCheckpoint(
        fields.getText("source"),
        fields.has("cursor") ? fields.getText("cursor") : null,
        fields.getInteger("byte_count"),
        Totals.parseTotals(fields.getObject("totals")),
        Manifest.parseManifest(fields.getObject(Manifest.MEMBER)));
  }

  void writeFile(Path file) throws IOException {
    JsonWriter json =
        new JsonWriter()
            .beginObject()
            .putText("source", source)
            .putText("cursor", cursor)
            .putNumber("byte_count", byteCount)
            .putJson("totals", totals.toJson());
    manifest.putMembers(json.beginObject(Manifest.MEMBER)).endObject().endObject();
    Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporary, json.toByteArray(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(temporary, file, ATOMIC_MOVE);
  }
}
