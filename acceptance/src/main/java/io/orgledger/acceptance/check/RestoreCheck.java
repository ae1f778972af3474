package io.orgledger.acceptance.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks an organization that gets events, is restored to an earlier read, and then gets all its
 * events again. The other checks do not apply, since its undone events are saved twice.
 */
record RestoreCheck(Findings findings, OrgHistory history) {
  void checkRestore() {
    List<Call> reads = listSuccesses(Kind.READ_USAGE);
    List<Call> pastReads = listSuccesses(Kind.PAST_USAGE);
    List<Call> listings = listSuccesses(Kind.LIST_EVENTS);
    boolean isComplete =
        listSuccesses(Kind.RESTORE).size() == 1
            && reads.size() == 2
            && pastReads.size() == 1
            && listings.size() == 1;
    findings.countSituation(Situation.RESTORE, isComplete);
    Call lastRestore = history.listCalls(Kind.RESTORE).stream().reduce((a, b) -> b).orElseThrow();
    if (!findings.checkThat(
        Guarantee.AVAILABILITY, isComplete, "a restore and its reads to succeed", lastRestore)) {
      return;
    }
    findings.checkEqual(
        Guarantee.USAGE,
        "the restored meters",
        reads.get(0).response().path("meters"),
        pastReads.get(0).response().path("meters"),
        pastReads.get(0));
    Map<String, JsonNode> eventsById = new TreeMap<>();
    history
        .listCalls(Kind.EVENT)
        .forEach(call -> eventsById.put(call.request().requestId(), call.request().body()));
    var usage = new UsageModel(findings, List.of());
    eventsById.values().forEach(usage::addEvent);
    usage.checkRead(reads.get(1));
    findings.checkEqual(
        Guarantee.APPLIED_ONCE,
        "the listed events",
        List.copyOf(eventsById.keySet()),
        Json.getElements(listings.get(0).response(), "events").stream()
            .map(event -> Json.getText(event, "id"))
            .sorted()
            .toList(),
        listings.get(0));
  }

  private List<Call> listSuccesses(Kind kind) {
    return history.listCalls(kind).stream().filter(call -> call.status() == 200).toList();
  }
}
