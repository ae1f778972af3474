package io.orgledger.internal.engine;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.OwnershipMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Passes tasks from one engine's thread to another's. Confined to the sending thread. */
final class Mailbox {
  private final Scheduler sender;
  private final Executor executor;
  private final Executor urgentExecutor;
  private List<Runnable> batch = new ArrayList<>();

  Mailbox(Scheduler sender, Executor executor, Executor urgentExecutor) {
    this.sender = sender;
    this.executor = executor;
    this.urgentExecutor = urgentExecutor;
  }

  /** Runs {@code task} after all tasks that were posted before. */
  void post(Runnable task) {
    flushBatch();
    executor.execute(task);
  }

  /** Like {@link #post}, but the tasks of one turn share a lock and a wake-up. */
  void postInBatch(Runnable task) {
    if (batch.isEmpty()) {
      sender.execute(this::flushBatch);
    }
    batch.add(task);
  }

  /** Runs {@code task} ahead of the receiver's queued work. */
  void postUrgently(Runnable task) {
    urgentExecutor.execute(task);
  }

  /** Runs {@code delivery} with the priority that {@code message} has on the network. */
  void postMessage(OwnershipMessage message, Runnable delivery) {
    if (message.hasStream()) {
      postUrgently(delivery);
    } else {
      post(delivery);
    }
  }

  private void flushBatch() {
    if (!batch.isEmpty()) {
      List<Runnable> tasks = batch;
      batch = new ArrayList<>();
      executor.execute(() -> tasks.forEach(Runnable::run));
    }
  }
}
