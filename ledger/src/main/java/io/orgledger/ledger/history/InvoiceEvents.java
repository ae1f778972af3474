package io.orgledger.ledger.history;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.HistoryReader;
import io.orgledger.api.PastPoint;
import io.orgledger.api.QueryResult;
import io.orgledger.api.StateView;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.usage.UsageSum;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides which events are behind the lines of an invoice. An event belongs to the first later
 * invoice that covers it, and after that one is voided, to the invoice that takes its line.
 */
final class InvoiceEvents {
  final ScanContext context;

  /** The invoice's lines that the listing selects. */
  private final Map<String, UsageSum> sums;

  /** The invoices that can have taken such events, oldest first, and last the invoice itself. */
  private final List<BillingStep> steps;

  /** For each meter, the steps whose events are on the invoice. */
  private final Map<String, Set<BillingStep>> sourcesByMeter = new HashMap<>();

  private record Candidates(
      ScanContext context, Map<String, UsageSum> sums, List<Invoice> invoices) {}

  private InvoiceEvents(Candidates candidates, List<BillingStep> steps) {
    context = candidates.context;
    sums = candidates.sums;
    this.steps = steps;
    sums.keySet().forEach(meter -> sourcesByMeter.put(meter, findSources(meter)));
  }

  /** The result has the organization's current round and version. */
  static CompletableFuture<QueryResult<InvoiceEvents>> readInvoice(
      HistoryReader history, String org, String invoiceId, @Nullable String meter) {
    return readInvoice(history, org, PastPoint.LATEST, invoiceId, meter);
  }

  private static CompletableFuture<QueryResult<InvoiceEvents>> readInvoice(
      HistoryReader history, String org, PastPoint point, String id, @Nullable String meter) {
    return PastStates.readState(history, org, point, view -> listCandidates(view, id, meter))
        .thenCompose(
            state -> {
              Candidates candidates = state.requireValue();
              return readSteps(history, org, candidates.invoices)
                  .thenCompose(
                      steps -> {
                        var events = new InvoiceEvents(candidates, steps);
                        if (!candidates.context.undone().containsVersion(events.getVersion())) {
                          return CompletableFuture.completedFuture(
                              PastStates.withValue(state, events));
                        }
                        // A restore has kept the invoice, which has the events of its own time.
                        PastPoint creation = PastPoint.ofVersion(events.getVersion());
                        return readInvoice(history, org, creation, id, meter)
                            .thenApply(past -> PastStates.withValue(state, past.requireValue()));
                      });
            });
  }

  private static Candidates listCandidates(StateView view, String id, @Nullable String meter) {
    Invoice target = Invoices.GET.execute(view, id);
    Map<String, UsageSum> sums = new HashMap<>(Invoices.getUsageSums(target));
    sums.keySet().removeIf(name -> meter != null && !meter.equals(name));
    List<Invoice> invoices = new ArrayList<>();
    if (!sums.isEmpty()) {
      long fromMillis = findStartMillis(sums);
      PastStates.forEachUsageInvoice(
          view,
          invoice -> {
            if (invoice.getNumber() < target.getNumber()
                && invoice.getUsageBeforeMillis() > fromMillis) {
              invoices.add(invoice);
            }
          });
      invoices.add(target);
    }
    return new Candidates(ScanContext.ofView(view), sums, invoices);
  }

  private static long findStartMillis(Map<String, UsageSum> sums) {
    return sums.values().stream().mapToLong(UsageSum::fromMillis).min().orElse(0);
  }

  private static CompletableFuture<List<BillingStep>> readSteps(
      HistoryReader history, String org, List<Invoice> invoices) {
    List<CompletableFuture<BillingStep>> reads =
        invoices.stream().map(invoice -> BillingStep.readStep(history, org, invoice)).toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                reads.stream()
                    .map(CompletableFuture::join)
                    .sorted(Comparator.comparingLong(step -> step.version))
                    .toList());
  }

  private Set<BillingStep> findSources(String meter) {
    BillingStep last = steps.get(steps.size() - 1);
    Set<BillingStep> sources = new HashSet<>(Set.of(last));
    List<UsageSum> takenSums = new ArrayList<>(last.getTakenSums(meter));
    for (int index = steps.size() - 2; index >= 0; index--) {
      BillingStep step = steps.get(index);
      UsageSum line = step.sums.get(meter);
      for (int sumIndex = 0;
          step.isUsageReturned && line != null && sumIndex < takenSums.size();
          sumIndex++) {
        if (takenSums.get(sumIndex).hasSameValues(line)) {
          takenSums.remove(sumIndex);
          takenSums.addAll(step.getTakenSums(meter));
          sources.add(step);
          break;
        }
      }
    }
    return sources;
  }

  /** Returns the version that created the invoice, or 0 if no line is selected. */
  long getVersion() {
    return steps.isEmpty() ? 0 : steps.get(steps.size() - 1).version;
  }

  /** Returns a time that no event of the lines precedes. */
  Instant getStartTime() {
    return Instant.ofEpochMilli(findStartMillis(sums));
  }

  /** Returns the net quantity of the events, or null if a restore may have adjusted a line. */
  @Nullable BigDecimal findQuantity() {
    return steps.stream().anyMatch(step -> context.undone().containsVersion(step.version))
        ? null
        : sums.values().stream().map(UsageSum::quantity).reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  boolean containsEvent(RecordedEvent recorded) {
    String meter = recorded.event().meter();
    UsageSum sum = sums.get(meter);
    if (sum == null || recorded.event().timestamp().toEpochMilli() < sum.fromMillis()) {
      return false;
    }
    for (BillingStep step : steps) {
      if (step.coversEvent(recorded)) {
        return requireNonNull(sourcesByMeter.get(meter)).contains(step);
      }
    }
    return false;
  }
}
