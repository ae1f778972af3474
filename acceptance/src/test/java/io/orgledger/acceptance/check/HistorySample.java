package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.SampleHistory.formatPosition;

import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Phase;
import io.orgledger.acceptance.history.Request;

/** A read of a past version, and a restore whose undone event is sent again. */
final class HistorySample {
  private static final String TIME = "2027-01-07T09:00:00Z";

  private HistorySample() {}

  static void addSteps(SampleHistory history) {
    history.startOrg("past");
    addEvent(history, "early event", "e1", 1, formatPosition(1, 1));
    addEvent(history, "later event", "e2", 2, formatPosition(2, 2));
    history.addStep(
        "past usage",
        Request.ofRead(Kind.PAST_USAGE, "past", "1"),
        200,
        formatMeters(1) + formatPosition(2, 1));
    history.setPhase(Phase.FINAL);
    history.addRead("current usage", Kind.READ_USAGE, formatMeters(3) + formatPosition(2, 2));

    history.startOrg("restored");
    addEvent(history, "kept event", "e1", 1, formatPosition(1, 1));
    history.addRead("target usage", Kind.READ_USAGE, formatMeters(1) + formatPosition(1, 1));
    addEvent(history, "undone event", "e2", 2, formatPosition(1, 2));
    history.addStep(
        "restore", Request.ofRead(Kind.RESTORE, "restored", "1"), 200, formatPosition(1, 3));
    history.addStep(
        "restored usage",
        Request.ofRead(Kind.PAST_USAGE, "restored", "3"),
        200,
        formatMeters(1) + formatPosition(1, 3));
    history.addEvent("kept retry", "e1", 1, TIME, "'status':'duplicate'," + formatPosition(1, 1));
    addEvent(history, "resent event", "e2", 2, formatPosition(1, 4));
    history.addRead("resent usage", Kind.READ_USAGE, formatMeters(3) + formatPosition(1, 4));
    history.addRead(
        "resent events",
        Kind.LIST_EVENTS,
        "'events':[{'id':'e1'},{'id':'e2'}]," + formatPosition(1, 4));
    history.setPhase(Phase.FINAL);
    history.addRead("last restored usage", Kind.READ_USAGE, formatMeters(3) + formatPosition(1, 4));
  }

  private static void addEvent(
      SampleHistory history, String label, String id, int quantity, String position) {
    history.addEvent(label, id, quantity, TIME, "'status':'saved'," + position);
  }

  private static String formatMeters(int total) {
    return "'meters':{'api':{'total':'%d','unbilled':'%1$d'}},".formatted(total);
  }
}
