package io.orgledger.internal.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Holds back reads (rules 7 and 17) and uploads (rule 20) until a store request shows one log open.
 * That request is a batch or root that the commit path sends anyway, or else a read of the root.
 */
public final class ReadBarrier {
  /** Shorter than the time for which a replica must be silent before its peers seal its log. */
  private static final long RECENTLY_OPEN_NANOS = MILLISECONDS.toNanos(500);

  /** An upload renews an older confirmation, so that the next segment need not wait for a read. */
  private static final long RENEWAL_AGE_NANOS = MILLISECONDS.toNanos(400);

  private final long logId;
  private final Scheduler scheduler;
  private final Lifetime lifetime;
  private final RootWriter rootWriter;
  private final CommitPath commitPath;
  private final Queue<Runnable> recentlyOpenCallbacks = new ArrayDeque<>();
  private final Map<Object, Runnable> closeCallbacks = new LinkedHashMap<>();

  /** The callbacks that wait for a request that has not begun. */
  private List<Runnable> waitingCallbacks = new ArrayList<>();

  /** The start of the latest request that showed the log open. */
  private long confirmedNanos;

  private boolean readingRoot;
  private boolean renewing;

  /** The sender of the batches and roots that confirm the log. */
  interface CommitPath {
    /** Schedules the next request, given the result of {@link ReadBarrier#needsRequest}. */
    void scheduleRequests();
  }

  ReadBarrier(
      long logId,
      Scheduler scheduler,
      Lifetime lifetime,
      RootWriter rootWriter,
      CommitPath commitPath) {
    this.logId = logId;
    this.scheduler = scheduler;
    this.lifetime = lifetime;
    this.rootWriter = rootWriter;
    this.commitPath = commitPath;
    confirmedNanos = scheduler.getNanos();
  }

  long getLogId() {
    return logId;
  }

  /** Runs {@code onOpen} when a request that begins after this call shows the log open. */
  void confirmOpen(Runnable onOpen) {
    waitingCallbacks.add(onOpen);
    commitPath.scheduleRequests();
  }

  /** Like {@link #confirmOpen(Runnable)}, but runs {@code onClosed} if the log ends first. */
  void confirmOpen(Runnable onOpen, Runnable onClosed) {
    waitUnlessClosed(this::confirmOpen, onOpen, onClosed);
  }

  /**
   * Like {@link #confirmOpen(Runnable)}, but with a read of its own. That is faster than a commit,
   * which waits in the queue of a saturated link.
   */
  void confirmOpenByRead(Runnable onOpen) {
    if (!rootWriter.hasSavedRoot()) {
      confirmOpen(onOpen);
      return;
    }
    long startNanos = scheduler.getNanos();
    rootWriter.readRoot(() -> completeRequest(new ArrayList<>(List.of(onOpen)), startNanos));
  }

  /** Runs {@code task} once a recent request has shown the log open, which under load is now. */
  void runWhenRecentlyOpen(Runnable task, Runnable onClosed) {
    waitUnlessClosed(this::runWhenRecentlyOpen, task, onClosed);
  }

  private void runWhenRecentlyOpen(Runnable task) {
    if (isRecentlyOpen()) {
      task.run();
      if (!renewing && scheduler.getNanos() - confirmedNanos >= RENEWAL_AGE_NANOS) {
        renewing = true;
        confirmOpenByRead(() -> renewing = false);
      }
      return;
    }
    recentlyOpenCallbacks.add(task);
    if (recentlyOpenCallbacks.size() == 1) {
      // A batch could not confirm it, since the task may be the put of that batch's segment.
      confirmOpenByRead(() -> {});
    }
  }

  private void waitUnlessClosed(Consumer<Runnable> check, Runnable onOpen, Runnable onClosed) {
    if (!lifetime.isActive()) {
      scheduler.execute(onClosed);
      return;
    }
    Object waiter = new Object();
    closeCallbacks.put(waiter, onClosed);
    check.accept(
        () -> {
          if (closeCallbacks.remove(waiter) != null) {
            onOpen.run();
          }
        });
  }

  /** Reports the end of the log to the callers that asked for it. */
  void reportClose() {
    closeCallbacks.values().forEach(scheduler::execute);
    closeCallbacks.clear();
  }

  private boolean isRecentlyOpen() {
    return scheduler.getNanos() - confirmedNanos < RECENTLY_OPEN_NANOS;
  }

  boolean needsRequest() {
    return !waitingCallbacks.isEmpty() && !readingRoot;
  }

  /**
   * Returns the callbacks for a request that begins now, to be passed to {@link #completeRequest}.
   */
  List<Runnable> takeCallbacks() {
    List<Runnable> callbacks = waitingCallbacks;
    waitingCallbacks = new ArrayList<>();
    return callbacks;
  }

  void startRootRead() {
    readingRoot = true;
    long startNanos = scheduler.getNanos();
    List<Runnable> callbacks = takeCallbacks();
    rootWriter.readRoot(
        () -> {
          readingRoot = false;
          completeRequest(callbacks, startNanos);
        });
  }

  /** Continues after a request that began at {@code startNanos} has shown the log open. */
  void completeRequest(List<Runnable> callbacks, long startNanos) {
    // A batch can be saved before a request that began earlier ends.
    confirmedNanos += Math.max(0, startNanos - confirmedNanos);
    if (!recentlyOpenCallbacks.isEmpty()) {
      List<Runnable> tasks = List.copyOf(recentlyOpenCallbacks);
      recentlyOpenCallbacks.clear();
      if (isRecentlyOpen()) {
        callbacks.addAll(tasks);
      } else {
        // The response may have waited through a pause. On a slow store the next one is as old.
        confirmOpenByRead(() -> runCallbacks(tasks));
      }
    }
    runCallbacks(callbacks);
    commitPath.scheduleRequests();
  }

  private void runCallbacks(List<Runnable> callbacks) {
    for (int i = 0; i < callbacks.size() && lifetime.isActive(); i++) {
      callbacks.get(i).run();
    }
  }
}
