package io.orgledger.testkit.history;

/** The names and limits that a run's recorders and its checker agree on. */
public record RunNames(String meter) {
  /** Transactions keep a balance from 0 to this limit. */
  public static final long CREDIT_LIMIT = 1_000;

  /** The period of an invoice job that is edited. */
  public static final int EDITED_JOB_PERIOD_MINUTES = 2;

  public String getBalanceName() {
    return meter + "-balance";
  }

  /** A key has at most one job that a final read reports, so all of these share one id. */
  public String getJobId() {
    return meter + "-job";
  }

  /** Returns the id of a key's second job, which adds the usage that the first one bills. */
  public String getEventJobId() {
    return meter + "-event-job";
  }

  public String getJobMeter() {
    return meter + "-jobs";
  }

  /** Returns whether the job, and not a request, created the invoice. */
  public boolean isJobInvoice(String invoiceId) {
    return invoiceId.startsWith(getJobId() + "-");
  }

  public String getInvoiceId(long index) {
    return meter + "-" + index;
  }

  /** The meter whose invoices have any period end, and are voided and settled. */
  public String getPeriodMeter() {
    return "periods-" + meter;
  }

  public String getPeriodInvoiceId(long index) {
    return getPeriodMeter() + "-" + index;
  }

  public boolean isPeriodInvoice(String invoiceId) {
    return invoiceId.startsWith(getPeriodMeter() + "-");
  }

  /** Returns whether this run, and not an earlier one, created the invoice or job. */
  public boolean isOfThisRun(String id) {
    return id.startsWith(meter + "-");
  }
}
