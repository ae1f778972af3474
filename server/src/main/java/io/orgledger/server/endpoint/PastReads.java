package io.orgledger.server.endpoint;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.PastPoint;
import io.orgledger.api.RejectedException;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Timestamps;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.Problem;
import java.time.Instant;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The parameters and errors of the reads that use the change history. */
final class PastReads {
  static final String TIME_PARAMETER = "as_of";
  static final String VERSION_PARAMETER = "as_of_version";

  private PastReads() {}

  /** Returns the state that the request selects, or null for the current one. */
  static @Nullable PastPoint findPoint(Exchange exchange) {
    Instant time = findTime(exchange, TIME_PARAMETER);
    Long version = findVersion(exchange, VERSION_PARAMETER);
    if (time != null && version != null) {
      throw new InvalidInputException("give either as_of or as_of_version");
    }
    if (time != null) {
      return PastPoint.ofTime(time);
    }
    return version == null ? null : PastPoint.ofVersion(version);
  }

  /** Returns null for a parameter that is absent or empty. */
  static @Nullable String findParameter(Exchange exchange, String name) {
    String text = exchange.getQueryParameter(name);
    return text == null || text.isEmpty() ? null : text;
  }

  static @Nullable Instant findTime(Exchange exchange, String name) {
    String text = findParameter(exchange, name);
    // The unescaped plus sign of an offset arrives as a space.
    return text == null
        ? null
        : Timestamps.parseTimestamp(name, text.replaceFirst("(?<=:[0-9.]{2,20}) (?=[0-9])", "+"));
  }

  static @Nullable Long findVersion(Exchange exchange, String name) {
    String text = findParameter(exchange, name);
    if (text != null && !text.matches("[0-9]{1,18}")) {
      throw new InvalidInputException(name, "be an integer of at least 0", text);
    }
    return text == null ? null : Long.valueOf(text);
  }

  /** Returns {@code read} with the request's timeout, and with its rejection as a problem. */
  static <T> CompletableFuture<T> convertFailure(Exchange exchange, CompletableFuture<T> read) {
    return exchange
        .limitRead(read)
        .exceptionallyCompose(
            failure -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (cause instanceof CancellationException) {
                return CompletableFuture.failedFuture(
                    new Problem(503, ErrorCodes.UNAVAILABLE, "the connection has closed"));
              }
              return CompletableFuture.failedFuture(
                  cause instanceof RejectedException rejection
                      ? new Problem(
                          RejectionStatuses.getStatus(rejection.getCode()),
                          rejection.getCode(),
                          String.valueOf(rejection.getMessage()))
                      : failure);
            });
  }
}
