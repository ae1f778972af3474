package io.orgledger.testkit.simulation.deploy;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntFunction;

/** Finds the writes whose lifetime overlaps the two seconds around a round change of their key. */
final class HandoffRecorder {
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  private final IntFunction<MoveCause> causeFinder;
  private final long[] rounds;
  private final long[] lastAnswerNanos;
  private final Map<Integer, Change> latestChanges = new HashMap<>();
  private final Queue<AnsweredWrite> recentWrites = new ArrayDeque<>();

  private record Change(long timeNanos, boolean bracketed, MoveCause cause) {}

  private record AnsweredWrite(
      int keyIndex, long startNanos, long answerNanos, PhaseStatistics phase) {}

  HandoffRecorder(int keyCount, IntFunction<MoveCause> causeFinder) {
    this.causeFinder = causeFinder;
    rounds = new long[keyCount];
    lastAnswerNanos = new long[keyCount];
  }

  /** Records an answer; {@code round} is 0 if the write failed. */
  void addWrite(
      int keyIndex, long round, long startNanos, long answerNanos, PhaseStatistics phase) {
    classifyWritesBefore(answerNanos - WINDOW_NANOS);
    if (round > rounds[keyIndex]) {
      if (rounds[keyIndex] > 0) {
        boolean bracketed = startNanos - lastAnswerNanos[keyIndex] <= WINDOW_NANOS;
        latestChanges.put(
            keyIndex, new Change(answerNanos, bracketed, causeFinder.apply(keyIndex)));
      }
      rounds[keyIndex] = round;
    }
    lastAnswerNanos[keyIndex] = answerNanos;
    recentWrites.add(new AnsweredWrite(keyIndex, startNanos, answerNanos, phase));
  }

  void classifyWritesBefore(long answerNanos) {
    while (!recentWrites.isEmpty() && recentWrites.element().answerNanos() < answerNanos) {
      AnsweredWrite write = recentWrites.remove();
      Change change = latestChanges.get(write.keyIndex());
      if (change != null && change.timeNanos() >= write.startNanos() - WINDOW_NANOS) {
        long latencyNanos = write.answerNanos() - write.startNanos();
        write.phase().getHandoffWrites().addLatency(latencyNanos);
        write.phase().getHandoffWrites(change.cause()).addLatency(latencyNanos);
        if (change.bracketed()) {
          write.phase().getBracketedWrites().addLatency(latencyNanos);
          write.phase().getBracketedWrites(change.cause()).addLatency(latencyNanos);
        }
      }
    }
  }
}
