package io.orgledger.server.http;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Content negotiation by RFC 9110, section 12.5.1. */
final class AcceptHeader {
  private static final Pattern QUOTED_STRING = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"");
  private static final Pattern WEIGHT =
      Pattern.compile(";\\s*+[qQ]\\s*+=\\s*+(\\d++\\.?\\d*+|\\.\\d++)");

  private static final Match NO_MATCH = new Match(0, -1, 0);
  private static final Comparator<Match> PREFERENCE =
      Comparator.comparingDouble(Match::weight)
          .thenComparingInt(Match::specificity)
          .thenComparing(Match::index, Comparator.reverseOrder());

  /** The media range that applies to one media type, and its index in the header. */
  private record Match(double weight, int specificity, int index) {}

  private AcceptHeader() {}

  /**
   * Returns whether the header lines {@code values} rank {@code type} above {@code defaultType}: by
   * q-value, then an exact type above a wildcard, then by order.
   */
  static boolean isPreferred(List<String> values, String type, String defaultType) {
    if (values.isEmpty()) {
      return false;
    }
    String header = String.join(",", values);
    if (header.equals(type) || header.equals(defaultType)) {
      return header.equals(type);
    }
    String[] ranges = QUOTED_STRING.matcher(header).replaceAll("").split(",", -1);
    Match match = findMatch(ranges, type);
    return match.weight() > 0 && PREFERENCE.compare(match, findMatch(ranges, defaultType)) > 0;
  }

  /** Returns the most specific of the {@code ranges} that cover {@code type}. */
  private static Match findMatch(String[] ranges, String type) {
    List<String> coveringRanges = List.of("*/*", type.substring(0, type.indexOf('/')) + "/*", type);
    Match best = NO_MATCH;
    for (int index = 0; index < ranges.length; index++) {
      String name = ranges[index].split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
      int specificity = coveringRanges.indexOf(name);
      if (specificity > best.specificity()) {
        Matcher weight = WEIGHT.matcher(ranges[index]);
        best =
            new Match(weight.find() ? Double.parseDouble(weight.group(1)) : 1, specificity, index);
      }
    }
    return best;
  }
}
