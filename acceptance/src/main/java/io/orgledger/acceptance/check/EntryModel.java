package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.TRANSACTIONS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The application's entries in one organization. */
final class EntryModel {
  private record Entry(String name, JsonNode value, long version) {}

  private final Findings findings;
  private final @Nullable PrimaryLossCheck loss;

  /** What {@code entry_version} adds to each version after the cut, or 0 until a read shows it. */
  private long versionOffset;

  private Map<String, Entry> entries = new TreeMap<>();

  EntryModel(Findings findings, @Nullable PrimaryLossCheck loss) {
    this.findings = findings;
    this.loss = loss;
  }

  void applyTransaction(Call call) {
    JsonNode body = call.request().body();
    Map<String, Entry> changed = new TreeMap<>(entries);
    boolean isAllowed = Json.getElements(body, "conditions").stream().allMatch(this::isSatisfied);
    List<JsonNode> sums = new ArrayList<>();
    for (JsonNode operation : body.path("operations")) {
      String name = Json.getText(operation, "name");
      switch (Json.getText(operation, "type")) {
        case "put" ->
            changed.put(name, new Entry(name, operation.path("value"), call.getVersion()));
        case "delete" -> changed.remove(name);
        default -> {
          Entry entry = changed.get(name);
          BigDecimal sum =
              Json.getDecimal(operation, "amount")
                  .add(entry == null ? BigDecimal.ZERO : new BigDecimal(entry.value().asText()));
          isAllowed &=
              !operation.has("max") || sum.compareTo(Json.getDecimal(operation, "max")) <= 0;
          isAllowed &=
              !operation.has("min") || sum.compareTo(Json.getDecimal(operation, "min")) >= 0;
          JsonNode value = TextNode.valueOf(Json.formatDecimal(sum));
          changed.put(name, new Entry(name, value, call.getVersion()));
          sums.add(value);
        }
      }
    }
    String expectedCode = isAllowed ? "" : "condition_failed";
    findings.checkEqual(TRANSACTIONS, "the error code", expectedCode, call.getErrorCode(), call);
    if (call.getOutcome().isSuccess()) {
      entries = changed;
      findings.checkEqual(
          TRANSACTIONS,
          "the sums",
          sums,
          call.response().path("results").findValues("value"),
          call);
    }
  }

  void eraseEntries() {
    entries.clear();
  }

  void checkListing(Call read) {
    List<Entry> actual =
        Json.getElements(read.response(), "entries").stream()
            .map(
                entry ->
                    new Entry(
                        Json.getText(entry, "name"),
                        entry.path("value"),
                        entry.path("entry_version").asLong()))
            .toList();
    for (Entry entry : actual) {
      Entry written = entries.get(entry.name());
      if (versionOffset == 0 && written != null && loss != null && isAfterCut(written)) {
        versionOffset = entry.version() - written.version();
        loss.checkVersionOffset(versionOffset, read);
      }
    }
    List<Entry> expected =
        entries.values().stream()
            .map(entry -> new Entry(entry.name(), entry.value(), computeEntryVersion(entry)))
            .toList();
    findings.checkEqual(TRANSACTIONS, "entries", expected, actual, read);
  }

  private long computeEntryVersion(Entry entry) {
    if (!isAfterCut(entry)) {
      return entry.version();
    }
    // A caller that has not read an entry since the cut cannot know its version.
    return versionOffset == 0 ? -1 : entry.version() + versionOffset;
  }

  private boolean isAfterCut(Entry entry) {
    return loss != null && entry.version() > loss.getCutVersion();
  }

  private boolean isSatisfied(JsonNode condition) {
    Entry entry = entries.get(Json.getText(condition, "name"));
    return condition.has("exists")
        ? condition.path("exists").asBoolean() == (entry != null)
        : condition.path("entry_version").asLong()
            == (entry == null ? 0 : computeEntryVersion(entry));
  }
}
