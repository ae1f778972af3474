package io.orgledger.server.http;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Limits the answers of one key in each turn of an event loop. Confined to that loop.
 *
 * <p>The loop reads its ready connections in turn, and knows a request's key only afterwards. With
 * thousands of busy connections, every request would wait for all of them, in the kernel. A
 * connection sends nothing before its answer, so pacing the answers moves that queue here, where
 * other keys pass it.
 */
final class AnswerPacer {
  static final int ANSWERS_PER_TURN = 256;

  /** Reading or sending this much costs about as much as a small answer. */
  static final int BYTES_PER_ANSWER = 2 << 10;

  private final Executor nextTurn;
  private final BooleanSupplier isMemoryContended;
  private final Map<String, Integer> sentCountsByKey = new HashMap<>();
  private final Map<String, Queue<Answer>> backlogsByKey = new HashMap<>();
  private int sentCount;
  private boolean isTurnScheduled;

  private record Answer(int weight, Runnable sender) {}

  /** {@code nextTurn} runs a task after the loop has next read its connections. */
  AnswerPacer(Executor nextTurn, BooleanSupplier isMemoryContended) {
    this.nextTurn = nextTurn;
    this.isMemoryContended = isMemoryContended;
  }

  /**
   * Runs {@code sender}, which must not throw, now or in a later turn. It counts as {@code weight}
   * answers.
   */
  void sendAnswer(String key, int weight, Runnable sender) {
    if (backlogsByKey.containsKey(key)
        || sentCountsByKey.merge(key, weight, Integer::sum) > ANSWERS_PER_TURN) {
      backlogsByKey
          .computeIfAbsent(key, unused -> new ArrayDeque<>())
          .add(new Answer(weight, sender));
      scheduleTurn();
      return;
    }
    sentCount += weight;
    if (sentCount >= ANSWERS_PER_TURN) {
      scheduleTurn();
    }
    sender.run();
  }

  private void scheduleTurn() {
    if (!isTurnScheduled) {
      isTurnScheduled = true;
      nextTurn.execute(this::runTurn);
    }
  }

  private void runTurn() {
    // A key may send as many as the others did, so their long turns do not starve it.
    int limit =
        isMemoryContended.getAsBoolean()
            ? Integer.MAX_VALUE
            : Math.max(ANSWERS_PER_TURN, sentCount);
    isTurnScheduled = false;
    sentCount = 0;
    sentCountsByKey.clear();
    List<Runnable> senders = new ArrayList<>();
    for (Queue<Answer> backlog : backlogsByKey.values()) {
      for (int count = 0; count < limit && !backlog.isEmpty(); ) {
        Answer answer = backlog.remove();
        count += answer.weight();
        senders.add(answer.sender());
      }
    }
    backlogsByKey.values().removeIf(Queue::isEmpty);
    if (!backlogsByKey.isEmpty()) {
      scheduleTurn();
    }
    senders.forEach(Runnable::run);
  }
}
