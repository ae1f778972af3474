package io.orgledger.internal.loop;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Blocking waits for start-up and shutdown, which run on the application's thread. */
public final class Futures {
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
   * Runs a blocking task for each index of the range, the first on this thread and each other on
   * its own. Throws the failure with the lowest index.
   */
  public static void runConcurrently(int startIndex, int endIndex, IntConsumer task) {
    List<CompletableFuture<Void>> laterTasks =
        IntStream.range(startIndex + 1, endIndex)
            .mapToObj(
                index ->
                    CompletableFuture.runAsync(
                        () -> task.accept(index), Futures::startDaemonThread))
            .toList();
    if (startIndex < endIndex) {
      task.accept(startIndex);
    }
    try {
      laterTasks.forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static void startDaemonThread(Runnable task) {
    Thread thread = new Thread(task, "orgledger-start");
    thread.setDaemon(true);
    thread.start();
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
