package io.orgledger.backup;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.orgledger.json.JsonSyntax;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the organizations of a line that {@link Part#parseLine} has refused. */
final class MalformedLine {
  private static final Pattern ORG_MEMBER =
      Pattern.compile("\"org\"\\s*+:\\s*+(\"(?:[^\"\\\\]|\\\\.){1,2048}+\"|-?[0-9]++(?=[^0-9]))");

  /** A long line is searched in windows that overlap by half. */
  private static final int WINDOW_BYTES = 32 << 10;

  /** Reads past the usual mistakes. */
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder(JsonSyntax.newFactory(Integer.MAX_VALUE))
          .enable(
              JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS,
              JsonReadFeature.ALLOW_TRAILING_COMMA,
              JsonReadFeature.ALLOW_SINGLE_QUOTES,
              JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES,
              JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS,
              JsonReadFeature.ALLOW_LEADING_ZEROS_FOR_NUMBERS)
          .build();

  private MalformedLine() {}

  /**
   * Returns the top-level {@code org} members before the syntax error, and all after it, where the
   * depth is unknown. Leaving out one too many can be corrected, but importing a fragment cannot.
   */
  static Set<String> findOrgs(ByteBuffer line) {
    Set<String> orgs = new HashSet<>();
    ByteString bytes = UnsafeByteOperations.unsafeWrap(line);
    for (long start = readTopLevelOrgs(bytes, orgs);
        start < bytes.size();
        start += WINDOW_BYTES / 2) {
      String window =
          bytes
              .substring((int) start, (int) Math.min(bytes.size(), start + WINDOW_BYTES))
              .toStringUtf8();
      for (Matcher member = ORG_MEMBER.matcher(window); member.find(); ) {
        readTopLevelOrgs(ByteString.copyFromUtf8("{" + member.group() + "}"), orgs);
      }
    }
    return orgs;
  }

  /** Adds to {@code orgs}, and returns the offset of the last valid token. */
  private static long readTopLevelOrgs(ByteString json, Set<String> orgs) {
    long offset = 0;
    try (JsonParser parser = FACTORY.createParser(json.newInput())) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        int depth = parser.getParsingContext().getNestingDepth();
        if (token == JsonToken.START_ARRAY && depth == 1) {
          break;
        }
        offset = Math.max(0, parser.currentTokenLocation().getByteOffset());
        if (token.isScalarValue() && depth == 1 && "org".equals(parser.currentName())) {
          orgs.add(parser.getText());
        }
      }
    } catch (IOException e) {
      // Part.parseLine reports the error.
    }
    return offset;
  }
}
