package io.orgledger.internal.base;

/** Runs a callback once all of several concurrent tasks have ended. Confined to one thread. */
public final class Barrier {
  private final Runnable onDone;
  private int remainingCount = 1;

  public Barrier(Runnable onDone) {
    this.onDone = onDone;
  }

  /** Returns the action that the task runs at its end, once. */
  public Runnable addTask() {
    remainingCount++;
    return this::countDown;
  }

  /** Must follow the last {@link #addTask}. Runs the callback if all tasks have ended. */
  public void finishAdding() {
    countDown();
  }

  private void countDown() {
    if (--remainingCount == 0) {
      onDone.run();
    }
  }
}
