package io.orgledger.testkit.check;

import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Replays the events, invoices and voids of the period meter in the order of their versions. The
 * unbilled events of one quarter hour, and those of one voided invoice, are billed together.
 */
final class PeriodCheck {
  private static final long QUARTER_HOUR_MILLIS = 900_000;

  private final KeyRecords records;
  private final Map<Long, List<Attempt>> eventsByQuarterHour = new HashMap<>();
  private final List<List<Attempt>> returnedGroups = new ArrayList<>();
  private final Map<String, List<Attempt>> eventsByInvoiceId = new HashMap<>();

  private PeriodCheck(KeyRecords records) {
    this.records = records;
  }

  static void checkKey(KeyRecords records) {
    List<RecordedWrite> writes =
        Stream.of(Kind.PERIOD_EVENT, Kind.PERIOD_INVOICE, Kind.VOID)
            .flatMap(kind -> records.getWrites(kind).stream())
            .toList();
    // A write of unknown outcome has no version.
    if (writes.stream().anyMatch(RecordedWrite::isUncertain)) {
      return;
    }
    var check = new PeriodCheck(records);
    writes.stream()
        .map(write -> write.acknowledgement)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(Attempt::getVersion))
        .forEach(check::applyWrite);
    check.checkUnbilled();
  }

  private void applyWrite(Attempt write) {
    switch (write.getKind()) {
      case PERIOD_EVENT ->
          eventsByQuarterHour
              .computeIfAbsent(getQuarterStart(write), start -> new ArrayList<>())
              .add(write);
      case PERIOD_INVOICE -> checkInvoice(write);
      default -> {
        List<Attempt> events = eventsByInvoiceId.getOrDefault(write.getInvoiceId(), List.of());
        // Events that sum to zero have no line.
        if (sumQuantities(events.stream()) != 0) {
          returnedGroups.add(events);
        }
      }
    }
  }

  private void checkInvoice(Attempt invoice) {
    records.addChecked(Property.BILLING, 1);
    long beforeMillis = invoice.getTimeMillis();
    List<Attempt> billed = new ArrayList<>();
    moveBillableGroups(eventsByQuarterHour.values(), beforeMillis, billed);
    moveBillableGroups(returnedGroups, beforeMillis, billed);
    eventsByInvoiceId.put(invoice.getInvoiceId(), billed);
    long expectedQuantity = sumQuantities(billed.stream());
    boolean isDeferred = streamUnbilled().anyMatch(event -> getQuarterStart(event) < beforeMillis);
    if (invoice.getResult() != expectedQuantity || invoice.getHasDeferredUsage() != isDeferred) {
      records.addViolation(
          Property.BILLING,
          "%s has quantity=%d deferred=%b, expected quantity=%d deferred=%b",
          invoice,
          invoice.getResult(),
          invoice.getHasDeferredUsage(),
          expectedQuantity,
          isDeferred);
    }
  }

  private void checkUnbilled() {
    long actual = records.getLastState().getPeriodUnbilled();
    long expected = sumQuantities(streamUnbilled());
    if (actual != expected) {
      records.addViolation(
          Property.BILLING, "the store has unbilled=%d, expected %d", actual, expected);
    }
  }

  private static void moveBillableGroups(
      Collection<List<Attempt>> groups, long beforeMillis, List<Attempt> billed) {
    for (Iterator<List<Attempt>> iterator = groups.iterator(); iterator.hasNext(); ) {
      List<Attempt> group = iterator.next();
      if (group.stream().allMatch(event -> event.getTimeMillis() < beforeMillis)) {
        billed.addAll(group);
        iterator.remove();
      }
    }
  }

  private Stream<Attempt> streamUnbilled() {
    return Stream.concat(eventsByQuarterHour.values().stream(), returnedGroups.stream())
        .flatMap(List::stream);
  }

  private static long getQuarterStart(Attempt event) {
    return event.getTimeMillis() - event.getTimeMillis() % QUARTER_HOUR_MILLIS;
  }

  private static long sumQuantities(Stream<Attempt> events) {
    return events.mapToLong(Attempt::getAmount).sum();
  }
}
