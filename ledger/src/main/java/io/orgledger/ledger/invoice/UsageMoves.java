package io.orgledger.ledger.invoice;

import io.orgledger.api.Codec;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceOrBuilder;
import io.orgledger.ledger.proto.UndoneMoves;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.MeterSteps;
import io.orgledger.ledger.usage.UnbilledUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Records which usage each write has moved to or from an invoice, for the listing of its events.
 * Each move is an entry of its own, so a restore removes exactly those that it undoes.
 */
public final class UsageMoves {
  public static final Codec<UsageMove> CODEC = Codecs.of(UsageMove::parseFrom);

  /** A reader takes a void without a record to precede every move with one. */
  private static final int MIN_FEATURE_LEVEL = 4;

  private UsageMoves() {}

  static void recordCreation(Transaction transaction, Invoice invoice, UnbilledUsage usage) {
    recordLaterMove(
        transaction,
        invoice,
        createMove(transaction, invoice, UsageMove.Kind.KIND_CREATION)
            .addAllMeters(usage.eventRanges())
            .addAllReturnedSumMeters(usage.returnedSumMeters())
            .build());
  }

  static void recordVoid(Transaction transaction, Invoice invoice) {
    recordLaterMove(
        transaction, invoice, createMove(transaction, invoice, UsageMove.Kind.KIND_VOID).build());
  }

  private static void recordLaterMove(Transaction transaction, Invoice invoice, UsageMove move) {
    if (transaction.getFeatureLevel() >= MIN_FEATURE_LEVEL) {
      putMove(transaction, move);
      MeterSteps.storeLaterSteps(transaction, move, invoice);
    }
  }

  /** Records a move of a restore, and adds its steps to {@code stepsByMeter}. */
  static void recordRestoreMove(
      Transaction transaction,
      Invoice invoice,
      UsageMove.Kind kind,
      List<UsageMove.Meter> meters,
      Map<String, List<UndoneMoves.Step>> stepsByMeter) {
    if (invoice.hasUsageBeforeMillis()) {
      UsageMove move = createMove(transaction, invoice, kind).addAllMeters(meters).build();
      putMove(transaction, move);
      MeterSteps.convertMove(move, invoice, meter -> true)
          .forEach(
              (meter, step) ->
                  stepsByMeter
                      .computeIfAbsent(meter, unused -> new ArrayList<>())
                      .add(step.build()));
    }
  }

  private static UsageMove.Builder createMove(
      Transaction transaction, Invoice invoice, UsageMove.Kind kind) {
    return UsageMove.newBuilder()
        .setKind(kind)
        .setVersion(transaction.getVersion())
        .setInvoiceNumber(invoice.getNumber())
        .setSequenceNumber(
            kind == UsageMove.Kind.KIND_VOID ? getNumberAtVoid(invoice) : invoice.getNumber());
  }

  private static void putMove(Transaction transaction, UsageMove move) {
    transaction.put(
        EntryNames.ofUsageMove(move.getVersion(), move.getInvoiceNumber(), move.getKindValue()),
        CODEC,
        move);
  }

  /** Returns the number of the newest invoice at the void; without a record, the earliest one. */
  static long getNumberAtVoid(InvoiceOrBuilder invoice) {
    return Math.max(invoice.getNumber(), invoice.getLastNumberAtVoid());
  }
}
