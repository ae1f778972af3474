package io.orgledger.testkit.history;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;

/**
 * The time of one fault. In a file it is the line {@code START END DESCRIPTION}, with times in RFC
 * 3339 or Unix seconds.
 */
public record FaultSpan(Instant start, Instant end, String description) {
  public static final String FILE_NAME = "faults.txt";

  /** Reads a file, without its blank lines and {@code #} comments. */
  public static List<FaultSpan> readFile(Path file) throws IOException {
    List<FaultSpan> faults = new ArrayList<>();
    List<String> lines = Files.readString(file).replace("\uFEFF", "").lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      if (!line.isEmpty() && !line.startsWith("#")) {
        try {
          faults.add(parseLine(line));
        } catch (IllegalArgumentException | DateTimeParseException e) {
          throw new IOException(
              "%s:%d: expected START END DESCRIPTION, with START <= END in RFC 3339 or Unix seconds, got '%s'"
                  .formatted(file, index + 1, line),
              e);
        }
      }
    }
    return faults;
  }

  public void appendToFile(Path file) throws IOException {
    String line = start + " " + end + " " + description + "\n";
    Files.writeString(file, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  /** Returns the first word of the description. */
  public String getKind() {
    return description.split("\\s", 2)[0];
  }

  private static FaultSpan parseLine(String line) {
    String[] fields = line.split("\\s+", 3);
    if (fields.length < 3 || parseTime(fields[1]).isBefore(parseTime(fields[0]))) {
      throw new IllegalArgumentException(line);
    }
    return new FaultSpan(parseTime(fields[0]), parseTime(fields[1]), fields[2]);
  }

  private static Instant parseTime(String text) {
    return text.contains(":")
        ? OffsetDateTime.parse(text).toInstant()
        : Instant.ofEpochMilli(new BigDecimal(text).movePointRight(3).longValue());
  }
}
