package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.INVOICES;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.check.UsageModel.Sum;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Bills a new invoice's usage in the model, and compares the answer with it. */
record InvoiceLineCheck(Findings findings, UsageModel usage, Call call) {
  /** Returns the billed usage by meter. */
  Map<String, Sum> billUsage() {
    JsonNode requested = call.request().body().path("usage");
    JsonNode prices = requested.path("unit_prices");
    Instant before = requested.isMissingNode() ? Instant.EPOCH : Json.getTime(requested, "before");
    Map<String, Sum> billed = new TreeMap<>();
    Map<String, Instant> deferred = new TreeMap<>();
    for (String meter : usage.getMeterNames()) {
      if (prices.has(meter)) {
        usage.billUsage(meter, before).ifPresent(sum -> billed.put(meter, sum));
        usage.findUnbilled(meter, before).ifPresent(sum -> deferred.put(meter, sum.start()));
      }
    }
    for (Sum sum : billed.values()) {
      findings.countSituation(Situation.REISSUED_USAGE, sum.isReturned());
      findings.countSituation(
          Situation.PARTIAL_QUARTER, !sum.latest().isBefore(UsageModel.roundDownToQuarter(before)));
    }
    checkLines(billed, prices);
    checkDeferred(deferred);
    checkUnpriced(prices, before);
    return billed;
  }

  /** Usage that sums to zero may or may not have a line, so both sides leave it out. */
  private void checkLines(Map<String, Sum> billed, JsonNode prices) {
    Map<String, String> expectedLines = new TreeMap<>();
    long expectedTotal = 0;
    for (JsonNode line : call.request().body().path("lines")) {
      expectedLines.put(Json.getText(line, "description"), Json.getText(line, "amount"));
      expectedTotal += line.path("amount").asLong();
    }
    for (Map.Entry<String, Sum> line : billed.entrySet()) {
      BigDecimal quantity = line.getValue().quantity();
      if (quantity.signum() != 0) {
        BigDecimal amount =
            quantity
                .multiply(Json.getDecimal(prices, line.getKey()))
                .setScale(0, RoundingMode.HALF_EVEN);
        expectedLines.put(line.getKey(), Json.formatDecimal(quantity) + " for " + amount);
        expectedTotal += amount.longValueExact();
      }
    }

    Map<String, String> actualLines = new TreeMap<>();
    for (JsonNode line : call.response().path("lines")) {
      String amount = Json.getText(line, "amount");
      if (!line.has("meter")) {
        actualLines.merge(Json.getText(line, "description"), amount, String::concat);
      } else if (Json.getDecimal(line, "quantity").signum() != 0) {
        actualLines.merge(
            Json.getText(line, "meter"),
            Json.getText(line, "quantity") + " for " + amount,
            String::concat);
      }
    }
    findings.checkEqual(INVOICES, "lines", expectedLines, actualLines, call);
    findings.checkEqual(
        INVOICES, "total", expectedTotal, call.response().path("total").asLong(), call);
  }

  private void checkDeferred(Map<String, Instant> expected) {
    Map<String, Instant> actual = new TreeMap<>();
    for (JsonNode item : call.response().at("/usage/deferred")) {
      actual.put(Json.getText(item, "meter"), Json.getTime(item, "from"));
    }
    findings.countSituation(Situation.DEFERRED_USAGE, !expected.isEmpty());
    findings.checkEqual(INVOICES, "usage.deferred", expected, actual, call);
  }

  private void checkUnpriced(JsonNode prices, Instant before) {
    Set<String> listed =
        Json.getElements(call.response(), "unpriced_meters").stream()
            .map(JsonNode::asText)
            .filter(meter -> !usage.isJobMeter(meter))
            .collect(Collectors.toSet());
    boolean isCorrect = usage.getMeterNames().containsAll(listed);
    for (String meter : usage.getMeterNames()) {
      Optional<Sum> unpriced = usage.findUnbilled(meter, before).filter(sum -> !prices.has(meter));
      boolean sumsToZero = unpriced.isPresent() && unpriced.get().quantity().signum() == 0;
      isCorrect &= sumsToZero || unpriced.isPresent() == listed.contains(meter);
    }
    findings.checkThat(
        INVOICES, isCorrect, "unpriced_meters to have the usage without a price", call);
  }
}
