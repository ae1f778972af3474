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
  UNCOLLECTABLE_TOTAL("Collections of a total of 0 or less");

  private final String description;

  Situation(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }
}
