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
  private final List<ParsedEvent> events;
  private final WriteResult<?>[] results;
  // Invalid events have no write, so the two lists have different indexes.
  private final int[] eventIndexByWrite;
  private final boolean streaming;
  private @Nullable JsonWriter unsentLines;
  private int pendingCount;

  EventBatch(Exchange exchange) {
    this.exchange = exchange;
    events = EventBatchParser.parseBatch(exchange.takeBody());
    results = new WriteResult<?>[events.size()];
    eventIndexByWrite = new int[events.size()];
    pendingCount = events.size();
    String accept = exchange.getHeader(HttpHeaders.ACCEPT);
    streaming = accept != null && accept.contains(NDJSON);
  }

  void submitTo(Replica replica) {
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
  }

  @Override
  public void onResult(int index, WriteResult<Empty> result) {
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
        UsageJson.putEventResult(json.beginObject(), events.get(position), results[position]);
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
    UsageJson.putEventResult(lines, events.get(index), result);
    lines.endObject().endLine();
    if (pendingCount == 0) {
      unsentLines = null;
      exchange.sendResponse(200, NDJSON, lines.toByteArray());
    }
  }

  private void flushLines() {
    if (unsentLines != null) {
      exchange.sendChunk(NDJSON, unsentLines.toByteArray());
      unsentLines = null;
    }
  }
}
