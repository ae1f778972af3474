package io.orgledger.internal.embedded;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.api.OrgledgerException;
import io.orgledger.internal.embedded.Environment.Adapters;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/** Opens a replica's adapters on a thread of its own, so that the start timeout covers that. */
final class AdapterOpener {
  /** After an interrupt, a failing store request is not retried, and its error names the cause. */
  private static final long INTERRUPT_TIMEOUT_MILLIS = 250;

  private final FutureTask<Adapters> task;
  private final Thread thread;

  AdapterOpener(Callable<Adapters> openAdapters) {
    task = new FutureTask<>(openAdapters);
    thread = new Thread(task, "orgledger-start");
    thread.setDaemon(true);
  }

  /**
   * Fails once {@code closeRequest} is complete. If this throws, the caller must close the event
   * loop, which ends all further requests.
   */
  Adapters waitForAdapters(ReplicaSettings settings, CompletableFuture<Void> closeRequest) {
    thread.start();
    closeRequest.thenRun(() -> task.cancel(/* mayInterruptIfRunning= */ true));
    try {
      return waitForTask(settings.startTimeout().toNanos());
    } catch (CancellationException e) {
      throw createCancellation(settings);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new OrgledgerException(
              OrgledgerException.Reason.STOPPED,
              "replica " + settings.name() + " cannot start: " + e.getCause(),
              e.getCause());
    } catch (InterruptedException e) {
      thread.interrupt();
      Thread.currentThread().interrupt();
      throw new OrgledgerException(
          OrgledgerException.Reason.STOPPED,
          "the start of replica " + settings.name() + " was interrupted",
          e);
    } catch (TimeoutException e) {
      throw new OrgledgerException(
          OrgledgerException.Reason.TIMEOUT,
          "replica "
              + settings.name()
              + " did not open its store within "
              + settings.startTimeout(),
          null);
    }
  }

  static OrgledgerException createCancellation(ReplicaSettings settings) {
    return new OrgledgerException(
        OrgledgerException.Reason.STOPPED,
        "replica " + settings.name() + " was closed during its start",
        null);
  }

  private Adapters waitForTask(long timeoutNanos)
      throws ExecutionException, InterruptedException, TimeoutException {
    try {
      return task.get(timeoutNanos, NANOSECONDS);
    } catch (TimeoutException e) {
      thread.interrupt();
      return task.get(INTERRUPT_TIMEOUT_MILLIS, MILLISECONDS);
    }
  }
}
