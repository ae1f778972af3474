package io.orgledger.ledger.format1;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static io.orgledger.ledger.value.InvalidInputException.quoteText;

import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.StateView;
import io.orgledger.api.Timer;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.value.BinaryReader;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.JsonTexts;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Finds damage in an organization from an export of format 1, which has no checksums, through the
 * values that the ledger stores twice. A ledger entry that is damaged beyond recognition appears as
 * the application's, and is found by its absence.
 */
public final class Format1Audit {
  private static final Pattern INVOICE_NAME = Pattern.compile("i[0-9a-f]{16}");
  private static final String HISTORY_PREFIX = "q";

  private Format1Audit() {}

  /** Throws {@link InvalidInputException} with the first contradiction in {@code view}. */
  public static void checkState(StateView view) {
    byte[] strayMeterCount = view.get(EntryNames.METER_COUNT);
    check(
        strayMeterCount == null
            || strayMeterCount.length != Long.BYTES
            || view.getLong(EntryNames.METER_COUNT) < 1
            || view.getLong(EntryNames.METER_COUNT)
                != scanAll(view, EntryNames.METER_PREFIX).size(),
        "no meter is intact");
    for (Timer timer : view.listTimers(NameRange.ALL, Integer.MAX_VALUE)) {
      check(
          !timer.commandName().equals(Jobs.FIRE.getName()),
          "timer " + quoteText(timer.id()) + " has no intact job");
    }
    long lastNumber =
        view.callInNamespace(NAMESPACE, () -> view.getLong(EntryNames.LAST_INVOICE_NUMBER));
    for (Entry entry : scanAll(view, EntryNames.INVOICE_PREFIX)) {
      check(
          lastNumber == 0 || !INVOICE_NAME.matcher(entry.name()).matches(),
          "invoice entry " + quoteText(entry.name()) + " is malformed");
    }
    view.runInNamespace(NAMESPACE, () -> checkLedgerEntries(view, lastNumber));
  }

  private static void checkLedgerEntries(StateView view, long lastNumber) {
    checkMeters(view);
    for (Entry entry : scanAll(view, EntryNames.INVOICE_PREFIX)) {
      checkInvoice(view, Codecs.INVOICE.decode(entry.value()), lastNumber);
    }
    for (Entry entry : scanAll(view, EntryNames.JOB_PREFIX)) {
      checkJob(view, Codecs.JOB.decode(entry.value()));
    }
    for (Entry entry : scanAll(view, EntryNames.APPLICATION_PREFIX)) {
      JsonTexts.checkJson(
          "entry " + quoteText(entry.name()),
          Codecs.APPLICATION_ENTRY.decode(entry.value()).getValueJson());
    }
  }

  private static void checkMeters(StateView view) {
    Map<String, BigDecimal> historySums = new HashMap<>();
    for (Entry entry : scanAll(view, HISTORY_PREFIX)) {
      String name = entry.name();
      historySums.merge(
          EntryNames.parseFormat1HistoryMeter(name),
          sumSlots(new BinaryReader(entry.value())),
          BigDecimal::add);
    }
    List<Entry> meters = scanAll(view, EntryNames.METER_PREFIX);
    long meterCount = view.getLong(EntryNames.METER_COUNT);
    check(
        meters.size() == meterCount,
        meters.size() + " meters are intact, but the meter count is " + meterCount);
    for (Entry entry : meters) {
      String meter = entry.name().substring(EntryNames.METER_PREFIX.length());
      BinaryReader reader = new BinaryReader(entry.value());
      reader.readDecimal();
      reader.readDecimal();
      BigDecimal sum = sumSlots(reader).add(historySums.getOrDefault(meter, BigDecimal.ZERO));
      BigDecimal unbilled = Usage.decodeMeter(entry.value()).unbilled();
      check(
          sum.compareTo(unbilled) == 0,
          "meter %s has %s unbilled, but its quarter hours have %s"
              .formatted(quoteText(meter), unbilled.toPlainString(), sum.toPlainString()));
      historySums.remove(meter);
    }
    check(historySums.isEmpty(), "a usage history has no intact meter");
  }

  private static BigDecimal sumSlots(BinaryReader reader) {
    BigDecimal sum = BigDecimal.ZERO;
    while (reader.hasRemaining()) {
      reader.readSigned();
      sum = sum.add(reader.readDecimal());
    }
    return sum;
  }

  private static void checkInvoice(StateView view, Invoice invoice, long lastNumber) {
    String subject = "invoice " + quoteText(invoice.getId());
    check(
        invoice.getLinesList().stream().mapToLong(InvoiceLine::getAmount).sum()
            == invoice.getTotal(),
        "the total of " + subject + " differs from its lines");
    check(
        invoice.getNumber() <= lastNumber
            && view.getLong(EntryNames.ofInvoiceId(invoice.getId())) == invoice.getNumber(),
        "the number of " + subject + " is not indexed");
    check(
        invoice.getStatus() != Invoice.Status.STATUS_COLLECTING
            || view.findOutboxEntry(invoice.getCollectionId()) != null,
        subject + " is collecting, but has no webhook");
  }

  private static void checkJob(StateView view, Job job) {
    String id = job.getDefinition().getId();
    check(
        job.getStatus() != WorkStatus.WORK_STATUS_SCHEDULED || view.findTimer(id) != null,
        "job " + quoteText(id) + " is scheduled, but has no timer");
  }

  private static List<Entry> scanAll(StateView view, String prefix) {
    return view.scan(NameRange.ofPrefix(prefix), Integer.MAX_VALUE);
  }

  private static void check(boolean consistent, String problem) {
    if (!consistent) {
      throw new InvalidInputException("the snapshot is damaged: " + problem);
    }
  }
}
