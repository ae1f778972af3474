package io.orgledger.internal.page;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The uncached reads of one traversal, a few at a time. The read that was added last starts first,
 * so the traversal is depth-first, which bounds what it keeps in memory.
 */
public final class PageReadStack {
  static final int MAX_RUNNING_COUNT = 8;

  private final PageStore pages;
  private final Runnable onIdle;
  private final Deque<Runnable> waitingReads = new ArrayDeque<>();
  private int runningCount;

  /** {@code onIdle} runs whenever no read or task is left. */
  public PageReadStack(PageStore pages, Runnable onIdle) {
    this.pages = pages;
    this.onIdle = onIdle;
  }

  /** Adds a read, which starts in {@link #startReads} or after the current callback. */
  public void pushRead(
      PageAddress address, Consumer<Page> onLoaded, Consumer<PageFailure> onFailure) {
    waitingReads.push(
        () ->
            pages.read(
                address,
                page -> {
                  onLoaded.accept(page);
                  finishTask();
                },
                failure -> {
                  onFailure.accept(failure);
                  finishTask();
                }));
  }

  public void startReads() {
    while (runningCount < MAX_RUNNING_COUNT && !waitingReads.isEmpty()) {
      runningCount++;
      waitingReads.pop().run();
    }
    if (runningCount == 0) {
      onIdle.run();
    }
  }

  /** Counts other work as a running read until {@link #finishTask}, since it may add reads. */
  public void beginTask() {
    runningCount++;
  }

  public void finishTask() {
    runningCount--;
    startReads();
  }
}
