package io.orgledger.server.endpoint;

import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.PastPoint;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.Replica;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.history.PastStates;
import io.orgledger.ledger.value.IdempotencyKeys;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.Problem;
import io.orgledger.server.json.UsageJson;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;

/** Runs an operation on the organization in a request's path, and answers with its outcome. */
final class OwnerCalls {
  private static final String KEY_HEADER = "Idempotency-Key";

  private final Replica replica;

  OwnerCalls(Replica replica) {
    this.replica = replica;
  }

  DotSegments getDotSegments() {
    return new DotSegments(replica);
  }

  /** Refuses a request without a key, for a write that a retry would otherwise apply again. */
  static void requireIdempotencyKey(Exchange exchange) {
    if (exchange.getHeader(KEY_HEADER) == null) {
      throw new InvalidInputException(
          "the header " + KEY_HEADER + " is required, so that a retry is not applied twice");
    }
  }

  <I, R> void runQuery(
      Exchange exchange, Query<I, R> query, I input, BiConsumer<JsonWriter, R> putMembers) {
    String org = exchange.getPathParameter("org");
    PastPoint point = PastReads.findPoint(exchange);
    sendQueryResult(
        exchange,
        point == null
            ? replica.query(org, query, input, exchange.getTimeout())
            : PastReads.convertFailure(
                exchange,
                PastStates.queryAt(
                    RequestHistoryReader.openReader(replica, exchange), org, point, query, input)),
        putMembers);
  }

  /** Runs a query whose input is the {@code id} in the path. */
  <R> void queryById(
      Exchange exchange, Query<String, R> query, BiConsumer<JsonWriter, R> putMembers) {
    runQuery(exchange, query, exchange.getPathParameter("id"), putMembers);
  }

  /** Runs a command whose input is the {@code id} in the path. */
  <R> void writeById(
      Exchange exchange, Command<String, R> command, BiConsumer<JsonWriter, R> putMembers) {
    runCommand(exchange, command, exchange.getPathParameter("id"), 200, putMembers);
  }

  static <R> void sendQueryResult(
      Exchange exchange,
      CompletionStage<QueryResult<R>> pendingResult,
      BiConsumer<JsonWriter, R> putMembers) {
    exchange.awaitResult(
        pendingResult,
        result -> {
          Outcome outcome =
              new Outcome(
                  exchange, exchange.getPathParameter("org"), result.round(), result.version());
          switch (result.status()) {
            case OK -> outcome.sendValue(200, result.requireValue(), putMembers);
            case REJECTED -> outcome.sendRejection(result.errorCode(), result.errorMessage());
            case UNAVAILABLE ->
                outcome.sendProblem(503, ErrorCodes.UNAVAILABLE, result.errorMessage());
          }
        });
  }

  <I, R> void runCommand(
      Exchange exchange,
      Command<I, R> command,
      I input,
      int successStatus,
      BiConsumer<JsonWriter, R> putMembers) {
    Write<R> write = createWrite(exchange, exchange.getPathParameter("org"), command, input);
    getDotSegments()
        .checkOrg(
            exchange,
            () ->
                sendWriteResult(
                    exchange,
                    write.key(),
                    replica.submit(write, exchange.getTimeout()),
                    successStatus,
                    putMembers));
  }

  /** Returns a write whose request id is the Idempotency-Key of {@code exchange}. */
  static <I, R> Write<R> createWrite(
      Exchange exchange, String org, Command<I, R> command, I input) {
    return Write.of(org, getRequestId(exchange), command, input);
  }

  static <R> void sendWriteResult(
      Exchange exchange,
      String org,
      CompletionStage<WriteResult<R>> pendingResult,
      int successStatus,
      BiConsumer<JsonWriter, R> putMembers) {
    exchange.awaitResult(
        pendingResult,
        result -> {
          Outcome outcome = new Outcome(exchange, org, result.round(), result.version());
          if (result.replayed()) {
            exchange.putHeader("idempotent-replayed", "true");
          }
          if (result.isSaved() && result.errorCode().equals(ErrorCodes.ERASED)) {
            outcome.sendProblem(410, ErrorCodes.ERASED, result.errorMessage());
            return;
          }
          switch (result.status()) {
            case SAVED, DUPLICATE ->
                outcome.sendValue(successStatus, result.requireValue(), putMembers);
            case REJECTED -> outcome.sendRejection(result.errorCode(), result.errorMessage());
            case UNAVAILABLE ->
                outcome.sendProblem(503, ErrorCodes.UNAVAILABLE, result.errorMessage());
            case UNKNOWN -> outcome.sendProblem(504, ErrorCodes.UNKNOWN, result.errorMessage());
          }
        });
  }

  private static RequestId getRequestId(Exchange exchange) {
    String header = exchange.getHeader(KEY_HEADER);
    if (header == null) {
      return RequestId.random();
    }
    // The IETF draft quotes the key; most clients do not.
    boolean isQuoted = header.length() >= 2 && header.startsWith("\"") && header.endsWith("\"");
    String key = isQuoted ? header.substring(1, header.length() - 1) : header;
    // A header arrives as ISO 8859-1, so its length is its byte count.
    if (key.isEmpty() || key.length() > Identifiers.MAX_BYTES) {
      throw new InvalidInputException(
          KEY_HEADER, "have 1 to " + Identifiers.MAX_BYTES + " bytes", key);
    }
    return IdempotencyKeys.toRequestId(key);
  }

  /** Where in an organization's history a request was answered. */
  private record Outcome(Exchange exchange, String org, long round, long version) {
    <R> void sendValue(int status, R value, BiConsumer<JsonWriter, R> putMembers) {
      exchange.renderJson(status, json -> putMembers.accept(putPosition(json), value));
    }

    void sendRejection(String code, String message) {
      sendProblem(RejectionStatuses.getStatus(code), code, message);
    }

    void sendProblem(int status, String code, String message) {
      exchange.sendProblem(
          status, putPosition(Exchange.beginProblem(new Problem(status, code, message))));
    }

    private JsonWriter putPosition(JsonWriter json) {
      return UsageJson.putPosition(json, org, round, version);
    }
  }
}
