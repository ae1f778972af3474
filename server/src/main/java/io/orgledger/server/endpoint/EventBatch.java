package io.orgledger.server.endpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Replica;
import io.orgledger.api.Write;
import io.orgledger.api.WriteListener;
import io.orgledger.api.WriteResult;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.server.endpoint.DotSegments.Lookup;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.Problem;
import io.orgledger.server.json.EventBatchParser;
import io.orgledger.server.json.EventBatchParser.ParsedBatch;
import io.orgledger.server.json.ParsedEvent;
import io.orgledger.server.json.ParsedEvent.InvalidEvent;
import io.orgledger.server.json.ParsedEvent.ValidEvent;
import io.orgledger.server.json.UsageJson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One {@code POST /v1/events}, from its body to its last result. Confined to its event loop. */
final class EventBatch implements WriteListener<Empty> {
  private static final String NDJSON = "application/x-ndjson";

  /**
   * A chunk costs a system call and a wake-up of the client, and the results of a batch come from
   * many commits. An event loop under load therefore collects them for a millisecond per this many
   * unanswered events. The last result never waits.
   */
  private static final int EVENTS_PER_CHUNK_DELAY_MILLI = 256;

  private static final int MAX_CHUNK_DELAY_MILLIS = 64;

  /** About this many events take as long to read as one request. */
  private static final int EVENTS_PER_ANSWER_WEIGHT = 8;

  /**
   * The pacing key of all batches of several organizations, which the backlog of one must not
   * delay. Each has the weight 1, so a few connections with large batches never wait.
   */
  private static final String MIXED_BATCH_KEY = "";

  private static final int TYPICAL_IDENTITY_BYTES = 72;
  private static final int TYPICAL_RESULT_BYTES = 128;

  private final Exchange exchange;
  private final EventMetrics metrics;
  // The ids and organizations as one text, since young collections copy what waits for a commit.
  private final JsonWriter identities;
  private final int[] identityOffsets;
  private final WriteResult<?>[] results;
  // Invalid events have no write, so the two lists have different indexes.
  private final int[] eventIndexByWrite;

  /** Without an envelope, the HTTP status sums up the results. */
  private final boolean hasEnvelope;

  private final boolean streaming;
  private final int[] unsentIndexes;

  /** Null for a batch of several organizations. */
  private final @Nullable String pacedOrg;

  private int unsentCount;
  private int pendingCount;

  static void submitEvents(Exchange exchange, Replica replica, EventMetrics metrics) {
    ParsedBatch batch =
        exchange.getHeader("ce-specversion") == null || isStructuredCloudEvent(exchange)
            ? EventBatchParser.parseBatch(exchange.takeBody())
            : EventBatchParser.parseBinaryCloudEvent(
                exchange.takeBody(), name -> exchange.getDecodedHeader("ce-" + name));
    List<ParsedEvent> events = batch.events();
    if (events.isEmpty()) {
      exchange.renderJson(200, json -> json.beginArray("results").endArray());
      return;
    }
    exchange.reserveBytes(estimateBytes(events));
    Map<String, CompletableFuture<Lookup>> dotOrgs = lookUpDotOrgs(exchange, replica, events);
    Runnable submission =
        () -> new EventBatch(exchange, batch, metrics).submitWrites(events, dotOrgs, replica);
    if (dotOrgs.isEmpty()) {
      exchange.continueOnEventLoop(submission);
    } else {
      exchange.awaitResult(
          CompletableFuture.allOf(dotOrgs.values().toArray(CompletableFuture<?>[]::new)),
          unused -> exchange.continueOnEventLoop(submission));
    }
  }

  /** The structured mode may repeat attributes as headers. */
  private static boolean isStructuredCloudEvent(Exchange exchange) {
    String type = exchange.getHeader("content-type");
    return type != null && type.toLowerCase(Locale.ROOT).startsWith("application/cloudevents");
  }

  /** Returns the memory of the results and the answer, which repeats each id and organization. */
  private static long estimateBytes(List<ParsedEvent> events) {
    long byteCount = (long) events.size() * 2 * TYPICAL_RESULT_BYTES;
    for (ParsedEvent event : events) {
      byteCount += 2L * (getLength(event.id()) + getLength(event.org()));
    }
    return byteCount;
  }

  private static @Nullable String findOnlyOrg(List<ParsedEvent> events) {
    String org = events.get(0).org();
    for (int index = 1; org != null && index < events.size(); index++) {
      if (!org.equals(events.get(index).org())) {
        return null;
      }
    }
    return org;
  }

  private static int getLength(@Nullable String text) {
    return text == null ? 0 : text.length();
  }

  private static Map<String, CompletableFuture<Lookup>> lookUpDotOrgs(
      Exchange exchange, Replica replica, List<ParsedEvent> events) {
    Map<String, CompletableFuture<Lookup>> lookups = new HashMap<>();
    for (ParsedEvent event : events) {
      if (event instanceof ValidEvent valid && DotSegments.isDotSegment(valid.org())) {
        lookups.computeIfAbsent(
            valid.org(), org -> new DotSegments(replica).lookUpOrg(org, exchange.getTimeout()));
      }
    }
    return lookups;
  }

  private EventBatch(Exchange exchange, ParsedBatch batch, EventMetrics metrics) {
    List<ParsedEvent> events = batch.events();
    hasEnvelope = batch.hasEnvelope();
    this.metrics = metrics;
    this.exchange = exchange;
    identities = new JsonWriter(events.size() * TYPICAL_IDENTITY_BYTES);
    identityOffsets = new int[events.size() + 1];
    for (int index = 0; index < events.size(); index++) {
      UsageJson.putEventIdentity(identities, events.get(index));
      identityOffsets[index + 1] = identities.endLine().getLength();
    }
    results = new WriteResult<?>[events.size()];
    eventIndexByWrite = new int[events.size()];
    metrics.addPendingEvents(events.size());
    pendingCount = events.size();
    pacedOrg = findOnlyOrg(events);
    streaming = hasEnvelope && exchange.prefersToJson(NDJSON);
    unsentIndexes = new int[streaming ? events.size() : 0];
  }

  private void submitWrites(
      List<ParsedEvent> events, Map<String, CompletableFuture<Lookup>> dotOrgs, Replica replica) {
    Duration timeout = exchange.getTimeout();
    List<Write<Empty>> writes = new ArrayList<>(events.size());
    for (int index = 0; index < events.size(); index++) {
      ParsedEvent event = events.get(index);
      if (!(event instanceof ValidEvent valid)) {
        refuseEvent(
            index,
            WriteResult.Status.REJECTED,
            ErrorCodes.INVALID,
            ((InvalidEvent) event).reason());
        continue;
      }
      String refusal = exchange.findOrgRefusal(valid.org());
      if (refusal != null) {
        refuseEvent(index, WriteResult.Status.REJECTED, "forbidden", refusal);
        continue;
      }
      CompletableFuture<Lookup> dotOrg = dotOrgs.isEmpty() ? null : dotOrgs.get(valid.org());
      if (dotOrg == null || dotOrg.join().isStored()) {
        eventIndexByWrite[writes.size()] = index;
        writes.add(Usage.newWrite(valid.org(), valid.id(), valid.event()));
      } else {
        Lookup lookup = dotOrg.join();
        refuseEvent(
            index,
            lookup.isNew() ? WriteResult.Status.REJECTED : WriteResult.Status.UNAVAILABLE,
            lookup.errorCode(),
            lookup.errorMessage());
      }
    }
    if (!writes.isEmpty()) {
      replica.submitAll(writes, timeout, exchange.getEventLoop(), this);
    }
  }

  @Override
  public void onResult(int index, WriteResult<Empty> result) {
    completeEvent(eventIndexByWrite[index], result);
  }

  private void refuseEvent(int index, WriteResult.Status status, String code, String message) {
    completeEvent(index, new WriteResult<>(status, 0, 0, null, code, message));
  }

  private void completeEvent(int index, WriteResult<?> result) {
    pendingCount--;
    metrics.recordResult(result.status());
    results[index] = result;
    if (pendingCount > 0) {
      sendResult(index);
    } else if (pacedOrg == null) {
      exchange.paceAnswer(MIXED_BATCH_KEY, /* weight= */ 1, () -> sendResult(index));
    } else {
      exchange.paceAnswer(
          pacedOrg, 1 + results.length / EVENTS_PER_ANSWER_WEIGHT, () -> sendResult(index));
    }
  }

  private void sendResult(int index) {
    if (streaming) {
      streamResult(index);
      return;
    }
    if (pendingCount == 0) {
      Problem problem = hasEnvelope ? null : BatchProblems.findProblem(results);
      JsonWriter json =
          problem == null
              ? new JsonWriter((results.length + 1) * TYPICAL_RESULT_BYTES).beginObject()
              : Exchange.beginProblem(problem);
      json.beginArray("results");
      for (int position = 0; position < results.length; position++) {
        putResult(json.beginObject(), position);
        json.endObject();
      }
      if (problem == null) {
        exchange.sendJson(200, json.endArray().endObject());
      } else {
        exchange.sendProblem(problem.getStatus(), json.endArray());
      }
    }
  }

  private void streamResult(int index) {
    unsentIndexes[unsentCount++] = index;
    if (pendingCount == 0) {
      exchange.sendResponse(200, NDJSON, takeUnsentLines());
    } else if (unsentCount == 1) {
      // Results of one commit arrive in one task, so even without a delay they share a chunk.
      long delayMillis =
          Math.min(
              MAX_CHUNK_DELAY_MILLIS,
              metrics.getPendingCountPerLoop() / EVENTS_PER_CHUNK_DELAY_MILLI);
      Object unused = exchange.getEventLoop().schedule(this::flushLines, delayMillis, MILLISECONDS);
    }
  }

  private byte[] takeUnsentLines() {
    JsonWriter lines = new JsonWriter(unsentCount * TYPICAL_RESULT_BYTES);
    for (int position = 0; position < unsentCount; position++) {
      int index = unsentIndexes[position];
      putResult(lines.beginObject().putNumber("index", index), index);
      lines.endObject().endLine();
    }
    unsentCount = 0;
    return lines.toByteArray();
  }

  private void putResult(JsonWriter json, int index) {
    // The end excludes the line feed.
    json.copyMembers(identities, identityOffsets[index], identityOffsets[index + 1] - 1);
    UsageJson.putEventResult(json, results[index]);
  }

  private void flushLines() {
    if (unsentCount > 0) {
      exchange.sendChunk(NDJSON, takeUnsentLines());
    }
  }
}
