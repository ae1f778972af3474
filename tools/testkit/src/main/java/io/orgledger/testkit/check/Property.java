package io.orgledger.testkit.check;

/** What the checker verifies. */
public enum Property {
  DURABILITY("Promise 1: a saved write is never lost", "final store reads"),
  ROUND_ORDER("Promise 2: rounds never decrease along a history", "answers"),
  STORE_ORDER("Promises 1-3 in the store: no lower round lands after a higher one", "puts"),
  SINGLE_HISTORY("Promise 3: one write per version, in real-time order", "saved writes"),
  STORE_READS("Promise 4: a store read has every earlier saved write", "store reads"),
  AVAILABILITY(
      "Promise 5: every key accepts a write after 10 s of stability",
      "keys, over all stable periods"),
  EXACTLY_ONCE("Promise 6: a retried write is applied once", "resent writes"),
  OWNER_READS("Promise 6: owner reads are linearizable", "owner reads"),
  JOBS("Promise 7: a job runs, also on an idle key, with one effect", "jobs"),
  REFUSALS("An unavailable or rejected write is not applied", "refused writes"),
  INVOICE_NUMBERS("Invoices are created once, with gapless numbers", "invoices"),
  BILLING("Usage is billed once", "invoices"),
  CHARGES("An invoice is charged once, and only after it is saved", "collected invoices"),
  CREDIT_LIMITS("Transactions are atomic and keep their limits", "transactions"),
  RUN_HEALTH("No process fails, and no valid request is rejected", "recorder(s)");

  final String title;

  /** What the count of checked items counts. */
  final String unit;

  Property(String title, String unit) {
    this.title = title;
    this.unit = unit;
  }
}
