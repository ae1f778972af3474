package io.orgledger.server.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventBudgetTest {
  private static final int LIMIT = 160;

  private long nowNanos;
  private final EventBudget budget = new EventBudget(LIMIT, () -> nowNanos);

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

  @Test
  void admitsBurstButLowersTheLimitWhileBacklogLasts() {
    int[] counterIndexes = addEventsOfDistinctOrgs(LIMIT / 2);
    advanceWindow();
    assertThatCode(budget::checkCapacity).doesNotThrowAnyException();
    advanceWindow();
    assertThatThrownBy(budget::checkCapacity).isInstanceOf(Problem.class);

    IntStream.of(counterIndexes).forEach(budget::removeEvent);
    advanceWindow();
    addEventsOfDistinctOrgs(LIMIT - 1);
    assertThatCode(budget::checkCapacity).doesNotThrowAnyException();
  }

  @Test
  void keepsTheLimitWhileEventsAreAnsweredQuickly() {
    addEventsOfDistinctOrgs(LIMIT - 1);
    for (int window = 0; window < 4; window++) {
      IntStream.range(0, LIMIT).forEach(index -> budget.removeEvent(budget.addEvent("quick")));
      advanceWindow();
      assertThatCode(budget::checkCapacity).doesNotThrowAnyException();
    }
  }

  @Test
  void lowersTheLimitOnlyAfterAStallOfSeveralSeconds() {
    addEventsOfDistinctOrgs(LIMIT / 2);
    IntStream.range(0, LIMIT).forEach(index -> budget.removeEvent(budget.addEvent("quick")));
    // The limit starts at 192, and the seventeenth window lowers it below the 80 waiting events.
    for (int window = 0; window < 16; window++) {
      advanceWindow();
      assertThatCode(budget::checkCapacity).doesNotThrowAnyException();
    }

    advanceWindow();
    assertThatThrownBy(budget::checkCapacity).isInstanceOf(Problem.class);
  }

  private void advanceWindow() {
    nowNanos += 250_000_000;
  }

  private int[] addEventsOfDistinctOrgs(int count) {
    return IntStream.range(0, count).map(index -> budget.addEvent("org-" + index)).toArray();
  }
}
