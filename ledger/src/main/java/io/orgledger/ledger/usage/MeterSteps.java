package io.orgledger.ledger.usage;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Codec;
import io.orgledger.api.NameRange;
import io.orgledger.api.StateView;
import io.orgledger.api.UndoneVersions;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.UndoneMoves;
import io.orgledger.ledger.proto.UndoneMoves.Branch;
import io.orgledger.ledger.proto.UndoneMoves.Step;
import io.orgledger.ledger.proto.UsageMove;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  private static final Codec<UsageMove> MOVE_CODEC = Codecs.of(UsageMove::parseFrom);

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
    return steps;
  }

  /** Returns the steps of {@code meter} from {@code firstVersion} on that are not undone. */
  static List<Step> readSteps(StateView view, String meter, long firstVersion) {
    var range =
        new NameRange(
            EntryNames.ofUsageMove(firstVersion, 0, 0),
            NameRange.ofPrefix(EntryNames.USAGE_MOVE_PREFIX).to());
    List<UsageMove> moves =
        view.scan(range, Integer.MAX_VALUE).stream()
            .map(entry -> MOVE_CODEC.decode(entry.value()))
            .toList();
    view.prefetch(
        moves.stream().map(move -> EntryNames.ofInvoice(move.getInvoiceNumber())).toList());
    List<Step> steps = new ArrayList<>();
    for (UsageMove move : moves) {
      Invoice invoice = view.get(EntryNames.ofInvoice(move.getInvoiceNumber()), Codecs.INVOICE);
      convertMove(move, requireNonNull(invoice), meter::equals)
          .values()
          .forEach(step -> steps.add(step.build()));
    }
    return steps;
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
