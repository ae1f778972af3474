package io.orgledger.backup;

import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.api.KeyPartition;
import io.orgledger.json.JsonFields;
import io.orgledger.ledger.value.InvalidInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Groups the lines of a file into whole organizations. An import cannot be amended, so anything
 * that may be a fragment is refused: a missing part, or an organization with any other line, even a
 * malformed one.
 */
final class ImportFile {
  private final Path file;
  private final Format1Owner format1Owner;
  private final KeyPartition partition;
  private final Set<Long> repeatedOrgs;
  private final List<String> manifestProblems = new ArrayList<>();
  private final ExportVerifier verifier = new ExportVerifier(manifestProblems::add);

  /** The latest valid line of the first pass. */
  private @Nullable Part previousPart;

  private boolean hasUnreadableOrg;

  /**
   * The consecutive parts of one organization, which {@link #readParts(Org, Consumer)} reads again.
   *
   * @param first without its JSON, as is {@code last}
   * @param lineHashSum detects a change of the file between the two reads
   */
  record Org(LineReader.Position start, Part first, Part last, long sizeBytes, long lineHashSum) {
    Org addPart(Part part) {
      return new Org(
          start,
          first,
          part.withoutJson(),
          sizeBytes + part.json().length,
          lineHashSum + hashLine(part));
    }
  }

  /** Reads {@code file} once, for what depends on all of its lines. */
  ImportFile(Path file, Format1Owner format1Owner, KeyPartition partition) throws IOException {
    this.format1Owner = format1Owner;
    this.file = file;
    this.partition = partition;
    try (var hashes = new RepeatedHashFinder()) {
      readParts(
          (problem, line) ->
              MalformedLine.findOrgs(line)
                  .forEach(org -> hashes.addHash(SnapshotFormat.hashOrg(org))),
          (start, part) -> {
            verifier.addLine(part);
            hasUnreadableOrg |= part.kind() == Part.Kind.UNREADABLE;
            if (part.kind() != Part.Kind.MANIFEST
                && (previousPart == null || !part.followsPart(previousPart))) {
              hashes.addHash(SnapshotFormat.hashOrg(part.org()));
            }
            previousPart = part.withoutJson();
          });
      repeatedOrgs = hashes.findRepeats();
    }
    verifier.finishFile();
    if (hasFormat1Lines() && file.toString().endsWith(PartialFile.PARTIAL_SUFFIX)) {
      manifestProblems.add("the file's name is that of an interrupted export");
    }
  }

  Path getPath() {
    return file;
  }

  boolean hasValidLine() {
    return previousPart != null;
  }

  boolean isExport() {
    return verifier.isExport();
  }

  boolean hasWholeExport() {
    return verifier.hasWholeExport();
  }

  List<ExportPartition> getExportPartitions() {
    return verifier.getPartitions();
  }

  Format1Owner getFormat1Owner() {
    return format1Owner;
  }

  long getLossyRestoreMillis() {
    return verifier.getLossyRestoreMillis();
  }

  long getChecksumSum() {
    return verifier.getChecksumSum();
  }

  /** Returns whether organizations are damaged, absent or unreadable, here or in the source. */
  boolean omitsOrgs() {
    return hasUnreadableOrg || verifier.sourceOmitsOrgs() || !manifestProblems.isEmpty();
  }

  boolean hasFormat1Lines() {
    return verifier.hasFormat1Lines();
  }

  /**
   * Passes each whole organization of the partition to {@code onOrg}, in the order of the file.
   * {@code onBadLine} gets the problems of all partitions.
   */
  void readOrgs(Consumer<String> onBadLine, Consumer<Org> onOrg) throws IOException {
    OrgAssembler assembler =
        new OrgAssembler(
            onBadLine,
            org -> {
              if (repeatedOrgs.contains(SnapshotFormat.hashOrg(org.first().org()))) {
                onBadLine.accept(
                    org.first()
                        .formatProblem(
                            "the organization starts on several lines; merge them, or number them with part and more"));
              } else if (partition.containsKey(org.first().org())) {
                onOrg.accept(org);
              }
            });
    readParts(
        (problem, line) -> onBadLine.accept(problem),
        (start, part) -> {
          if (part.kind() == Part.Kind.MANIFEST) {
            assembler.discardParts();
          } else if (part.kind() == Part.Kind.UNREADABLE) {
            onBadLine.accept(
                part.formatProblem(
                    "the export is incomplete, because it could not read this organization: "
                        + JsonFields.parseObject(part.json())
                            .getText(SnapshotFormat.UNREADABLE_MEMBER)));

          } else {
            assembler.addPart(start, part);
          }
        });
    assembler.discardParts();
    manifestProblems.forEach(onBadLine);
  }

  private static long hashLine(Part part) {
    return Hashing.xxh3_64().hashBytesToLong(part.json());
  }

  private static final class OrgAssembler {
    private final Consumer<String> onBadLine;
    private final Consumer<Org> onOrg;
    private @Nullable Org current;

    OrgAssembler(Consumer<String> onBadLine, Consumer<Org> onOrg) {
      this.onBadLine = onBadLine;
      this.onOrg = onOrg;
    }

    void addPart(LineReader.Position start, Part part) {
      Org org = current;
      if (org == null || !part.followsPart(org.last())) {
        discardParts();
        if (part.number() != 1) {
          onBadLine.accept(
              part.formatProblem("part " + part.number() + " does not follow the earlier parts"));
          return;
        }
        org = new Org(start, part.withoutJson(), part.withoutJson(), 0, 0);
      }
      org = org.addPart(part);
      current = part.hasMore() ? org : null;
      if (!part.hasMore()) {
        onOrg.accept(org);
      }
    }

    void discardParts() {
      if (current != null) {
        Part last = current.last();
        onBadLine.accept(
            last.formatProblem(
                "more is true, but part " + (last.number() + 1) + " does not follow"));
        current = null;
      }
    }
  }

  /** Passes the parts of {@code org} to {@code onPart}, with one in memory at a time. */
  void readParts(Org org, Consumer<Part> onPart) throws IOException {
    long lineHashSum = 0;
    try (LineReader reader = new LineReader(file, org.start())) {
      for (byte[] line;
          reader.getLineNumber() < org.last().lineNumber()
              && (line = reader.readLine()) != null; ) {
        Part part = parseLine(reader, line, (reportedEarlier, unused) -> {});
        if (part != null
            && part.org().equals(org.first().org())
            && part.kind() != Part.Kind.UNREADABLE) {
          lineHashSum += hashLine(part);
          onPart.accept(part);
        }
      }
    }
    if (lineHashSum != org.lineHashSum()) {
      throw new IOException(file + " has changed during the import");
    }
  }

  private void readParts(
      BiConsumer<String, ByteBuffer> onError, BiConsumer<LineReader.Position, Part> onPart)
      throws IOException {
    try (LineReader reader = new LineReader(file, LineReader.Position.START)) {
      LineReader.Position start = reader.getPosition();
      for (byte[] line; (line = reader.readLine()) != null; start = reader.getPosition()) {
        Part part = parseLine(reader, line, onError);
        if (part != null) {
          onPart.accept(start, part);
        }
      }
    }
  }

  private static @Nullable Part parseLine(
      LineReader reader, byte[] line, BiConsumer<String, ByteBuffer> onError) throws IOException {
    long lineNumber = reader.getLineNumber();
    try {
      return Part.parseLine(lineNumber, line);
    } catch (InvalidInputException e) {
      onError.accept(
          "line " + lineNumber + ": " + e.getMessage(),
          line.length > LineReader.MAX_LINE_BYTES ? reader.mapLastLine() : ByteBuffer.wrap(line));
      return null;
    }
  }
}
