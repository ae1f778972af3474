package io.orgledger.ledger.usage;

import io.orgledger.ledger.proto.UndoneMoves.Branch;
import io.orgledger.ledger.proto.UndoneMoves.Step;
import io.orgledger.ledger.proto.UsageMove.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Applies the moves of a meter's usage to a single event. Each move only adds and subtracts sums,
 * so the result is how often each sum and invoice contains that event; a credit counts as -1.
 */
final class EventReplay {
  private final long eventMillis;
  private final NavigableSet<Long> versions;
  private final NavigableSet<Step> steps = new TreeSet<>(MeterSteps.ORDER);

  /** The content of an invoice is that of the branch with its creation. */
  private final Map<Long, Integer> countsByInvoiceNumber = new HashMap<>();

  /** The latest time of each line that is not voided. */
  private final Map<Long, Long> lineMillisByInvoiceNumber = new HashMap<>();

  /** The returned sums, by their latest time. */
  private final NavigableMap<Long, Integer> returnedCounts = new TreeMap<>();

  /** A restore stores its voided lines and its differences after its last step. */
  private final Map<Long, Integer> voidedCounts = new HashMap<>();

  private final Map<Long, Integer> differenceCounts = new HashMap<>();
  private int slotCount;

  /** Takes the {@code versions} that have recorded the event, and the steps of all branches. */
  EventReplay(long eventMillis, List<Long> versions, List<Step> steps) {
    this.eventMillis = eventMillis;
    this.versions = new TreeSet<>(versions);
    this.steps.addAll(steps);
  }

  /** Computes the state at the end of {@code branch}. Pass the oldest branch first. */
  void replayBranch(Branch branch) {
    lineMillisByInvoiceNumber.clear();
    returnedCounts.clear();
    slotCount = 0;
    long previousVersion = 0;
    for (Step step : steps) {
      if (MeterSteps.containsVersion(branch, step.getVersion())) {
        if (step.getVersion() != previousVersion || step.getKind() == Kind.KIND_CREATION) {
          recordEvents(branch, previousVersion, step.getVersion());
        }
        previousVersion = step.getVersion();
        applyStep(step);
      }
    }
    recordEvents(branch, previousVersion, Long.MAX_VALUE);
  }

  /**
   * Returns the latest time at which the event is negative. That can be in a returned sum, or on
   * the line of an invoice, which a void would make one.
   */
  OptionalLong findBillingTime() {
    return Stream.concat(
            returnedCounts.entrySet().stream()
                .filter(sum -> sum.getValue() < 0)
                .map(Map.Entry::getKey),
            lineMillisByInvoiceNumber.entrySet().stream()
                .filter(line -> getInvoiceCount(line.getKey()) < 0)
                .map(Map.Entry::getValue))
        .mapToLong(Long::longValue)
        .max();
  }

  private void recordEvents(Branch branch, long afterVersion, long lastVersion) {
    for (Map<Long, Integer> pendingCounts : List.of(voidedCounts, differenceCounts)) {
      pendingCounts.forEach((millis, count) -> returnedCounts.merge(millis, count, Integer::sum));
      pendingCounts.clear();
    }
    for (long version : versions.subSet(afterVersion, false, lastVersion, true)) {
      if (MeterSteps.containsVersion(branch, version)) {
        findBillingTime()
            .ifPresentOrElse(
                millis -> returnedCounts.merge(millis, 1, Integer::sum), () -> slotCount++);
      }
    }
  }

  private void applyStep(Step step) {
    long number = step.getInvoiceNumber();
    if (step.getKind() == Kind.KIND_VOID) {
      lineMillisByInvoiceNumber.remove(number);
      voidedCounts.merge(step.getLineMillis(), getInvoiceCount(number), Integer::sum);
      return;
    }
    int takenCount = takeUnbilledCount(step);
    if (step.getKind() == Kind.KIND_CREATION) {
      countsByInvoiceNumber.put(number, takenCount);
    } else {
      differenceCounts.merge(
          step.getDifferenceMillis(), takenCount - getInvoiceCount(number), Integer::sum);
    }
    if (step.hasLineMillis()) {
      lineMillisByInvoiceNumber.put(number, step.getLineMillis());
    }
  }

  private int takeUnbilledCount(Step step) {
    int takenCount = 0;
    if (eventMillis >= step.getEventsStartMillis() && eventMillis < step.getEventsEndMillis()) {
      takenCount = slotCount;
      slotCount = 0;
    }
    if (step.getSumsStartMillis() < step.getSumsEndMillis()) {
      var taken = returnedCounts.subMap(step.getSumsStartMillis(), step.getSumsEndMillis());
      takenCount += taken.values().stream().mapToInt(Integer::intValue).sum();
      taken.clear();
    }
    for (long millis : step.getVoidedMillisList()) {
      takenCount += voidedCounts.getOrDefault(millis, 0);
      voidedCounts.remove(millis);
    }
    return takenCount;
  }

  private int getInvoiceCount(long number) {
    return countsByInvoiceNumber.getOrDefault(number, 0);
  }
}
