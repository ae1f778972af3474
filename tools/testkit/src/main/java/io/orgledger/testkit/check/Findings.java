package io.orgledger.testkit.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** For each property, how many items were checked, how many violate it, and some examples. */
public final class Findings {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private final long[] checkedCounts = new long[Property.values().length];
  private final long[] violationCounts = new long[Property.values().length];
  private final Map<Property, List<String>> examples = new EnumMap<>(Property.class);

  public long countViolations() {
    return LongStream.of(violationCounts).sum();
  }

  /** Returns some violations of each property, each after the property's title. */
  public List<String> describeViolations() {
    List<String> descriptions = new ArrayList<>();
    examples.forEach(
        (property, texts) -> texts.forEach(text -> descriptions.add(property.title + ": " + text)));
    return descriptions;
  }

  public long getCheckedCount(Property property) {
    return checkedCounts[property.ordinal()];
  }

  long getViolationCount(Property property) {
    return violationCounts[property.ordinal()];
  }

  List<String> getExamples(Property property) {
    return examples.getOrDefault(property, List.of());
  }

  String formatVerdict(Property property) {
    if (getViolationCount(property) > 0) {
      return "VIOLATED";
    }
    return getCheckedCount(property) > 0 ? "ok" : "no data";
  }

  void addChecked(Property property, long count) {
    checkedCounts[property.ordinal()] += count;
  }

  void addViolation(Property property, String description) {
    if (violationCounts[property.ordinal()]++ < MAX_EXAMPLE_COUNT) {
      examples.computeIfAbsent(property, unused -> new ArrayList<>()).add(description);
    }
  }
}
