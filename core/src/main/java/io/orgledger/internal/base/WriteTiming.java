package io.orgledger.internal.base;

import java.util.List;

/**
 * Divides the time of one write among its stages. The write is always in exactly one, so they add
 * up to its latency. Replicas exchange only durations, and need no common clock.
 */
public final class WriteTiming {
  public static final List<WriteStage> STAGES = List.of(WriteStage.values());

  private final long[] stageNanos = new long[STAGES.size()];
  private final int weight;
  private WriteStage stage = WriteStage.QUEUE;
  private long stageStartNanos;
  private long holderLogId;
  private long writerLogId;

  /** {@code weight} is the number of writes that it represents, or 0 if it is only traced. */
  public WriteTiming(long startNanos, int weight) {
    stageStartNanos = startNanos;
    this.weight = weight;
  }

  /** Ends the current stage at {@code nanos}, or at its start if that is later. */
  public void enterStage(WriteStage nextStage, long nanos) {
    long durationNanos = Math.max(0, nanos - stageStartNanos);
    stageNanos[stage.ordinal()] += durationNanos;
    stageStartNanos += durationNanos;
    stage = nextStage;
  }

  /** Counts the running forward, if any, as a failed attempt, and starts routing. */
  public void restartRouting(long nowNanos) {
    if (stage == WriteStage.FORWARD) {
      stage = WriteStage.RETRY;
    }
    enterStage(WriteStage.QUEUE, nowNanos);
  }

  /** Divides the time since the write was applied, which may be later than {@code commit}. */
  public void addCommit(CommitTiming commit) {
    if (commit.savedNanos() - stageStartNanos < 0) {
      return;
    }
    long putStartNanos = commit.savedNanos() - commit.putNanos();
    writerLogId = commit.writerLogId();
    if (writerLogId == 0) {
      enterStage(WriteStage.FALLBACK_WAIT, commit.builtNanos());
      enterStage(WriteStage.ROOT_PUT, putStartNanos);
    } else {
      enterStage(WriteStage.STREAM_TRAVEL, commit.builtNanos());
      enterStage(WriteStage.SLOT_WAIT, putStartNanos - commit.slotWaitNanos());
      enterStage(WriteStage.SEGMENT_PUT, putStartNanos);
    }
    enterStage(WriteStage.ANSWER, commit.savedNanos());
  }

  /**
   * Moves the time that a peer reports out of the forward. An answer to an earlier attempt covers
   * the retries too.
   */
  public void addPeerStages(List<Integer> stageMicros, boolean isLatestAttempt, long nowNanos) {
    enterStage(WriteStage.ANSWER, nowNanos);
    int forwardIndex = WriteStage.FORWARD.ordinal();
    long remainingNanos = stageNanos[forwardIndex];
    stageNanos[forwardIndex] = 0;
    if (!isLatestAttempt) {
      remainingNanos += stageNanos[WriteStage.RETRY.ordinal()];
      stageNanos[WriteStage.RETRY.ordinal()] = 0;
    }
    for (int index = 0; index < Math.min(stageNanos.length, stageMicros.size()); index++) {
      long nanos = Math.min(remainingNanos, 1000 * Integer.toUnsignedLong(stageMicros.get(index)));
      stageNanos[index] += nanos;
      remainingNanos -= nanos;
    }
    stageNanos[forwardIndex] += remainingNanos;
  }

  public WriteStage getStage() {
    return stage;
  }

  /** Returns the time in {@code endedStage}, without that since it was last entered. */
  public long getNanos(WriteStage endedStage) {
    return stageNanos[endedStage.ordinal()];
  }

  public long getTotalNanos() {
    long totalNanos = 0;
    for (long nanos : stageNanos) {
      totalNanos += nanos;
    }
    return totalNanos;
  }

  /** Returns whether the write has waited for a handoff or another takeover of its key. */
  public boolean hasWaitedForKey() {
    return getNanos(WriteStage.KEY_WAIT) > 0 || getNanos(WriteStage.HEAD_PUT) > 0;
  }

  public int getWeight() {
    return weight;
  }

  /** Returns 0 unless a peer has answered. */
  public long getHolderLogId() {
    return holderLogId;
  }

  /** Returns 0 unless a stream has saved the write. */
  public long getWriterLogId() {
    return writerLogId;
  }

  public void setLogIds(long newHolderLogId, long newWriterLogId) {
    holderLogId = newHolderLogId;
    writerLogId = newWriterLogId;
  }
}
