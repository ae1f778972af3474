package io.orgledger.ledger.history;

import static java.util.Objects.requireNonNull;

import io.orgledger.ledger.history.BillingStep.Claim;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.ledger.usage.UsageSum;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds what one line of an invoice consists of, by repeating the moves of its meter. An event
 * belongs to the first later step that claims its time, and so does the line of a voided invoice.
 */
final class LineSources {
  private final String meter;
  private final long fromMillis;
  private final List<BillingStep> steps;
  private final Content result;

  /** The steps whose events a line or returned sum has, and its adjustments by their versions. */
  private static final class Content {
    final Set<BillingStep> steps = Collections.newSetFromMap(new IdentityHashMap<>());
    final Map<Long, UsageSum> adjustments = new TreeMap<>();

    void addAdjustment(long version, UsageSum sum) {
      adjustments.merge(version, sum, UsageSum::add);
    }

    void addContent(Content other) {
      steps.addAll(other.steps);
      other.adjustments.forEach(this::addAdjustment);
    }
  }

  /** A returned sum, which steps from {@code firstVersion} on can take. */
  private record Returned(long firstVersion, long latestMillis, Content content) {}

  /** {@code steps} are in their order, and end with the creation of the line. */
  LineSources(String meter, List<BillingStep> steps) {
    this.meter = meter;
    this.steps = steps;
    BillingStep last = steps.get(steps.size() - 1);
    fromMillis = requireNonNull(last.lines().get(meter)).fromMillis();
    Map<Long, Content> contentsByNumber = new HashMap<>();
    List<Returned> returned = new ArrayList<>();
    for (BillingStep step : steps) {
      UsageSum line = step.lines().get(meter);
      Claim claim = step.claims().get(meter);
      if (claim != null) {
        contentsByNumber.put(step.getInvoiceNumber(), takeUsage(step, claim, returned));
      } else if (line != null && contentsByNumber.containsKey(step.getInvoiceNumber())) {
        returned.add(
            new Returned(
                step.getVersion(),
                line.latestMillis(),
                requireNonNull(contentsByNumber.remove(step.getInvoiceNumber()))));
      }
      // An invoice that ends before the line is no step, and may have taken these.
      returned.removeIf(sum -> sum.latestMillis < fromMillis);
    }
    result = requireNonNull(contentsByNumber.get(last.getInvoiceNumber()));
  }

  private Content takeUsage(BillingStep step, Claim claim, List<Returned> returned) {
    var content = new Content();
    content.steps.add(step);
    List<Returned> taken =
        returned.stream()
            .filter(
                sum ->
                    sum.firstVersion <= step.getVersion()
                        && claim.sums().containsTime(sum.latestMillis))
            .toList();
    returned.removeAll(taken);
    taken.forEach(sum -> content.addContent(sum.content));
    if (claim.difference().signum() != 0) {
      UsageSum line = requireNonNull(step.lines().get(meter));
      var difference = new Content();
      difference.addAdjustment(step.getVersion(), withQuantity(line, claim.difference()));
      returned.add(new Returned(step.getVersion() + 1, claim.differenceMillis(), difference));
      content.addAdjustment(step.getVersion(), withQuantity(line, claim.difference().negate()));
    }
    return content;
  }

  private static UsageSum withQuantity(UsageSum sum, BigDecimal quantity) {
    return new UsageSum(quantity, sum.fromMillis(), sum.latestMillis());
  }

  /** {@code billingMillis} is the time of the returned sum to which the event was added, if any. */
  boolean containsEvent(RecordedEvent recorded, OptionalLong billingMillis) {
    long millis = recorded.event().timestamp().toEpochMilli();
    if (millis < fromMillis) {
      return false;
    }
    for (BillingStep step : steps) {
      Claim claim = step.claims().get(meter);
      if (claim != null
          && (recorded.version() < step.getVersion()
              || (recorded.version() == step.getVersion()
                  && recorded.lastInvoiceNumber() < step.getInvoiceNumber()))
          && (billingMillis.isPresent()
              ? claim.sums().containsTime(billingMillis.getAsLong())
              : claim.events().containsTime(millis))) {
        return result.steps.contains(step);
      }
    }
    return false;
  }

  /** Returns the usage that restores have added to the line or removed from it, as events. */
  List<RecordedEvent> listAdjustments() {
    List<RecordedEvent> events = new ArrayList<>();
    result.adjustments.forEach(
        (version, sum) -> {
          if (sum.quantity().signum() != 0) {
            Instant time = Instant.ofEpochMilli(sum.latestMillis());
            events.add(
                new RecordedEvent(null, new UsageEvent(meter, sum.quantity(), time, 0), version));
          }
        });
    return events;
  }
}
