package io.orgledger.ledger.history;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Change;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.PastPoint;
import io.orgledger.api.QueryResult;
import io.orgledger.api.StateView;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.invoice.UsageMoves;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageChanges;
import io.orgledger.ledger.usage.UsageSum;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which events are behind the lines of an invoice. */
final class InvoiceEvents {
  /** The history reader refuses reads beyond its limit, which all callers share. */
  private static final int MAX_CONCURRENT_READ_COUNT = 32;

  final ScanContext context;

  /** The version that created the invoice, or 0 if no line is selected. */
  private final long version;

  /** The invoice's lines that the listing selects. */
  private final Map<String, UsageSum> sums;

  private final boolean mayHaveResentUsage;
  private final Map<String, LineSources> sourcesByMeter = new HashMap<>();
  private final Map<Long, List<RecordedEvent>> adjustmentsByVersion = new HashMap<>();

  /**
   * The invoices that can have taken events of {@code sums}.
   *
   * @param steps their recorded moves
   * @param unrecorded the target and earlier invoices, if those moves do not show their usage
   * @param unrecordedVoids the voided invoices whose void has no move
   */
  private record Candidates(
      ScanContext context,
      boolean mayHaveResentUsage,
      long targetNumber,
      Map<String, UsageSum> sums,
      List<BillingStep> steps,
      List<Invoice> unrecorded,
      List<Invoice> unrecordedVoids) {}

  private InvoiceEvents(Candidates candidates, List<InferredCreation> inferred) {
    context = candidates.context;
    sums = candidates.sums;
    mayHaveResentUsage = candidates.mayHaveResentUsage;
    List<BillingStep> steps = new ArrayList<>(candidates.steps);
    inferred.forEach(creation -> steps.add(creation.toStep()));
    BillingStep last =
        steps.stream()
            .filter(step -> isCreation(step, candidates.targetNumber))
            .findAny()
            .orElse(null);
    version = last == null ? 0 : last.getVersion();
    for (InferredCreation creation : inferred) {
      if (creation.version < version && context.undone().containsVersion(creation.version)) {
        throw InferredCreation.newRefusal(creation.invoice, "a restore by 0.3.0 has kept it");
      }
    }
    for (String meter : sums.keySet()) {
      List<BillingStep> meterSteps = new ArrayList<>(steps);
      for (Invoice voided : candidates.unrecordedVoids) {
        addInferredVoid(meter, voided, candidates.unrecordedVoids, inferred, meterSteps);
      }
      meterSteps.removeIf(step -> BillingStep.ORDER.compare(step, requireNonNull(last)) > 0);
      meterSteps.sort(BillingStep.ORDER);
      var sources = new LineSources(meter, meterSteps);
      sourcesByMeter.put(meter, sources);
      for (RecordedEvent adjustment : sources.listAdjustments()) {
        adjustmentsByVersion
            .computeIfAbsent(adjustment.version(), unused -> new ArrayList<>())
            .add(adjustment);
      }
    }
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
              return readCreations(history, org, candidates)
                  .thenCompose(
                      inferred -> {
                        for (InferredCreation creation : inferred) {
                          if (creation.invoice.getNumber() == candidates.targetNumber
                              && candidates.context.undone().containsVersion(creation.version)) {
                            // A restore has kept the invoice, which has the events of its own time.
                            PastPoint created = PastPoint.ofVersion(creation.version);
                            return readInvoice(history, org, created, id, meter)
                                .thenApply(
                                    past -> PastStates.withValue(state, past.requireValue()));
                          }
                        }
                        return CompletableFuture.completedFuture(
                            PastStates.withValue(state, new InvoiceEvents(candidates, inferred)));
                      });
            });
  }

  private static Candidates listCandidates(StateView view, String id, @Nullable String meter) {
    Invoice target = Invoices.GET.execute(view, id);
    Map<String, UsageSum> sums = new TreeMap<>(Invoices.getUsageSums(target));
    sums.keySet().removeIf(name -> meter != null && !meter.equals(name));
    var candidates =
        new Candidates(
            ScanContext.ofView(view),
            sums.keySet().stream()
                .anyMatch(name -> view.get(EntryNames.UNDONE_MOVES_PREFIX + name) != null),
            target.getNumber(),
            sums,
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    if (sums.isEmpty()) {
      return candidates;
    }
    long fromMillis = findStartMillis(sums);
    Map<Long, List<UsageMove>> movesByNumber = new HashMap<>();
    PastStates.forEachValue(
        view,
        EntryNames.USAGE_MOVE_PREFIX,
        UsageMoves.CODEC,
        move ->
            movesByNumber
                .computeIfAbsent(move.getInvoiceNumber(), unused -> new ArrayList<>())
                .add(move));
    // Invoices that were recreated with their numbers may be in any order.
    long lastVersion =
        movesByNumber.getOrDefault(target.getNumber(), List.of()).stream()
            .filter(move -> move.getKind() == UsageMove.Kind.KIND_CREATION)
            .mapToLong(UsageMove::getVersion)
            .findAny()
            .orElse(0);
    PastStates.forEachUsageInvoice(
        view,
        invoice -> {
          List<UsageMove> moves = movesByNumber.getOrDefault(invoice.getNumber(), List.of());
          if (invoice.getUsageBeforeMillis() > fromMillis
              && (invoice.getNumber() <= target.getNumber()
                  || (!moves.isEmpty() && moves.get(0).getVersion() <= lastVersion))) {
            addCandidate(candidates, invoice, moves);
          }
        });
    return candidates;
  }

  private static void addCandidate(Candidates candidates, Invoice invoice, List<UsageMove> moves) {
    Set<UsageMove.Kind> kinds = new HashSet<>();
    for (UsageMove move : moves) {
      candidates.steps.add(BillingStep.ofMove(move, invoice));
      kinds.add(move.getKind());
    }
    if (!kinds.contains(UsageMove.Kind.KIND_CREATION)
        && (invoice.getNumber() == candidates.targetNumber
            || !kinds.contains(UsageMove.Kind.KIND_RESTORE))) {
      candidates.unrecorded.add(invoice);
    }
    if (invoice.getIsUsageReturned() && !kinds.contains(UsageMove.Kind.KIND_VOID)) {
      candidates.unrecordedVoids.add(invoice);
    }
  }

  private static boolean isCreation(BillingStep step, long invoiceNumber) {
    return step.getInvoiceNumber() == invoiceNumber
        && step.move().getKind() == UsageMove.Kind.KIND_CREATION;
  }

  private static long findStartMillis(Map<String, UsageSum> sums) {
    return sums.values().stream().mapToLong(UsageSum::fromMillis).min().orElse(0);
  }

  private static CompletableFuture<List<InferredCreation>> readCreations(
      HistoryReader history, String org, Candidates candidates) {
    List<Invoice> invoices = candidates.unrecorded;
    CompletableFuture<List<InferredCreation>> creations =
        CompletableFuture.completedFuture(List.of());
    for (int start = 0; start < invoices.size(); start += MAX_CONCURRENT_READ_COUNT) {
      List<Invoice> batch =
          invoices.subList(start, Math.min(invoices.size(), start + MAX_CONCURRENT_READ_COUNT));
      creations =
          creations.thenCompose(earlier -> addCreations(history, org, candidates, batch, earlier));
    }
    return creations;
  }

  /** Returns {@code earlier} and the creations of {@code batch}, in the order of their versions. */
  private static CompletableFuture<List<InferredCreation>> addCreations(
      HistoryReader history,
      String org,
      Candidates candidates,
      List<Invoice> batch,
      List<InferredCreation> earlier) {
    List<CompletableFuture<InferredCreation>> reads =
        batch.stream()
            .map(
                invoice ->
                    InferredCreation.readCreation(history, org, invoice, candidates.sums.keySet()))
            .toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                Stream.concat(earlier.stream(), reads.stream().map(CompletableFuture::join))
                    .sorted(Comparator.comparingLong(creation -> creation.version))
                    .toList());
  }

  /**
   * Places a void without a move just before the creation whose record has taken its line, or else
   * after all creations without a move.
   */
  private static void addInferredVoid(
      String meter,
      Invoice voided,
      List<Invoice> unrecordedVoids,
      List<InferredCreation> inferred,
      List<BillingStep> steps) {
    UsageSum line = Invoices.getUsageSums(voided).get(meter);
    long createdVersion =
        steps.stream()
            .filter(step -> step.getInvoiceNumber() == voided.getNumber())
            .mapToLong(BillingStep::getVersion)
            .max()
            .orElseThrow();
    if (line == null) {
      return;
    }
    UsageMove.Builder move =
        UsageMove.newBuilder()
            .setKind(UsageMove.Kind.KIND_VOID)
            .setInvoiceNumber(voided.getNumber())
            .setVersion(createdVersion)
            .setSequenceNumber(Long.MAX_VALUE);
    for (InferredCreation creation : inferred) {
      if (creation.version > createdVersion) {
        move.setVersion(creation.version);
        long takenCount =
            creation.listTakenSums(meter).stream().filter(line::hasSameValues).count();
        if (takenCount > 0) {
          checkUnambiguous(meter, line, creation, takenCount, unrecordedVoids, inferred);
          move.setSequenceNumber(0);
          break;
        }
      }
    }
    steps.add(BillingStep.ofMove(move.build(), voided));
  }

  /** Rejects the read unless {@code taker} took every remaining voided line with these values. */
  private static void checkUnambiguous(
      String meter,
      UsageSum line,
      InferredCreation taker,
      long takenCount,
      List<Invoice> unrecordedVoids,
      List<InferredCreation> inferred) {
    long remainingCount = 0;
    for (InferredCreation earlier : inferred.subList(0, inferred.indexOf(taker))) {
      UsageSum other = Invoices.getUsageSums(earlier.invoice).get(meter);
      if (other != null && line.hasSameValues(other) && unrecordedVoids.contains(earlier.invoice)) {
        remainingCount++;
      }
      remainingCount -= earlier.listTakenSums(meter).stream().filter(line::hasSameValues).count();
    }
    if (remainingCount != takenCount) {
      throw InferredCreation.newRefusal(
          taker.invoice, "its record does not show which of several equal lines it has billed");
    }
  }

  /** Returns whether the state {@code view} has unbilled usage of a meter of the lines. */
  boolean hasUnbilledUsage(StateView view) {
    return sums.keySet().stream()
        .map(meter -> view.get(EntryNames.ofMeter(meter)))
        .anyMatch(
            value ->
                value != null
                    && (Usage.decodeMeter(value).unbilled().signum() != 0
                        || UsageChanges.findLatestMillis(value) != Long.MIN_VALUE));
  }

  long getVersion() {
    return version;
  }

  /** Returns a time that no event of the lines precedes. */
  Instant getStartTime() {
    return Instant.ofEpochMilli(findStartMillis(sums));
  }

  /** Returns the net quantity of the events and adjustments. */
  BigDecimal getQuantity() {
    return sums.values().stream().map(UsageSum::quantity).reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  /** Returns the usage of {@code change} that is on the lines. */
  List<RecordedEvent> listEvents(Change change) {
    List<RecordedEvent> adjustments = adjustmentsByVersion.get(change.getVersion());
    if (adjustments != null) {
      return adjustments;
    }
    List<RecordedEvent> events = new ArrayList<>(1);
    for (RecordedEvent recorded : context.listEvents(change)) {
      LineSources sources = sourcesByMeter.get(recorded.event().meter());
      if (sources != null
          && sources.containsEvent(
              recorded,
              mayHaveResentUsage
                  ? UsageChanges.findBillingTime(change, recorded.event().meter())
                  : OptionalLong.empty())) {
        events.add(recorded);
      }
    }
    return events;
  }
}
