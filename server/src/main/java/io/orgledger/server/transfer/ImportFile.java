package io.orgledger.server.transfer;

import com.dynatrace.hash4j.hashing.Hashing;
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
  private final Consumer<String> onBadLine;
  private final List<Part> parts = new ArrayList<>();

  ImportFile(Path file, Consumer<String> onBadLine) {
    this.file = file;
    this.onBadLine = onBadLine;
  }

  /** Passes the parts of each organization to {@code onOrg}, in the order of the file. */
  void readOrgs(Consumer<List<Part>> onOrg) throws IOException {
    Set<Long> repeatedOrgs = findRepeatedOrgs();
    readParts(
        onBadLine,
        part -> {
          if (repeatedOrgs.contains(hashOrg(part.org()))) {
            onBadLine.accept(
                part.formatProblem(
                    "the organization starts on several lines; merge them, or number them with part and more"));
          } else if (addPart(part) && !part.hasMore()) {
            onOrg.accept(List.copyOf(parts));
            parts.clear();
          }
        });
    discardParts();
  }

  static long hashOrg(String org) {
    return Hashing.xxh3_64().hashCharsToLong(org);
  }

  private boolean addPart(Part part) {
    if (!parts.isEmpty()
        && (part.number() != parts.size() + 1 || !part.org().equals(parts.get(0).org()))) {
      discardParts();
    }
    if (part.number() != parts.size() + 1) {
      onBadLine.accept(
          part.formatProblem("part " + part.number() + " does not follow the earlier parts"));
      return false;
    }
    parts.add(part);
    return true;
  }

  private void discardParts() {
    if (!parts.isEmpty()) {
      onBadLine.accept(
          parts
              .get(parts.size() - 1)
              .formatProblem("more is true, but part " + (parts.size() + 1) + " does not follow"));
      parts.clear();
    }
  }

  /** Sorts hashes, which take 16 MB for 2 million organizations. */
  private Set<Long> findRepeatedOrgs() throws IOException {
    LongStream.Builder builder = LongStream.builder();
    readParts(
        reportedInSecondPass -> {},
        part -> {
          if (part.number() == 1) {
            builder.add(hashOrg(part.org()));
          }
        });
    long[] hashes = builder.build().sorted().toArray();
    Set<Long> repeated = new HashSet<>();
    for (int index = 1; index < hashes.length; index++) {
      if (hashes[index] == hashes[index - 1]) {
        repeated.add(hashes[index]);
      }
    }
    return repeated;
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
