package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.AVAILABILITY;
import static io.orgledger.acceptance.check.Guarantee.LINEARIZABLE;
import static io.orgledger.acceptance.check.Guarantee.NO_LOST_WRITE;
import static io.orgledger.acceptance.check.Guarantee.ONE_HISTORY;
import static io.orgledger.acceptance.check.Guarantee.ONE_OWNER_PER_ROUND;
import static io.orgledger.acceptance.check.Guarantee.ROUND_ORDER;
import static io.orgledger.acceptance.check.Guarantee.STORE_READS;

import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Outcome;
import io.orgledger.acceptance.history.Phase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks that versions and rounds form one history, which agrees with real time. */
record OrderCheck(Findings findings, OrgHistory history) {
  void checkOrder() {
    checkVersions();
    checkRounds();
    checkRealTime();
    checkOwners();
  }

  private void checkVersions() {
    boolean allowsGaps = history.hasBackgroundWrites();
    long lastVersion = 0;
    Object previous = "no earlier write";
    for (SavedWrite write : history.writes()) {
      long step = write.getVersion() - lastVersion;
      findings.checkThat(
          ONE_HISTORY,
          step == 1
              || (step > 1 && (allowsGaps || history.isRestoredVersion(write.getVersion() - 1))),
          "one write for each version",
          previous,
          write.call());
      lastVersion = write.getVersion();
      previous = write.call();
    }
    for (Call read : history.listObservations()) {
      if (read.phase() == Phase.FINAL) {
        findings.checkThat(
            NO_LOST_WRITE,
            read.getVersion() >= lastVersion,
            "the final state to include the last saved write",
            previous,
            read);
        findings.checkThat(
            Guarantee.NOT_APPLIED,
            allowsGaps || read.getVersion() <= lastVersion,
            "no version beyond the last saved write",
            previous,
            read);
      }
    }
    findings.checkThat(
        Guarantee.COVERAGE,
        history.writes().isEmpty() || !history.listFinalReads(Kind.READ_USAGE).isEmpty(),
        "a final read of every organization",
        previous);
  }

  /** A duplicate has the round that saved it. */
  private void checkRounds() {
    List<Call> calls = new ArrayList<>();
    history.writes().stream().map(SavedWrite::call).forEach(calls::add);
    history.listObservations().stream()
        .filter(call -> call.getKind() != Kind.EXPORT)
        .forEach(calls::add);
    // A write precedes the observations of its version.
    calls.sort(
        Comparator.comparingLong(Call::getVersion)
            .thenComparingLong(call -> call.isSavedAnswer() ? -1 : call.getRound()));
    for (int index = 1; index < calls.size(); index++) {
      findings.checkThat(
          ROUND_ORDER,
          calls.get(index - 1).getRound() <= calls.get(index).getRound(),
          "rounds not to decrease as versions grow",
          calls.get(index - 1),
          calls.get(index));
    }
  }

  private void checkRealTime() {
    NavigableMap<Long, Evidence> newestByTime = indexEvidence();
    for (SavedWrite write : history.writes()) {
      Map.Entry<Long, Evidence> earlier = newestByTime.lowerEntry(write.earliestMicros());
      if (earlier != null) {
        findings.checkThat(
            LINEARIZABLE,
            write.getVersion() > earlier.getValue().version(),
            "a write to follow every version that was seen before it began",
            earlier.getValue(),
            write.call());
      }
    }
    for (Call read : history.listObservations()) {
      Map.Entry<Long, Evidence> earlier = newestByTime.lowerEntry(read.startMicros());
      if (earlier != null) {
        findings.checkThat(
            read.getKind().isStoreRead() ? STORE_READS : LINEARIZABLE,
            read.getVersion() >= earlier.getValue().version(),
            "an answer to include every version that was seen before it began",
            earlier.getValue(),
            read);
      }
    }
  }

  /** By the end of {@code call}, {@code version} was saved. */
  private record Evidence(long version, Call call) {}

  /** Maps each time at which the highest known version grew to the evidence for it. */
  private NavigableMap<Long, Evidence> indexEvidence() {
    // A webhook leaves only after its write is saved, so it is evidence like an answer.
    Map<String, Long> versionsByWebhookId = new HashMap<>();
    for (SavedWrite write : history.writes()) {
      versionsByWebhookId.putIfAbsent(
          InvoiceModel.getWebhookId(write.call().response()), write.getVersion());
    }
    NavigableMap<Long, Evidence> newestByTime = new TreeMap<>();
    long newestVersion = 0;
    for (Call call :
        history.calls().stream().sorted(Comparator.comparingLong(Call::endMicros)).toList()) {
      long version =
          call.getKind() == Kind.WEBHOOK
              ? versionsByWebhookId.getOrDefault(call.request().requestId(), 0L)
              : call.getOutcome().isDefinitive() ? call.getVersion() : 0;
      if (version > newestVersion) {
        newestVersion = version;
        newestByTime.put(call.endMicros(), new Evidence(version, call));
      }
    }
    return newestByTime;
  }

  private void checkOwners() {
    Map<Long, Call> firstByRound = new HashMap<>();
    Map<Phase, Call> previousByPhase = new EnumMap<>(Phase.class);
    for (Call call : history.listCalls(Kind.READ_OWNER)) {
      if (call.getOutcome() != Outcome.OK || call.getRound() == 0) {
        continue;
      }
      Call first = firstByRound.computeIfAbsent(call.getRound(), round -> call);
      findings.checkThat(
          ONE_OWNER_PER_ROUND, hasSameOwner(first, call), "one holder for a round", first, call);
      if (call.phase() == Phase.FINAL) {
        findings.checkThat(
            AVAILABILITY, call.request().target().isEmpty(), "every join to end", call);
      }
      Call previous = previousByPhase.put(call.phase(), call);
      if (previous != null && (call.phase() == Phase.PROBE || call.phase() == Phase.FINAL)) {
        findings.checkThat(
            AVAILABILITY,
            hasSameOwner(previous, call) || isHandoffToJoiner(previous, call),
            "all replicas to name one holder once membership is stable",
            previous,
            call);
      }
    }
  }

  /** A replica is ready before its join has moved its keys, which can take over 10 s. */
  private static boolean isHandoffToJoiner(Call previous, Call call) {
    return call.getRound() > previous.getRound()
        && List.of(call.request().target().split(",", -1))
            .contains(Json.getText(call.response(), "replica"));
  }

  private static boolean hasSameOwner(Call first, Call second) {
    return Json.getText(first.response(), "replica")
        .equals(Json.getText(second.response(), "replica"));
  }
}
