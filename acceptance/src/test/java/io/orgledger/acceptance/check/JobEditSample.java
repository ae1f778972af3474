package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.SampleHistory.formatPosition;

import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Phase;

/** Jobs that are edited and catch up. All calls are made at 10:02:30. */
final class JobEditSample {
  private static final String EVENT = "'action':{'type':'event','quantity':%d}";
  private static final String INVOICE =
      "'action':{'type':'invoice','usage':{'unit_prices':{'seats':2}}}";

  private final SampleHistory history;
  private int version;

  private JobEditSample(SampleHistory history) {
    this.history = history;
  }

  static void addSteps(SampleHistory history) {
    new JobEditSample(history).addCatchUpSteps();
    new JobEditSample(history).addCompletedJobSteps();
    new JobEditSample(history).addTimeZoneSteps();
  }

  private void addCatchUpSteps() {
    history.startOrg("catch-up");
    addWrite("pause", Kind.PAUSE, "", "", "");
    String firstRun = formatRuns(0, "10:01");
    String cron = "'cron':'* * * * *',";
    addWrite("seats", Kind.PUT_JOB, "seats", cron + EVENT.formatted(3), firstRun);
    addWrite("bill", Kind.PUT_JOB, "bill", cron + INVOICE, firstRun);
    addWrite(
        "new quantity",
        Kind.PUT_JOB,
        "seats",
        cron + EVENT.formatted(5),
        firstRun + "'earlier_runs_until':'2027-01-07T10:02:00Z',");
    addWrite(
        "new spelling", Kind.PUT_JOB, "bill", cron + "'timezone':'Etc/UTC'," + INVOICE, firstRun);
    addWrite("resume", Kind.RESUME, "", "", "");
    addWrite("seats cancellation", Kind.CANCEL_JOB, "seats", "", "'run_count':2,");
    addWrite("bill cancellation", Kind.CANCEL_JOB, "bill", "", "'run_count':2,");
    addFinalReads(
        "catch-up",
        "{'id':'seats','run_count':2},{'id':'bill','run_count':2}",
        "{'id':'bill-2027-01-07T10:02:00Z','total':6},{'id':'bill-2027-01-07T10:01:00Z','total':0}",
        "'seats':{'total':'6'}");
  }

  private void addCompletedJobSteps() {
    history.startOrg("completed");
    String runAt = "'run_at':'2027-01-07T09:50:00Z',";
    addWrite("one-time job", Kind.PUT_JOB, "fee", runAt + EVENT.formatted(7), "");
    addWrite(
        "new amount",
        Kind.PUT_JOB,
        "fee",
        runAt + EVENT.formatted(11),
        "'run_count':1,'next_run_at':null,");
    history.addRejection(
        "earlier time",
        Kind.PUT_JOB,
        "{'run_at':'2027-01-07T09:40:00Z'}",
        "invalid_status",
        formatPosition(1, ++version));
    history.setTarget("earlier time", "fee");
    addFinalReads("completed", "{'id':'fee','run_count':1}", "", "'fee':{'total':'7'}");
  }

  private void addTimeZoneSteps() {
    history.startOrg("time zone");
    String job = "'cron':'30 10 * * *'," + INVOICE + ",'timezone':";
    addWrite("daily job", Kind.PUT_JOB, "daily", job + "'UTC'", formatRuns(0, "10:30"));
    addWrite(
        "eastward move", Kind.PUT_JOB, "daily", job + "'Africa/Lagos'", formatRuns(0, "09:30"));
    addWrite(
        "westward move",
        Kind.PUT_JOB,
        "daily",
        job + "'Atlantic/Cape_Verde'",
        "'run_count':1,'next_run_at':'2027-01-08T11:30:00Z',");
    addWrite("daily cancellation", Kind.CANCEL_JOB, "daily", "", "'run_count':1,");
    addFinalReads(
        "time zone", "{'id':'daily','run_count':1}", "{'id':'daily-2027-01-07T09:30:00Z'}", "");
  }

  private void addWrite(String label, Kind kind, String id, String body, String members) {
    history.addWrite(label, kind, id, "{" + body + "}", members + formatPosition(1, ++version));
  }

  private void addFinalReads(String label, String jobs, String invoices, String meters) {
    history.setPhase(Phase.FINAL);
    String position = formatPosition(1, version);
    history.addRead(label + " jobs", Kind.LIST_JOBS, "'jobs':[" + jobs + "]," + position);
    history.addRead(
        label + " invoices", Kind.LIST_INVOICES, "'invoices':[" + invoices + "]," + position);
    history.addRead(label + " usage", Kind.READ_USAGE, "'meters':{" + meters + "}," + position);
  }

  private static String formatRuns(int runCount, String nextTime) {
    return "'run_count':%d,'next_run_at':'2027-01-07T%s:00Z',".formatted(runCount, nextTime);
  }
}
