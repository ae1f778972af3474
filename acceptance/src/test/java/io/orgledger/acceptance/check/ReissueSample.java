package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.SampleHistory.formatPosition;

import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Phase;

/** Usage that is deferred, billed, returned by a void, billed again and written off. */
final class ReissueSample {
  private static final String DEFERRED =
      ",'deferred':[{'meter':'api','from':'2027-01-07T09:45:00Z'}]";

  private final SampleHistory history;
  private int version;

  private ReissueSample(SampleHistory history) {
    this.history = history;
  }

  static void addSteps(SampleHistory history) {
    new ReissueSample(history).addSteps();
  }

  private void addSteps() {
    history.startOrg("reissue");
    history.addEvent(
        "usage to reissue", "e", 5, "2027-01-07T09:50:00Z", "'status':'saved'," + takePosition());
    addInvoice("deferring invoice", "09:50:00", formatInvoice(1, 0, "open", DEFERRED));
    addInvoice("exact invoice", "09:50:00.001", formatInvoice(2, 5, "open", ""));
    addVoid("returning void", "2", false, formatInvoice(2, 5, "void", ",'written_off':false"));
    addUsageRead("returned usage", 5);
    addInvoice("reissued invoice", "09:55:00", formatInvoice(3, 5, "open", ""));
    addVoid("write-off", "3", true, formatInvoice(3, 5, "void", ",'written_off':true"));
    history.addRejection("collection of 0", Kind.COLLECT, "{}", "invalid_status", takePosition());
    history.setTarget("collection of 0", "1");
    history.setPhase(Phase.FINAL);
    addUsageRead("written off usage", 0);
  }

  private void addInvoice(String label, String before, String invoice) {
    String id = SampleHistory.parseJson("{" + invoice + "}").path("id").asText();
    String body =
        "{'id':'%s','usage':{'before':'2027-01-07T%sZ','unit_prices':{'api':1}}}"
            .formatted(id, before);
    history.addWrite(label, Kind.CREATE_INVOICE, id, body, invoice + "," + takePosition());
  }

  private void addVoid(String label, String id, boolean isWriteOff, String invoice) {
    history.addWrite(
        label, Kind.VOID, id, "{'write_off':" + isWriteOff + "}", invoice + "," + takePosition());
  }

  private void addUsageRead(String label, int unbilled) {
    history.addRead(
        label,
        Kind.READ_USAGE,
        "'meters':{'api':{'total':'5','unbilled':'"
            + unbilled
            + "'}},"
            + formatPosition(1, version));
  }

  private static String formatInvoice(int number, int quantity, String status, String usage) {
    return "'id':'%1$d','number':%1$d,'total':%2$d,'status':'%3$s',"
            .formatted(number, quantity, status)
        + "'lines':[{'meter':'api','quantity':'%1$d','amount':%1$d}],".formatted(quantity)
        + "'usage':{'before':''"
        + usage
        + "}";
  }

  private String takePosition() {
    return formatPosition(1, ++version);
  }
}
