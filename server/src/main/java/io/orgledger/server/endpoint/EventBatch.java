package io.orgledger.server.endpoint;

import io.orgledger.api.Empty;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Replica;
import io.orgledger.api.Write;
import io.orgledger.api.WriteListener;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.server.http.Exchange;
import io.orgledger.server.http.JsonWriter;
import io.orgledger.server.json.EventBatchParser;
import io.orgledger.server.json.EventBatchParser.InvalidEvent;
import io.orgledger.server.json.EventBatchParser.ParsedEvent;
import io.orgledger.server.json.EventBatchParser.ValidEvent;
import io.orgledger.server.json.UsageJson;
import io.vertx.core.http.HttpHeaders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One {@code POST /v1/events}, from its body to its last result. Confined to its event loop. */
final class EventBatch implements WriteListener<Empty> {
  private static final String NDJSON = "application/x-ndjson";

  private final Exchange exchange;
  // The ids and organizations as one text, since young collections copy what waits for a commit.
  private final JsonWriter identities = new JsonWriter();
  private final int[] identityOffsets;
  private final WriteResult<?>[] results;
  // Invalid events have no write, so the two lists have different indexes.
  private final int[] eventIndexByWrite;
  private final int[] budgetIndexByWrite;
  private final boolean streaming;
  private @Nullable JsonWriter unsentLines;
  private int pendingCount;

  static void submitEvents(Exchange exchange, Replica replica) {
    exchange.getEventBudget().checkCapacity();
    List<ParsedEvent> events = EventBatchParser.parseBatch(exchange.takeBody());
    new EventBatch(exchange, events).submitWrites(events, replica);
  }

  private EventBatch(Exchange exchange, List<ParsedEvent> events) {
    this.exchange = exchange;
    identityOffsets = new int[events.size() + 1];
    for (int index = 0; index < events.size(); index++) {
      UsageJson.putEventIdentity(identities, events.get(index));
      identityOffsets[index + 1] = identities.endLine().getLength();
    }
    results = new WriteResult<?>[events.size()];
    eventIndexByWrite = new int[events.size()];
    budgetIndexByWrite = new int[events.size()];
    pendingCount = events.size();
    String accept = exchange.getHeader(HttpHeaders.ACCEPT);
    streaming = accept != null && accept.contains(NDJSON);
  }

  private void submitWrites(List<ParsedEvent> events, Replica replica) {
    Duration timeout = exchange.getTimeout();
    List<Write<Empty>> writes = new ArrayList<>(events.size());
    for (int index = 0; index < events.size(); index++) {
      ParsedEvent event = events.get(index);
      if (event instanceof ValidEvent valid) {
        eventIndexByWrite[writes.size()] = index;
        writes.add(Usage.newWrite(valid.org(), valid.id(), valid.event()));
      } else {
        String reason = ((InvalidEvent) event).reason();
        completeEvent(
            index,
            new WriteResult<>(WriteResult.Status.REJECTED, 0, 0, null, ErrorCodes.INVALID, reason));
      }
    }
    if (!writes.isEmpty()) {
      replica.submitAll(writes, timeout, exchange.getEventLoop(), this);
    }
    // Last, so that an exception leaks no count. Results arrive in a later task of this event loop.
    for (int index = 0; index < writes.size(); index++) {
      budgetIndexByWrite[index] = exchange.getEventBudget().addEvent(writes.get(index).key());
    }
  }

  @Override
  public void onResult(int index, WriteResult<Empty> result) {
    exchange.getEventBudget().removeEvent(budgetIndexByWrite[index]);
    completeEvent(eventIndexByWrite[index], result);
  }

  private void completeEvent(int index, WriteResult<?> result) {
    pendingCount--;
    if (streaming) {
      streamResult(index, result);
      return;
    }
    results[index] = result;
    if (pendingCount == 0) {
      JsonWriter json = new JsonWriter().beginObject().beginArray("results");
      for (int position = 0; position < results.length; position++) {
        putResult(json.beginObject(), position, results[position]);
        json.endObject();
      }
      exchange.sendJson(200, json.endArray().endObject());
    }
  }

  private void streamResult(int index, WriteResult<?> result) {
    if (unsentLines == null) {
      unsentLines = new JsonWriter();
      if (pendingCount > 0) {
        // Results of one commit arrive in one task, so this sends them in one chunk.
        exchange.getEventLoop().execute(this::flushLines);
      }
    }
    JsonWriter lines = unsentLines;
    lines.beginObject().putNumber("index", index);
    putResult(lines, index, result);
    lines.endObject().endLine();
    if (pendingCount == 0) {
      unsentLines = null;
      exchange.sendResponse(200, NDJSON, lines.toByteArray());
    }
  }

  private void putResult(JsonWriter json, int index, WriteResult<?> result) {
    // The end excludes the line feed.
    json.copyMembers(identities, identityOffsets[index], identityOffsets[index + 1] - 1);
    UsageJson.putEventResult(json, result);
  }

  private void flushLines() {
    if (unsentLines != null) {
      exchange.sendChunk(NDJSON, unsentLines.toByteArray());
      unsentLines = null;
    }
  }
}
