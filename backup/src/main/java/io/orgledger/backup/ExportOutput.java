package io.orgledger.backup;

import io.orgledger.backup.LineChecksum.Line;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Writes the lines of an export, and keeps the manifest of all that it has written. */
final class ExportOutput {
  private final OutputStream output;
  private Manifest manifest;

  /** Appends to {@code output}, whose earlier lines {@code manifest} describes. */
  ExportOutput(OutputStream output, Manifest manifest) {
    this.output = output;
    this.manifest = manifest;
  }

  Manifest getManifest() {
    return manifest;
  }

  void writeLine(Line line) throws IOException {
    output.write(line.bytes());
    manifest = manifest.addLine(line.checksum());
  }

  void copyLines(InputStream lines, Manifest linesManifest) throws IOException {
    lines.transferTo(output);
    manifest = manifest.addManifest(linesManifest);
  }
}
