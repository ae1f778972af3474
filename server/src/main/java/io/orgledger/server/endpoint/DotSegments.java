package io.orgledger.server.endpoint;

import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.Problem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps HTTP requests from creating anything named {@code .} or {@code ..}. Clients and proxies
 * remove such a segment from a path, even if it is percent-encoded, and so address another
 * resource. A name that the library or an import has stored stays usable.
 */
record DotSegments(Replica replica) {
  /** The outcome of looking up a name. {@code errorCode} is empty if the name is stored. */
  record Lookup(String errorCode, String errorMessage) {
    private static final Lookup STORED = new Lookup("", "");

    boolean isStored() {
      return errorCode.isEmpty();
    }

    /** Returns whether the name is known to be new, as opposed to the lookup having failed. */
    boolean isNew() {
      return errorCode.equals(ErrorCodes.INVALID);
    }
  }

  static boolean isDotSegment(String name) {
    return name.length() <= 2 && (name.equals(".") || name.equals(".."));
  }

  CompletableFuture<Lookup> lookUpOrg(String org, Duration timeout) {
    return replica
        .query(org, Organizations.IS_PAUSED, Empty.INSTANCE, timeout)
        .thenApply(result -> toLookup("organization", org, result));
  }

  /** Runs {@code write} unless it would create the organization in the path as a dot segment. */
  void checkOrg(Exchange exchange, Runnable write) {
    String org = exchange.getPathParameter("org");
    if (isDotSegment(org)) {
      runIfStored(exchange, List.of(lookUpOrg(org, exchange.getTimeout())), write);
    } else {
      write.run();
    }
  }

  /** Runs {@code write} unless one of {@code names} is a dot segment that {@code query} lacks. */
  void checkNames(
      Exchange exchange,
      String kind,
      Query<String, ?> query,
      Stream<String> names,
      Runnable write) {
    String org = exchange.getPathParameter("org");
    runIfStored(
        exchange,
        names
            .filter(DotSegments::isDotSegment)
            .distinct()
            .map(
                name ->
                    replica
                        .query(org, query, name, exchange.getTimeout())
                        .thenApply(result -> toLookup(kind, name, result)))
            .toList(),
        write);
  }

  private static void runIfStored(
      Exchange exchange, List<CompletableFuture<Lookup>> lookups, Runnable write) {
    if (lookups.isEmpty()) {
      write.run();
      return;
    }
    exchange.awaitResult(
        lookups.get(0),
        lookup -> {
          if (lookup.isNew()) {
            throw new InvalidInputException(lookup.errorMessage());
          }
          if (!lookup.isStored()) {
            throw new Problem(503, ErrorCodes.UNAVAILABLE, lookup.errorMessage());
          }
          runIfStored(exchange, lookups.subList(1, lookups.size()), write);
        });
  }

  private static Lookup toLookup(String kind, String name, QueryResult<?> result) {
    boolean isRead = result.status() == QueryResult.Status.OK;
    if (isRead && result.version() > 0) {
      return Lookup.STORED;
    }
    if (isRead || result.errorCode().equals(Rejections.NOT_FOUND)) {
      return new Lookup(
          ErrorCodes.INVALID,
          "a new "
              + kind
              + " must not be named "
              + InvalidInputException.quoteText(name)
              + ", because HTTP clients remove that segment from a path");
    }
    return new Lookup(result.errorCode(), result.errorMessage());
  }
}
