package io.orgledger.testkit.load;

import io.orgledger.api.RequestId;
import io.orgledger.api.StoreReader;
import io.orgledger.api.Write;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.proto.TransactionResult;
import java.math.BigDecimal;
import java.util.concurrent.CompletableFuture;

/**
 * Conditional debits as a load. If a run's meter has {@link #ENTRY_PREFIX}, it names an entry, and
 * each {@link Event} is a transaction that subtracts its quantity there, subject to a minimum.
 */
public final class Debits {
  static final String ENTRY_PREFIX = "debit-";

  /** An entry starts at 0, and no run reaches this. */
  static final String MIN_BALANCE = "-1000000000000000";

  private Debits() {}

  public static boolean isEntry(String meter) {
    return meter.startsWith(ENTRY_PREFIX);
  }

  /** Returns the sum of the debits of {@code key}. */
  public static CompletableFuture<BigDecimal> readTotal(
      StoreReader reader, String key, String entryName) {
    return reader
        .query(key, Entries.LIST, PageRequest.newBuilder().setPrefix(entryName).setLimit(1).build())
        .thenApply(
            result ->
                result.requireValue().getEntriesList().stream()
                    .map(entry -> new BigDecimal(entry.getValueJson().replace("\"", "")))
                    .reduce(BigDecimal.ZERO, BigDecimal::subtract));
  }

  /** The id has no timestamp, like an {@code Idempotency-Key}. */
  static Write<TransactionResult> createWrite(Event event) {
    var request = TransactionRequest.newBuilder();
    request
        .addOperationsBuilder()
        .setName(event.meter)
        .getAddBuilder()
        .setAmount(Integer.toString(-event.quantity))
        .setMin(MIN_BALANCE);
    return Write.of(
        KeySpace.getKey(event.keyIndex),
        RequestId.of(event.id),
        Transactions.APPLY,
        request.build());
  }
}
