package io.orgledger.ledger.usage;

import static io.orgledger.ledger.storage.LedgerOperations.newCommand;
import static io.orgledger.ledger.storage.LedgerOperations.newQuery;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Query;

/**
 * Converts the usage history of format 1 in bounded steps. Invoices bill it either way, but read
 * every unbilled day of it until it is converted.
 */
public final class Format1Conversion {
  private static final int ENTRIES_PER_STEP = 200;
  private static final Codec<Boolean> BOOLEAN =
      Codec.of(value -> new byte[value ? 1 : 0], bytes -> bytes.length != 0);

  /** Returns whether the organization has such a history. */
  public static final Query<Empty, Boolean> IS_PENDING =
      newQuery(
          "usage.has_format1_history",
          1,
          Codec.EMPTY,
          BOOLEAN,
          (view, none) -> Format1History.hasEntries(view));

  /** Converts a part of the history, and returns whether any remains. It changes no total. */
  public static final Command<Empty, Boolean> CONVERT =
      newCommand(
          "usage.convert_format1_history",
          1,
          Codec.EMPTY,
          BOOLEAN,
          (transaction, none) -> Format1History.convertEntries(transaction, ENTRIES_PER_STEP));

  private Format1Conversion() {}
}
