package io.orgledger.internal.loop;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Blocking waits for start-up and shutdown, which run on the application's thread. */
public final class Futures {
  /** Exceeds the store's own timeout, and only expires if the event loop has stopped. */
  private static final long CALLBACK_TIMEOUT_SECONDS = 30;

  /** Lets a failing request report its cause. */
  private static final long INTERRUPTED_TIMEOUT_SECONDS = 1;

  private Futures() {}

  /** Returns the result, or throws {@link UncheckedIOException} that names {@code action}. */
  public static <T> T awaitResult(CompletionStage<T> stage, String action) {
    try {
      return stage.toCompletableFuture().join();
    } catch (CompletionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      String message = "cannot " + action + ": " + describeError(cause);
      throw new UncheckedIOException(message, new IOException(message, cause));
    }
  }

  /**
   * Like {@link #awaitResult}, for the callback of an event loop, which never runs if that loop is
   * closed. Whoever closes it interrupts this thread, which shortens the timeout.
   */
  public static <T> T awaitCallback(CompletableFuture<T> future, String action) {
    try {
      return future.orTimeout(CALLBACK_TIMEOUT_SECONDS, SECONDS).get();
    } catch (ExecutionException e) {
      return awaitResult(future, action);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return awaitResult(future.orTimeout(INTERRUPTED_TIMEOUT_SECONDS, SECONDS), action);
    }
  }

  /**
   * Runs a blocking task for each index of the range, the first on this thread and each other on
   * its own. Throws the failure with the lowest index. Passes an interrupt on to the other threads.
   */
  public static void runConcurrently(int startIndex, int endIndex, IntConsumer task) {
    List<Thread> threads = new ArrayList<>();
    List<CompletableFuture<Void>> laterTasks =
        IntStream.range(startIndex + 1, endIndex)
            .mapToObj(
                index ->
                    CompletableFuture.runAsync(
                        () -> task.accept(index), body -> threads.add(startDaemonThread(body))))
            .toList();
    try {
      if (startIndex < endIndex) {
        task.accept(startIndex);
      }
      laterTasks.forEach(laterTask -> joinTask(laterTask, threads));
    } finally {
      if (Thread.currentThread().isInterrupted()) {
        threads.forEach(Thread::interrupt);
      }
    }
  }

  private static void joinTask(CompletableFuture<Void> task, List<Thread> threads) {
    try {
      task.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      threads.forEach(Thread::interrupt);
    } catch (ExecutionException thrownBelow) {
      // The join reports it.
    }
    try {
      task.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static Thread startDaemonThread(Runnable task) {
    Thread thread = new Thread(task, "orgledger-start");
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  /** Includes the causes, since Vert.x reports every failed TLS handshake with the same message. */
  public static String describeError(Throwable error) {
    String message =
        Objects.requireNonNullElse(error.getMessage(), error.getClass().getSimpleName());
    for (Throwable cause = error.getCause(); cause != null; cause = cause.getCause()) {
      if (cause.getMessage() != null && !message.contains(cause.getMessage())) {
        message += ": " + cause.getMessage();
      }
    }
    return message;
  }

  public static UncheckedIOException newFailure(String message) {
    return new UncheckedIOException(message, new IOException(message));
  }
}
