package io.orgledger.internal.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;

/** Blocking waits for start-up and shutdown, which run on the application's thread. */
final class Futures {
  private Futures() {}

  /** Returns the result, or throws {@link UncheckedIOException} that names {@code action}. */
  static <T> T awaitResult(CompletionStage<T> stage, String action) {
    try {
      return stage.toCompletableFuture().join();
    } catch (CompletionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      String message = "cannot " + action + ": " + describeError(cause);
      throw new UncheckedIOException(message, new IOException(message, cause));
    }
  }

  /** Includes the cause, since Vert.x reports every failed TLS handshake with the same message. */
  static String describeError(Throwable error) {
    String message =
        Objects.requireNonNullElse(error.getMessage(), error.getClass().getSimpleName());
    String causeMessage = error.getCause() == null ? null : error.getCause().getMessage();
    return causeMessage == null || message.contains(causeMessage)
        ? message
        : message + ": " + causeMessage;
  }

  static UncheckedIOException newFailure(String message) {
    return new UncheckedIOException(message, new IOException(message));
  }
}
