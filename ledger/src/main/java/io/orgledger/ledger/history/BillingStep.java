package io.orgledger.ledger.history;

import static java.util.Objects.requireNonNull;

import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.usage.UsageSum;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * One move of an invoice's usage, with the defaults of its record filled in.
 *
 * @param lines the invoice's lines by meter
 * @param claims by meter; empty for a void
 */
record BillingStep(UsageMove move, Map<String, UsageSum> lines, Map<String, Claim> claims) {
  static final Comparator<BillingStep> ORDER =
      Comparator.comparingLong(BillingStep::getVersion)
          .thenComparingLong(step -> step.move.getSequenceNumber())
          .thenComparing(BillingStep::isVoid);

  /** A half-open range of times. */
  record Range(long startMillis, long endMillis) {
    static Range ofTimesBefore(long endMillis) {
      return new Range(Long.MIN_VALUE, endMillis);
    }

    boolean containsTime(long millis) {
      return millis >= startMillis && millis < endMillis;
    }
  }

  /**
   * What a step has taken of one meter's unbilled usage.
   *
   * @param events the timestamps of the events
   * @param sums the latest times of the returned sums
   * @param difference by which all that exceeds the line; zero except in a restore
   * @param differenceMillis the latest time of the returned sum with that difference
   */
  record Claim(Range events, Range sums, BigDecimal difference, long differenceMillis) {
    Claim(Range events, Range sums) {
      this(events, sums, BigDecimal.ZERO, 0);
    }
  }

  static BillingStep ofMove(UsageMove move, Invoice invoice) {
    Map<String, UsageSum> lines = Invoices.getUsageSums(invoice);
    Map<String, Claim> claims = new HashMap<>();
    Range period = Range.ofTimesBefore(invoice.getUsageBeforeMillis());
    boolean isCreation = move.getKind() == UsageMove.Kind.KIND_CREATION;
    if (isCreation) {
      lines.forEach(
          (meter, line) ->
              claims.put(meter, new Claim(Range.ofTimesBefore(line.latestMillis() + 1), period)));
    }
    for (UsageMove.Meter meter : move.getMetersList()) {
      var events = new Range(meter.getEventsStartMillis(), meter.getEventsEndMillis());
      claims.put(
          meter.getName(),
          isCreation
              ? new Claim(events, period)
              : new Claim(
                  events,
                  new Range(
                      meter.getSumsStartMillis(),
                      requireNonNull(lines.get(meter.getName())).latestMillis() + 1),
                  new BigDecimal(meter.getDifference()),
                  meter.getDifferenceMillis()));
    }
    return new BillingStep(move, lines, claims);
  }

  long getVersion() {
    return move.getVersion();
  }

  long getInvoiceNumber() {
    return move.getInvoiceNumber();
  }

  boolean isVoid() {
    return move.getKind() == UsageMove.Kind.KIND_VOID;
  }
}
