package io.orgledger.acceptance.check;

/** What a check needs in order to find a defect. The report says how often each occurred. */
enum Situation {
  SAVED_REJECTION("Saved rejections"),
  REPEATED_REJECTION("Retries of a saved rejection"),
  ABANDONED_DEBIT("Debits with no answer, whose retry was rejected before a credit"),
  RELEASED_DEBIT(
      "Debits whose first attempt was answered after its retry's rejection and a credit"),
  SLOW_FIRST_SUBMISSION("First submissions that took over 2 s under one holder"),
  SELF_DUPLICATE("First submissions that were duplicates of themselves"),
  RETURNED_USAGE("Voids that returned usage"),
  WRITTEN_OFF_USAGE("Voids that wrote usage off"),
  REISSUED_USAGE("Invoice lines that billed returned usage"),
  PARTIAL_QUARTER("Invoice lines that billed the quarter hour of their period's end"),
  DEFERRED_USAGE("Invoices with deferred usage"),
  FUTURE_PERIOD("Invoices with a period end in the future"),
  UNCOLLECTABLE_TOTAL("Collections of a total of 0 or less"),
  SETTLEMENT("Collections that were settled as declined, and started again"),
  SETTLED_CHARGE("Such settlements after the provider had charged"),
  EDIT_WITH_DUE_RUN("Job edits while a run was due"),
  EDIT_AFTER_RUN("Job edits after a run"),
  TIME_ZONE_CHANGE("Changes of a daily job's time zone"),
  CAUGHT_UP_INVOICE("Invoice runs that billed an event run of the same catch-up"),
  ERASURE("Erasures"),
  INTERRUPTED_ERASURE("Erasures that were pending under a later holder, or completed by one"),
  ERASED_RETRY("Retries that were answered as erased"),
  SCAN_AFTER_COMPLETION("Bucket scans right after a reported completion, during the load"),
  PAST_READ("Reads of a past version"),
  RESTORE("Restores whose events were sent again"),
  LOST_WITH_PRIMARY("Answers to writes after the cut of a promotion without the primary"),
  STREAM_WRITER_FAULT("Local faults whose target was a stream writer");

  private final String description;

  Situation(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }
}
