package io.orgledger.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Finds the organizations of a line that {@link Part#parseLine} has refused. */
final class MalformedLine {
  private static final Pattern ORG_MEMBER =
      Pattern.compile("\"org\"\\s*+:\\s*+(\"(?:[^\"\\\\]|\\\\.){1,2048}+\"|-?[0-9]++)");

  private MalformedLine() {}

  /**
   * Returns the top-level {@code org} members before the syntax error. If there is none, it returns
   * those at any depth, since the depth is unknown after the error.
   */
  static List<String> findOrgs(byte[] line) {
    String text = new String(line, UTF_8);
    List<String> orgs = readTopLevelOrgs(text);
    return orgs.isEmpty()
        ? ORG_MEMBER
            .matcher(text)
            .results()
            .flatMap(member -> readTopLevelOrgs("{" + member.group() + "}").stream())
            .toList()
        : orgs;
  }

  private static List<String> readTopLevelOrgs(String text) {
    List<String> orgs = new ArrayList<>();
    try (JsonParser parser = Part.FACTORY.createParser(text)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (token.isScalarValue()
            && parser.getParsingContext().getNestingDepth() == 1
            && "org".equals(parser.currentName())) {
          orgs.add(parser.getText());
        }
      }
    } catch (IOException e) {
      // Part.parseLine reports the error.
    }
    return orgs;
  }
}
