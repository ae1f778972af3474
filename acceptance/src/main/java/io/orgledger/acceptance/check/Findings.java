package io.orgledger.acceptance.check;

import io.orgledger.acceptance.history.Call;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Counts the assertions of each guarantee, and collects those that failed. */
final class Findings {
  private static final int MAX_EVIDENCE_LENGTH = 1200;

  private final Map<Guarantee, Long> assertionCounts = new EnumMap<>(Guarantee.class);
  private final Map<Situation, Long> situationCounts = new EnumMap<>(Situation.class);
  private final List<Violation> violations = new ArrayList<>();

  boolean checkThat(Guarantee guarantee, boolean holds, String expectation, Object... evidence) {
    assertionCounts.merge(guarantee, 1L, Long::sum);
    if (!holds) {
      StringBuilder detail = new StringBuilder("expected ").append(expectation);
      for (Object item : evidence) {
        String text = item.toString();
        detail.append("\n    ").append(text, 0, Math.min(text.length(), MAX_EVIDENCE_LENGTH));
      }
      violations.add(new Violation(guarantee, detail.toString()));
    }
    return holds;
  }

  boolean checkEqual(
      Guarantee guarantee, String subject, Object expected, Object actual, Call call) {
    return Objects.equals(expected, actual)
        ? checkThat(guarantee, true, subject)
        : checkThat(guarantee, false, subject + " to be", expected, "but got " + actual, call);
  }

  void countSituation(Situation situation, boolean occurred) {
    situationCounts.merge(situation, occurred ? 1L : 0L, Long::sum);
  }

  long getSituationCount(Situation situation) {
    return situationCounts.getOrDefault(situation, 0L);
  }

  long getAssertionCount(Guarantee guarantee) {
    return assertionCounts.getOrDefault(guarantee, 0L);
  }

  List<Violation> getViolations() {
    return violations;
  }
}
