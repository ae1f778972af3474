package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Starts the moves of a drain at an even pace. Many successors together accept keys faster than one
 * core can release them, and writes to the released keys would wait behind that work.
 */
final class DrainSchedule<T> {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(20);

  /** About 3 s, which leaves room for the last handoffs and the seal within 5 s. */
  private static final int MAX_STEP_COUNT = 150;

  /** A drain with few keys ends sooner, at 1,500 keys/s. */
  private static final int MIN_MOVES_PER_STEP = 30;

  /**
   * Successors take turns with this many moves. In a large fleet that is about one turn each, so
   * connections open evenly and each carries few messages; in a small one, all work in parallel.
   */
  private static final int MOVES_PER_TURN = 16;

  /** A late step catches up, but a stall is not followed by a burst. */
  private static final int MAX_CATCH_UP_FACTOR = 3;

  private final LongSupplier clock;
  private final IntPredicate isCongested;
  private final BiConsumer<Long, Runnable> timer;
  private final Consumer<T> onTurn;
  private final Queue<T> waitingMoves = new ArrayDeque<>();
  private int movesPerStep;
  private long lastStepNanos;

  /**
   * Creates a schedule.
   *
   * @param timer runs a task after a delay in nanoseconds
   * @param isCongested given the number of moves that have not started, returns whether to skip a
   *     step
   */
  DrainSchedule(
      LongSupplier clock,
      BiConsumer<Long, Runnable> timer,
      IntPredicate isCongested,
      Consumer<T> onTurn) {
    this.clock = clock;
    this.isCongested = isCongested;
    this.timer = timer;
    this.onTurn = onTurn;
  }

  void start(Collection<T> moves, ToLongFunction<T> getSuccessorLogId) {
    Map<Long, Queue<T>> movesBySuccessor = new LinkedHashMap<>();
    for (T move : moves) {
      movesBySuccessor
          .computeIfAbsent(getSuccessorLogId.applyAsLong(move), unused -> new ArrayDeque<>())
          .add(move);
    }
    while (!movesBySuccessor.isEmpty()) {
      for (Queue<T> queue : movesBySuccessor.values()) {
        for (int count = 0; count < MOVES_PER_TURN && !queue.isEmpty(); count++) {
          waitingMoves.add(queue.remove());
        }
      }
      movesBySuccessor.values().removeIf(Queue::isEmpty);
    }
    movesPerStep = Math.max(MIN_MOVES_PER_STEP, moves.size() / MAX_STEP_COUNT + 1);
    lastStepNanos = clock.getAsLong() - STEP_NANOS;
    runStep();
  }

  private void runStep() {
    long nowNanos = clock.getAsLong();
    long elapsedNanos = Math.min(nowNanos - lastStepNanos, MAX_CATCH_UP_FACTOR * STEP_NANOS);
    lastStepNanos = nowNanos;
    long moveCount =
        isCongested.test(waitingMoves.size()) ? 0 : movesPerStep * elapsedNanos / STEP_NANOS;
    for (int count = 0; count < moveCount && !waitingMoves.isEmpty(); count++) {
      onTurn.accept(waitingMoves.remove());
    }
    if (!waitingMoves.isEmpty()) {
      timer.accept(STEP_NANOS, this::runStep);
    }
  }
}
