package io.orgledger.ledger.invoice;

import io.orgledger.api.Codec;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.InvoiceOrBuilder;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import java.util.List;

/**
 * Records which usage each write has moved to or from an invoice, for the listing of its events.
 * Each move is an entry of its own, so a restore removes exactly those that it undoes.
 */
public final class UsageMoves {
  public static final Codec<UsageMove> CODEC = Codecs.of(UsageMove::parseFrom);

  /** A reader takes a void without a record to precede every move with one. */
  private static final int MIN_FEATURE_LEVEL = 4;

  private UsageMoves() {}

  static void recordMove(
      Transaction transaction,
      InvoiceOrBuilder invoice,
      UsageMove.Kind kind,
      List<UsageMove.Meter> meters) {
    if (transaction.getFeatureLevel() < MIN_FEATURE_LEVEL || !invoice.hasUsageBeforeMillis()) {
      return;
    }
    long version = transaction.getVersion();
    transaction.put(
        EntryNames.ofUsageMove(version, invoice.getNumber(), kind.getNumber()),
        CODEC,
        UsageMove.newBuilder()
            .setKind(kind)
            .setVersion(version)
            .setInvoiceNumber(invoice.getNumber())
            .setSequenceNumber(
                kind == UsageMove.Kind.KIND_VOID ? getNumberAtVoid(invoice) : invoice.getNumber())
            .addAllMeters(meters)
            .build());
  }

  /** Returns the number of the newest invoice at the void; without a record, the earliest one. */
  static long getNumberAtVoid(InvoiceOrBuilder invoice) {
    return Math.max(invoice.getNumber(), invoice.getLastNumberAtVoid());
  }
}
