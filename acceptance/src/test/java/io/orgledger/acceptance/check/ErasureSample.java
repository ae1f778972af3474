package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.SampleHistory.formatPosition;

import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Phase;
import io.orgledger.acceptance.history.Request;

/** An erasure that a later holder completes at 10:02:30, and an organization that is not erased. */
final class ErasureSample {
  private static final String MARKER = "marker-1";
  private static final String USAGE = "'usage':{'before':'2027-01-07T09:00:00Z'}";
  private static final String COMPLETE =
      "'status':'complete','erasure_version':4,'completed_at':'2027-01-07T10:02:30Z',";

  private ErasureSample() {}

  static void addSteps(SampleHistory history) {
    history.startOrg("erased");
    history.addEvent(
        "erased event", "e", 1, "2027-01-07T09:59:59Z", "'status':'saved'," + formatPosition(1, 1));
    addInvoice(history, "erased invoice", MARKER, 1, formatPosition(1, 2));
    history.addWrite(
        "erased entry",
        Kind.TRANSACTION,
        "",
        "{'operations':[{'type':'put','name':'n','value':'" + MARKER + "'}]}",
        formatPosition(1, 3));
    history.addWrite("erasure", Kind.ERASE, MARKER, "{}", formatPosition(1, 4));
    history.addRead(
        "pending erasure",
        Kind.READ_ERASURE,
        "'status':'pending','erasure_version':4," + formatPosition(2, 4));
    history.addRetry("erased retry", "erased invoice");
    history.editStep(
        "erased retry",
        step -> {
          step.status = 410;
          step.response =
              SampleHistory.parseJson(
                  "{'org':'erased','status':410,'code':'erased'," + formatPosition(1, 2) + "}");
        });
    history.addRead("complete erasure", Kind.READ_ERASURE, COMPLETE + formatPosition(2, 4));
    addScan(history, "scan", Kind.BUCKET_SCAN, "erased", "");
    addInvoice(history, "later invoice", "later", 2, formatPosition(2, 5));
    history.setPhase(Phase.PROBE);
    addScan(history, "idle scan", Kind.IDLE_BUCKET_SCAN, "erased", "");
    history.setPhase(Phase.FINAL);
    history.addRead("final erasure", Kind.READ_ERASURE, COMPLETE + formatPosition(2, 5));
    history.addRead("erased entries", Kind.LIST_ENTRIES, "'entries':[]," + formatPosition(2, 5));
    history.addRead("erased usage", Kind.READ_USAGE, "'meters':{}," + formatPosition(2, 5));
    addScan(history, "final scan", Kind.BUCKET_SCAN, "erased", "");
    addScan(history, "control scan", Kind.BUCKET_SCAN, "control", "{'name':'heads/a'}");
  }

  /** Returns a scan's list of one object, stored after the completion if {@code isLate}. */
  static String formatObjects(String name, boolean isLate) {
    return "[{'name':'%s','last_modified':'2027-01-07T10:02:%dZ'}]"
        .formatted(name, isLate ? 31 : 29);
  }

  private static void addInvoice(
      SampleHistory history, String label, String id, int number, String position) {
    history.addWrite(
        label,
        Kind.CREATE_INVOICE,
        id,
        "{'id':'" + id + "'," + USAGE + "}",
        "'id':'%s','number':%d,'status':'open',%s".formatted(id, number, position));
  }

  private static void addScan(
      SampleHistory history, String label, Kind kind, String org, String objects) {
    history.addStep(label, Request.ofRead(kind, org, MARKER), 200, "'objects':[" + objects + "]");
  }
}
