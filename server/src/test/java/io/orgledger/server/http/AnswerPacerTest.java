package io.orgledger.server.http;

import static io.orgledger.server.http.AnswerPacer.ANSWERS_PER_TURN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class AnswerPacerTest {
  private final Queue<Runnable> turns = new ArrayDeque<>();
  private boolean isMemoryContended;
  private final AnswerPacer pacer = new AnswerPacer(turns::add, () -> isMemoryContended);
  private int sentCount;

  @Test
  void drainsBacklogOverSeveralTurnsAndThenStops() {
    sendAnswers("hot", 3 * ANSWERS_PER_TURN);
    for (int turnCount = 1; turnCount < 3; turnCount++) {
      assertThat(sentCount).isEqualTo(turnCount * ANSWERS_PER_TURN);
      turns.remove().run();
    }
    sendAnswers("hot", 1);

    assertThat(sentCount).isEqualTo(3 * ANSWERS_PER_TURN + 1);
    assertThat(turns).isEmpty();
  }

  @Test
  void givesBackloggedKeyAsManyAnswersAsWereSentWithoutDelay() {
    sendAnswers("hot", 5000);
    for (int index = 0; index < 1000; index++) {
      sendAnswers("key-" + index, 1);
    }
    turns.remove().run();

    assertThat(sentCount).isEqualTo(2 * (ANSWERS_PER_TURN + 1000));
  }

  @Test
  void sendsWholeBacklogIfMemoryIsContended() {
    sendAnswers("hot", 5000);
    isMemoryContended = true;
    turns.remove().run();

    assertThat(sentCount).isEqualTo(5000);
  }

  @Test
  void countsAnswersByWeight() {
    for (int index = 0; index < 10; index++) {
      pacer.sendAnswer("hot", ANSWERS_PER_TURN / 2, () -> sentCount++);
    }
    assertThat(sentCount).isEqualTo(2);
    turns.remove().run();

    assertThat(sentCount).isEqualTo(4);
  }

  private void sendAnswers(String key, int answerCount) {
    for (int index = 0; index < answerCount; index++) {
      pacer.sendAnswer(key, 1, () -> sentCount++);
    }
  }
}
