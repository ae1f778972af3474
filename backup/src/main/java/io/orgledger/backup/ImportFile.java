package io.orgledger.backup;

import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.json.JsonFields;
import io.orgledger.ledger.value.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Groups the lines of a file into whole organizations. An import cannot be amended, so anything
 * that may be a fragment is refused: a missing part, or an organization that starts twice.
 */
final class ImportFile {
  private final Path file;
  private final Set<Long> repeatedOrgs = new HashSet<>();
  private final List<String> manifestProblems = new ArrayList<>();
  private final ExportVerifier verifier = new ExportVerifier(manifestProblems::add);
  private boolean validLineFound;

  /** Reads {@code file} once, for what depends on all of its lines. */
  ImportFile(Path file) throws IOException {
    this.file = file;
    // Sorts hashes, which take 16 MB for 2 million organizations.
    LongStream.Builder builder = LongStream.builder();
    readParts(
        reportedInSecondPass -> {},
        part -> {
          validLineFound = true;
          verifier.addLine(part);
          if (part.kind() != Part.Kind.MANIFEST && part.number() == 1) {
            builder.add(hashOrg(part.org()));
          }
        });
    verifier.finishFile();
    if (hasFormat1Lines() && file.toString().endsWith(Exporter.PARTIAL_SUFFIX)) {
      manifestProblems.add("the file's name is that of an interrupted export");
    }
    long[] hashes = builder.build().sorted().toArray();
    for (int index = 1; index < hashes.length; index++) {
      if (hashes[index] == hashes[index - 1]) {
        repeatedOrgs.add(hashes[index]);
      }
    }
  }

  Path getPath() {
    return file;
  }

  boolean hasValidLine() {
    return validLineFound;
  }

  boolean isExport() {
    return verifier.isExport();
  }

  boolean hasFormat1Lines() {
    return verifier.hasFormat1Lines();
  }

  /** Passes the parts of each organization to {@code onOrg}, in the order of the file. */
  void readOrgs(Consumer<String> onBadLine, Consumer<List<Part>> onOrg) throws IOException {
    List<Part> parts = new ArrayList<>();
    readParts(
        onBadLine,
        part -> {
          if (part.kind() == Part.Kind.MANIFEST) {
            discardParts(parts, onBadLine);
          } else if (part.kind() == Part.Kind.UNREADABLE) {
            onBadLine.accept(
                part.formatProblem(
                    "the export is incomplete, because it could not read this organization: "
                        + JsonFields.parseObject(part.json())
                            .getText(SnapshotFormat.UNREADABLE_MEMBER)));
          } else if (repeatedOrgs.contains(hashOrg(part.org()))) {
            onBadLine.accept(
                part.formatProblem(
                    "the organization starts on several lines; merge them, or number them with part and more"));
          } else if (addPart(parts, part, onBadLine) && !part.hasMore()) {
            onOrg.accept(List.copyOf(parts));
            parts.clear();
          }
        });
    discardParts(parts, onBadLine);
    manifestProblems.forEach(onBadLine);
  }

  static long hashOrg(String org) {
    return Hashing.xxh3_64().hashCharsToLong(org);
  }

  private static boolean addPart(List<Part> parts, Part part, Consumer<String> onBadLine) {
    if (!parts.isEmpty()
        && (part.number() != parts.size() + 1 || !part.org().equals(parts.get(0).org()))) {
      discardParts(parts, onBadLine);
    }
    if (part.number() != parts.size() + 1) {
      onBadLine.accept(
          part.formatProblem("part " + part.number() + " does not follow the earlier parts"));
      return false;
    }
    parts.add(part);
    return true;
  }

  private static void discardParts(List<Part> parts, Consumer<String> onBadLine) {
    if (!parts.isEmpty()) {
      onBadLine.accept(
          parts
              .get(parts.size() - 1)
              .formatProblem("more is true, but part " + (parts.size() + 1) + " does not follow"));
      parts.clear();
    }
  }

  private void readParts(Consumer<String> onError, Consumer<Part> onPart) throws IOException {
    try (LineReader reader = new LineReader(file)) {
      for (byte[] line; (line = reader.readLine()) != null; ) {
        Part part = null;
        try {
          part = Part.parseLine(reader.getLineNumber(), line);
        } catch (InvalidInputException e) {
          onError.accept("line " + reader.getLineNumber() + ": " + e.getMessage());
        }
        if (part != null) {
          onPart.accept(part);
        }
      }
    }
  }
}
