package io.orgledger.ledger.usage;

import io.orgledger.api.Codec;
import io.orgledger.api.Transaction;
import io.orgledger.api.UndoneVersions;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.UndoneMoves;
import io.orgledger.ledger.proto.UndoneMoves.Branch;
import io.orgledger.ledger.proto.UndoneMoves.Step;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Converts a {@link UsageMove} to one step for each meter, which needs no invoice. */
public final class MeterSteps {
  public static final Codec<UndoneMoves> CODEC = Codecs.of(UndoneMoves::parseFrom);

  /** The order in which the steps were applied. Only copies of one step are equal. */
  public static final Comparator<Step> ORDER =
      Comparator.comparingLong(Step::getVersion)
          .thenComparingLong(Step::getSequenceNumber)
          .thenComparing(Step::getKind)
          .thenComparingLong(Step::getInvoiceNumber);

  private MeterSteps() {}

  /** Returns the steps of {@code move}, which is one of {@code invoice}, by selected meter. */
  public static Map<String, Step.Builder> convertMove(
      UsageMove move, Invoice invoice, Predicate<String> isSelected) {
    Step template =
        Step.newBuilder()
            .setKind(move.getKind())
            .setVersion(move.getVersion())
            .setInvoiceNumber(move.getInvoiceNumber())
            .setSequenceNumber(move.getSequenceNumber())
            .setEventsStartMillis(Long.MIN_VALUE)
            .setSumsStartMillis(Long.MIN_VALUE)
            .setSumsEndMillis(invoice.getUsageBeforeMillis())
            .build();
    Map<String, Step.Builder> steps = new HashMap<>();
    int lineCount = invoice.getLinesCount();
    for (InvoiceLine line :
        invoice.getLinesList().subList(lineCount - invoice.getUsageLineCount(), lineCount)) {
      if (isSelected.test(line.getMeter())) {
        steps.put(
            line.getMeter(),
            template.toBuilder()
                .setLineMillis(line.getLatestMillis())
                .setEventsEndMillis(line.getLatestMillis() + 1));
      }
    }
    for (UsageMove.Meter meter : move.getMetersList()) {
      if (isSelected.test(meter.getName())) {
        Step.Builder step = steps.computeIfAbsent(meter.getName(), unused -> template.toBuilder());
        step.setEventsStartMillis(meter.getEventsStartMillis())
            .setEventsEndMillis(meter.getEventsEndMillis());
        if (move.getKind() == UsageMove.Kind.KIND_RESTORE) {
          step.setSumsStartMillis(meter.getSumsStartMillis())
              .setSumsEndMillis(step.getLineMillis() + 1)
              .setDifferenceMillis(meter.getDifferenceMillis())
              .addAllVoidedMillis(meter.getVoidedMillisList());
        }
      }
    }
    if (move.getKind() == UsageMove.Kind.KIND_CREATION) {
      // Undone events that cancel out have no sum, so nothing has credited them.
      Set<String> takenMeters = Set.copyOf(move.getReturnedSumMetersList());
      steps.forEach(
          (meter, step) -> {
            if (!takenMeters.contains(meter)) {
              step.clearSumsStartMillis().clearSumsEndMillis();
            }
          });
    }
    return steps;
  }

  /** Adds the steps of a restore's own moves to the meters that have {@link UndoneMoves}. */
  public static void storeRestoreSteps(
      Transaction transaction, Map<String, List<Step>> stepsByMeter) {
    appendSteps(transaction, EntryNames.UNDONE_MOVES_PREFIX, stepsByMeter);
  }

  /**
   * Stores the steps of a creation or void that can move the credit of an undone event. Only a
   * returned sum or a voided line can have one. They have their own entry, which stays small.
   */
  public static void storeLaterSteps(Transaction transaction, UsageMove move, Invoice invoice) {
    Set<String> takenMeters = Set.copyOf(move.getReturnedSumMetersList());
    Map<String, List<Step>> stepsByMeter = new TreeMap<>();
    convertMove(
            move,
            invoice,
            meter -> move.getKind() == UsageMove.Kind.KIND_VOID || takenMeters.contains(meter))
        .forEach((meter, step) -> stepsByMeter.put(meter, List.of(step.build())));
    appendSteps(transaction, EntryNames.LATER_MOVES_PREFIX, stepsByMeter);
  }

  private static void appendSteps(
      Transaction transaction, String prefix, Map<String, List<Step>> stepsByMeter) {
    transaction.prefetchValues(
        stepsByMeter.keySet().stream().map(EntryNames.UNDONE_MOVES_PREFIX::concat).toList());
    List<String> meters =
        stepsByMeter.keySet().stream()
            .filter(meter -> transaction.get(EntryNames.UNDONE_MOVES_PREFIX + meter) != null)
            .toList();
    transaction.prefetchValues(meters.stream().map(prefix::concat).toList());
    for (String meter : meters) {
      UndoneMoves stored = transaction.get(prefix + meter, CODEC);
      UndoneMoves.Builder moves = stored == null ? UndoneMoves.newBuilder() : stored.toBuilder();
      transaction.put(prefix + meter, CODEC, moves.addAllSteps(stepsByMeter.get(meter)).build());
    }
  }

  /** Returns the writes up to {@code lastVersion} that are not {@code undone}. */
  public static Branch createBranch(long lastVersion, UndoneVersions undone) {
    Branch.Builder branch = Branch.newBuilder().setLastVersion(lastVersion);
    for (UndoneVersions.Range range : undone.ranges()) {
      branch
          .addUndoneRangesBuilder()
          .setAfterVersion(range.afterVersion())
          .setLastVersion(range.lastVersion());
    }
    return branch.build();
  }

  static boolean containsVersion(Branch branch, long version) {
    return version <= branch.getLastVersion()
        && branch.getUndoneRangesList().stream()
            .noneMatch(
                range -> version > range.getAfterVersion() && version <= range.getLastVersion());
  }
}
