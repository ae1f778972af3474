package io.orgledger.acceptance.check;

/** What the checker verifies. {@code acceptance/README.md} describes each. */
public enum Guarantee {
  NO_LOST_WRITE,
  ONE_HISTORY,
  ROUND_ORDER,
  ONE_OWNER_PER_ROUND,
  STORE_READS,
  AVAILABILITY,
  APPLIED_ONCE,
  FINAL_REJECTIONS,
  FIRST_SUBMISSIONS,
  LINEARIZABLE,
  NOT_APPLIED,
  ID_CONFLICTS,
  USAGE,
  INVOICES,
  TRANSACTIONS,
  COLLECTIONS,
  JOBS,
  JOB_EDITS,
  JOB_ORDER,
  IDLE_JOBS,
  WEBHOOKS,
  ERASED_ANSWERS,
  ERASED_OBJECTS,
  STORE_INTEGRITY,
  ANSWER_FORMAT,
  UNKNOWN_PARAMETERS,
  /** The run has exercised every feature, so that the other checks are not vacuous. */
  COVERAGE
}
