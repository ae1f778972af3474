package io.orgledger.server.json;

import io.orgledger.api.WriteResult;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.history.UsageWindows;
import io.orgledger.ledger.usage.UsageReport;
import io.orgledger.ledger.value.Decimals;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

  /** Adds {@code windows}, and each meter's sum over all of them. */
  public static void putWindows(JsonWriter json, List<UsageWindows.Window> windows) {
    Map<String, BigDecimal> totals = new TreeMap<>();
    windows.forEach(
        window ->
            window.quantities().forEach((meter, sum) -> totals.merge(meter, sum, BigDecimal::add)));
    putTotals(json, totals);
    json.putObjects(
        "windows",
        windows,
        (element, window) ->
            putTotals(
                element
                    .putText("from", window.start().toString())
                    .putText("to", window.end().toString()),
                window.quantities()));
  }

  private static void putTotals(JsonWriter json, Map<String, BigDecimal> totals) {
    json.beginObject("meters");
    totals.forEach(
        (meter, total) ->
            json.beginObject(meter).putText("total", Decimals.formatDecimal(total)).endObject());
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
