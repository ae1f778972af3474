package io.orgledger.server.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventBudgetTest {
  private static final int LIMIT = 160;

  private final EventBudget budget = new EventBudget(LIMIT);

  @Test
  void refusesAtTheLimitUntilAnEventIsAnswered() {
    int[] counterIndexes = addEventsOfDistinctOrgs(LIMIT);
    assertThatThrownBy(budget::checkCapacity).isInstanceOf(Problem.class);

    budget.removeEvent(counterIndexes[0]);
    assertThatCode(budget::checkCapacity).doesNotThrowAnyException();
  }

  @Test
  void admitsOtherOrgsWhileOneOrgIsStalled() {
    int[] counterIndexes =
        IntStream.range(0, 10 * LIMIT).map(i -> budget.addEvent("hot")).toArray();
    assertThatCode(budget::checkCapacity).doesNotThrowAnyException();

    IntStream.of(counterIndexes).forEach(budget::removeEvent);
    addEventsOfDistinctOrgs(LIMIT);
    assertThatThrownBy(budget::checkCapacity).isInstanceOf(Problem.class);
  }

  private int[] addEventsOfDistinctOrgs(int count) {
    return IntStream.range(0, count).map(index -> budget.addEvent("org-" + index)).toArray();
  }
}
