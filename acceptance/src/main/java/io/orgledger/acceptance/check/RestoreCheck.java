package io.orgledger.acceptance.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Outcome;
import io.orgledger.acceptance.history.Phase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks an organization that gets events, is restored to an earlier read, and then gets all its
 * events again. An undone event counts as two writes: one before the restore, and one after it.
 */
record RestoreCheck(Findings findings, RequestIdCheck requestIds, List<Call> calls) {
  void checkRestore() {
    List<Call> reads =
        listSuccesses(Kind.READ_USAGE).stream()
            .filter(read -> read.phase() != Phase.FINAL)
            .toList();
    List<Call> pastReads = listSuccesses(Kind.PAST_USAGE);
    List<Call> listings = listSuccesses(Kind.LIST_EVENTS);
    boolean isComplete =
        listSuccesses(Kind.RESTORE).size() == 1
            && reads.size() == 2
            && pastReads.size() == 1
            && listings.size() == 1;
    findings.countSituation(Situation.RESTORE, isComplete);
    Call lastRestore = listCalls(Kind.RESTORE).stream().reduce((a, b) -> b).orElseThrow();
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
    listCalls(Kind.EVENT)
        .forEach(call -> eventsById.put(call.request().requestId(), call.request().body()));
    var usage = new UsageModel(findings, List.of());
    eventsById.values().forEach(usage::addEvent);
    listSuccesses(Kind.READ_USAGE).stream().skip(1).forEach(usage::checkRead);
    findings.checkEqual(
        Guarantee.APPLIED_ONCE,
        "the listed events",
        List.copyOf(eventsById.keySet()),
        Json.getElements(listings.get(0).response(), "events").stream()
            .map(event -> Json.getText(event, "id"))
            .sorted()
            .toList(),
        listings.get(0));
    new OrderCheck(findings, new OrgHistory(calls, findSavedWrites(lastRestore))).checkOrder();
  }

  private List<SavedWrite> findSavedWrites(Call restore) {
    long targetVersion = Long.parseLong(restore.request().target());
    Set<String> keptIds =
        listCalls(Kind.EVENT).stream()
            .filter(call -> call.isSavedAnswer() && call.getVersion() <= targetVersion)
            .filter(call -> call.startMicros() < restore.startMicros())
            .map(call -> call.request().requestId())
            .collect(Collectors.toSet());
    List<Call> firstAttempts = new ArrayList<>();
    List<Call> resentAttempts = new ArrayList<>();
    for (Call call : listCalls(Kind.EVENT)) {
      boolean isKept = keptIds.contains(call.request().requestId());
      boolean isEarly = call.startMicros() < restore.startMicros();
      if (isKept || isEarly) {
        firstAttempts.add(call);
      }
      // An attempt without an answer can still arrive after the restore has undone its id.
      if (!isKept && (!isEarly || call.getOutcome() == Outcome.UNKNOWN)) {
        resentAttempts.add(call);
      }
    }
    List<SavedWrite> writes = new ArrayList<>(requestIds.findSavedWrites(firstAttempts));
    writes.addAll(requestIds.findSavedWrites(resentAttempts));
    writes.sort(Comparator.comparingLong(SavedWrite::getVersion));
    return writes;
  }

  private List<Call> listCalls(Kind kind) {
    return calls.stream().filter(call -> call.getKind() == kind).toList();
  }

  private List<Call> listSuccesses(Kind kind) {
    return listCalls(kind).stream().filter(call -> call.status() == 200).toList();
  }
}
