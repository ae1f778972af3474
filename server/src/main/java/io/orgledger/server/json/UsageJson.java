package io.orgledger.server.json;

import io.orgledger.api.WriteResult;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.usage.UsageReport;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.server.json.EventBatchParser.ParsedEvent;

/** Usage reports and the results of events. */
public final class UsageJson {
  private UsageJson() {}

  /** Adds the members that every answer about an organization has. */
  public static JsonWriter putPosition(JsonWriter json, String org, long round, long version) {
    return json.putText("org", org).putNumber("round", round).putNumber("version", version);
  }

  public static void putMeters(JsonWriter json, UsageReport report) {
    json.beginObject("meters");
    report
        .meters()
        .forEach(
            (meter, usage) ->
                json.beginObject(meter)
                    .putText("total", Decimals.formatDecimal(usage.total()))
                    .putText("unbilled", Decimals.formatDecimal(usage.unbilled()))
                    .endObject());
    json.endObject();
  }

  /** Adds the members by which a client finds the event of a result. */
  public static void putEventIdentity(JsonWriter json, ParsedEvent event) {
    json.putText("id", event.id()).putText("org", event.org());
  }

  public static void putEventResult(JsonWriter json, WriteResult<?> result) {
    String status =
        switch (result.status()) {
          case SAVED -> "saved";
          case DUPLICATE -> "duplicate";
          case REJECTED -> "rejected";
          case UNAVAILABLE -> "unavailable";
          case UNKNOWN -> "unknown";
        };
    json.putText("status", status);
    if (result.round() != 0) {
      json.putNumber("round", result.round()).putNumber("version", result.version());
    }
    if (!result.isSaved()) {
      json.beginObject("error")
          .putText("code", result.errorCode())
          .putText("message", result.errorMessage())
          .endObject();
    }
  }
}
