package io.orgledger.ledger.invoice;

import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.DeferredUsage;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceOrBuilder;
import io.orgledger.ledger.usage.UnbilledUsage;
import io.orgledger.ledger.usage.UsageSum;
import io.orgledger.ledger.value.Decimals;
import io.orgledger.ledger.value.InvalidInputException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Moves usage from the meters to an invoice's lines, and back. */
final class InvoiceUsage {
  /** Allows for a client's clock. A later period end would close a period that is still running. */
  private static final Duration MAX_PERIOD_END_LEAD = Duration.ofMinutes(1);

  private InvoiceUsage() {}

  /**
   * Appends one line for each meter in {@code prices} that has usage before {@code beforeMillis}.
   */
  static void addLines(
      Transaction transaction,
      Map<String, MeterPrice> prices,
      long beforeMillis,
      Invoice.Builder invoice) {
    Instant before = Instant.ofEpochMilli(beforeMillis);
    if (before.isAfter(transaction.getTime().plus(MAX_PERIOD_END_LEAD))) {
      throw new InvalidInputException(
          "usage.before",
          "be at most one minute after the current time " + transaction.getTime(),
          before.toString());
    }
    UnbilledUsage usage = UnbilledUsage.takeUsage(transaction, prices.keySet(), beforeMillis);
    invoice
        .setUsageBeforeMillis(beforeMillis)
        .setUsageLineCount(usage.sums().size())
        .addAllUnpricedMeters(usage.unpricedMeters());
    usage
        .deferredFromMillis()
        .forEach(
            (meter, fromMillis) ->
                invoice.addDeferredUsage(
                    DeferredUsage.newBuilder().setMeter(meter).setFromMillis(fromMillis)));
    usage
        .sums()
        .forEach(
            (meter, sum) ->
                invoice.addLines(newLine(meter, sum, Objects.requireNonNull(prices.get(meter)))));
    UsageMoves.recordCreation(transaction, invoice.build(), usage);
  }

  /** Makes the usage on the lines of {@code invoice} unbilled again. */
  static void returnLines(Transaction transaction, Invoice.Builder invoice) {
    if (invoice.hasUsageBeforeMillis()) {
      UnbilledUsage.returnUsage(transaction, getUsageSums(invoice));
      invoice.setIsUsageReturned(true);
      UsageMoves.recordVoid(transaction, invoice.build());
    }
  }

  static Map<String, UsageSum> getUsageSums(InvoiceOrBuilder invoice) {
    return invoice.hasUsageLineCount() ? getSums(invoice) : getFormat1Sums(invoice);
  }

  private static InvoiceLine.Builder newLine(String meter, UsageSum sum, MeterPrice price) {
    InvoiceLine.Builder line =
        InvoiceLine.newBuilder()
            .setDescription(meter)
            .setMeter(meter)
            .setQuantity(Decimals.formatDecimal(sum.quantity()))
            .setFromMillis(sum.fromMillis())
            .setLatestMillis(sum.latestMillis());
    BigDecimal amount = price.priceQuantity(sum.quantity(), line);
    return line.setAmount(Decimals.toAmount("the amount of " + meter, amount));
  }

  private static Map<String, UsageSum> getSums(InvoiceOrBuilder invoice) {
    Map<String, UsageSum> sums = new LinkedHashMap<>();
    int lineCount = invoice.getLinesCount();
    for (InvoiceLine line :
        invoice.getLinesList().subList(lineCount - invoice.getUsageLineCount(), lineCount)) {
      sums.put(
          line.getMeter(),
          new UsageSum(
              new BigDecimal(line.getQuantity()), line.getFromMillis(), line.getLatestMillis()));
    }
    return sums;
  }

  /**
   * Format 1 has no times on its lines, and allowed any period end. Its usage counts as no later
   * than the invoice's creation, or a distant period end would keep it from being billed again.
   */
  private static Map<String, UsageSum> getFormat1Sums(InvoiceOrBuilder invoice) {
    long latestMillis = Math.min(invoice.getUsageBeforeMillis() - 1, invoice.getCreatedAtMillis());
    Map<String, UsageSum> sums = new LinkedHashMap<>();
    for (InvoiceLine line : invoice.getLinesList()) {
      if (!line.getQuantity().isEmpty() && line.getMeter().equals(line.getDescription())) {
        sums.put(
            line.getMeter(),
            new UsageSum(
                new BigDecimal(line.getQuantity()), Math.min(0, latestMillis), latestMillis));
      }
    }
    return sums;
  }
}
