package io.orgledger.ledger;

import io.orgledger.api.Application;
import io.orgledger.ledger.usage.Usage;

/** Registers the ledger with a replica. */
public final class Ledger {
  private Ledger() {}

  /** Returns all commands and queries of the ledger. */
  public static Application newApplication() {
    return Application.newBuilder().addCommand(Usage.RECORD).addQuery(Usage.READ).build();
  }
}
