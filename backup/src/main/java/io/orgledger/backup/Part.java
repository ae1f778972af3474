package io.orgledger.backup;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.orgledger.json.JsonSyntax;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One line of an import file, with the members that assign it to an organization.
 *
 * @param number counts the lines of {@code org} from 1
 * @param hasMore whether another line of {@code org} follows
 * @param org empty for a manifest
 * @param checksum the verified checksum, if the line has one
 */
record Part(
    long lineNumber,
    Kind kind,
    String org,
    int number,
    boolean hasMore,
    @Nullable Long checksum,
    byte[] json) {
  enum Kind {
    MIGRATION,
    SNAPSHOT,
    /** An organization that the export could not read. */
    UNREADABLE,
    MANIFEST
  }

  static final JsonFactory FACTORY = JsonSyntax.newFactory(Decimals.MAX_TEXT_LENGTH);

  /** Checks the syntax without building a tree. Returns null for a blank line. */
  static @Nullable Part parseLine(long lineNumber, byte[] line) throws IOException {
    if (line.length > LineReader.MAX_LINE_BYTES) {
      throw new InvalidInputException(
          "a line may have at most "
              + LineReader.MAX_LINE_BYTES
              + " bytes; split the organization into parts");
    }
    // Jackson would take such a line for UTF-16 or UTF-32, whose lines do not end at a byte 0x0A.
    for (int index = 0; index < Math.min(4, line.length); index++) {
      if (line[index] == 0) {
        throw new InvalidInputException("the line has a NUL byte; the file must be text in UTF-8");
      }
    }
    try (JsonParser parser = FACTORY.createParser(line)) {
      parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
      return parser.nextToken() == null ? null : parseObject(parser, lineNumber, line);
    } catch (StreamConstraintsException e) {
      throw new InvalidInputException(JsonSyntax.getReason(e) + ")");
    } catch (JsonProcessingException e) {
      throw new InvalidInputException("not valid JSON in UTF-8: " + JsonSyntax.getReason(e));
    }
  }

  private static Part parseObject(JsonParser parser, long lineNumber, byte[] line)
      throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      throw new InvalidInputException("a line must be one JSON object");
    }
    String org = null;
    int number = 1;
    boolean hasMore = false;
    Kind kind = Kind.MIGRATION;
    boolean hasChecksum = false;
    for (String name; (name = parser.nextFieldName()) != null; ) {
      JsonToken token = parser.nextToken();
      if (token == JsonToken.VALUE_NULL) {
        continue;
      }
      switch (name) {
        case "org" -> {
          if (token != JsonToken.VALUE_STRING && token != JsonToken.VALUE_NUMBER_INT) {
            throw new InvalidInputException("org must be a string");
          }
          org = Identifiers.checkOrg("org", parser.getText());
        }
        case "part" -> {
          number = parser.getValueAsInt();
          if (number < 1) {
            throw new InvalidInputException("part", "be a positive integer", parser.getText());
          }
        }
        case "more" -> {
          hasMore = parser.getText().equals("true");
          if (!hasMore && !parser.getText().equals("false")) {
            throw new InvalidInputException("more", "be true or false", parser.getText());
          }
        }
        case SnapshotFormat.SNAPSHOT_MEMBER -> kind = Kind.SNAPSHOT;
        case SnapshotFormat.UNREADABLE_MEMBER -> kind = Kind.UNREADABLE;
        case Manifest.MEMBER -> kind = Kind.MANIFEST;
        case LineChecksum.MEMBER -> hasChecksum = true;
        default -> {}
      }
      parser.skipChildren();
    }
    if (parser.nextToken() != null) {
      throw new InvalidInputException("a line must be one JSON object, but another value follows");
    }
    Long checksum = hasChecksum || kind == Kind.MANIFEST ? LineChecksum.verifyLine(line) : null;
    if (org == null && kind != Kind.MANIFEST) {
      throw new InvalidInputException("org is required");
    }
    return new Part(lineNumber, kind, org == null ? "" : org, number, hasMore, checksum, line);
  }

  boolean followsPart(Part previous) {
    return previous.hasMore && number == previous.number + 1 && org.equals(previous.org);
  }

  Part withoutJson() {
    return new Part(lineNumber, kind, org, number, hasMore, checksum, new byte[0]);
  }

  /** Returns {@code cause} with this line's position. */
  String formatProblem(@Nullable String cause) {
    return "line " + lineNumber + ": org " + InvalidInputException.quoteText(org) + ": " + cause;
  }
}
