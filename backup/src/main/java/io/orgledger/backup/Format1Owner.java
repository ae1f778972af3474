package io.orgledger.backup;

/** Whose the entries are that format 1 stored under names that its ledger used. */
public enum Format1Owner {
  /** The ledger's, if the value is one that it could have written. */
  INFERRED,

  /** The application's: the operator declares that the cluster never ran the ledger. */
  APPLICATION
}
