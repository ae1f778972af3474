package io.orgledger.ledger.job;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Timer;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.invoice.InvoicePeriods;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.InvoiceRecreation;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.webhook.Deliveries;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The entries and the timer of an organization with the invoice job {@code j}, in a map. The real
 * commands run on it, and so does a model of the invoice commands of commit 0ae465f.
 */
final class JobState {
  Instant time;
  boolean paused;
  int featureLevel = 3;
  Instant lossyRestoreTime;

  final Map<String, byte[]> entries = new HashMap<>();
  final List<String> parkedWebhookIds = new ArrayList<>();
  private final Transaction transaction =
      (Transaction)
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {Transaction.class}, this::invokeMethod);
  private Timer timer;
  private boolean firing;
  private boolean restored;

  JobState(Instant time) {
    this.time = time;
  }

  /** Returns the paused state that the import of an export of this one has. */
  JobState exportState() {
    var copy = new JobState(time);
    copy.entries.putAll(entries);
    copy.timer = timer;
    copy.featureLevel = featureLevel;
    copy.restored = true;
    copy.paused = true;
    return copy;
  }

  void putJob(String cron, String timezone, long amount) {
    runCommand(
        Jobs.PUT,
        JobDefinition.newBuilder()
            .setId("j")
            .setCron(cron)
            .setTimezone(timezone)
            .setInvoice(newRequest(amount))
            .build());
  }

  void putWebhookJob(String cron) {
    runCommand(
        Jobs.PUT,
        JobDefinition.newBuilder()
            .setId("j")
            .setCron(cron)
            .setTimezone("UTC")
            .setWebhookPayloadJson("1")
            .build());
  }

  void putOneTimeJob(Instant runTime) {
    runCommand(
        Jobs.PUT,
        JobDefinition.newBuilder()
            .setId("j")
            .setRunAtMillis(runTime.toEpochMilli())
            .setTimezone("UTC")
            .setInvoice(newRequest(1))
            .build());
  }

  void resumeOrganization() {
    runCommand(Organizations.RESUME, Empty.INSTANCE);
  }

  void cancelJob() {
    runCommand(Jobs.CANCEL, "j");
  }

  Job getJob() {
    return Jobs.GET.execute(transaction, "j");
  }

  Invoice createInvoice(String id, long amount) {
    return runCommand(Invoices.CREATE, newRequest(amount).setId(id).build());
  }

  /** Creates the invoices that {@code original} has issued since the export, in their order. */
  void recreateInvoices(JobState original) {
    original.listInvoices().stream()
        .skip(listInvoices().size())
        .forEach(invoice -> createInvoice(invoice.getId(), invoice.getTotal()));
  }

  /** Like {@link #recreateInvoices}, and states the period id of each invoice. */
  void recreateInvoicesWithPeriodIds(JobState original) {
    for (Invoice invoice : original.listInvoices().stream().skip(countInvoices()).toList()) {
      runCommand(
          Invoices.RECREATE,
          InvoiceRecreation.newBuilder()
              .setRequest(newRequest(invoice.getTotal()).setId(invoice.getId()))
              .setPeriodId(InvoicePeriods.getPeriodId(invoice))
              .build());
    }
  }

  int countInvoices() {
    return Math.toIntExact(transaction.getLong(EntryNames.LAST_INVOICE_NUMBER));
  }

  /** Returns the invoices, oldest first. */
  List<Invoice> listInvoices() {
    return scanEntries(NameRange.ofPrefix(EntryNames.INVOICE_PREFIX), Integer.MAX_VALUE).stream()
        .map(
            entry ->
                Invoices.GET.execute(transaction, Codecs.INVOICE.decode(entry.value()).getId()))
        .toList();
  }

  /** Collects each open invoice, and returns the webhook ids of all invoices. */
  List<String> collectInvoices() {
    return listInvoices().stream()
        .map(
            invoice ->
                invoice.getStatus() == Invoice.Status.STATUS_OPEN
                    ? runCommand(Invoices.COLLECT, invoice.getId())
                    : invoice)
        .map(Invoice::getCollectionId)
        .toList();
  }

  void fireDueRuns() {
    while (isDue()) {
      fireTimer();
    }
  }

  /** Resumes the job, and advances the time until it has {@code runCount} runs. */
  void fireUntil(long runCount) {
    paused = false;
    while (getJob().getRunCount() < runCount) {
      time = time.isAfter(timer.dueTime()) ? time : timer.dueTime();
      fireTimer();
    }
  }

  void failTimer(String error) {
    setTimer(timer.dueTime(), timer.input(), error);
  }

  void createInvoiceOnOldHolder(String id, long amount) {
    long number = transaction.add(EntryNames.LAST_INVOICE_NUMBER, 1);
    transaction.add(EntryNames.ofInvoiceId(id), number);
    storeInvoice(Invoice.newBuilder().setId(id).setNumber(number).setTotal(amount));
  }

  /** Commit 0ae465f collects an open invoice without a period id, under the invoice's own id. */
  void collectOnOldHolder(long number) {
    Invoice stored = readStoredInvoice(number);
    if (stored.getStatus() == Invoice.Status.STATUS_OPEN && stored.getPeriodId().isEmpty()) {
      int count = stored.getCollectionCount() + 1;
      storeInvoice(
          stored.toBuilder()
              .setStatus(Invoice.Status.STATUS_COLLECTING)
              .setCollectionCount(count)
              .setCollectionId(
                  Deliveries.deriveId(transaction, "collect " + count + " " + stored.getId())));
    }
  }

  private Invoice readStoredInvoice(long number) {
    return transaction.get(EntryNames.ofInvoice(number), Codecs.INVOICE);
  }

  private void storeInvoice(Invoice.Builder invoice) {
    transaction.put(EntryNames.ofInvoice(invoice.getNumber()), Codecs.INVOICE, invoice.build());
  }

  private boolean isDue() {
    return !timer.dueTime().isAfter(time);
  }

  private void fireTimer() {
    firing = true;
    runCommand(Jobs.FIRE, Empty.INSTANCE);
    firing = false;
  }

  private <I, R> R runCommand(Command<I, R> command, I input) {
    Map<String, byte[]> previousEntries = new HashMap<>(entries);
    try {
      return command.execute(transaction, input);
    } catch (RejectedException e) {
      entries.clear();
      entries.putAll(previousEntries);
      throw e;
    }
  }

  private Timer setTimer(Instant dueTime, byte[] input, String error) {
    timer = new Timer("j", dueTime, "job.fire", 1, input, error.isEmpty() ? 0 : 1, error, dueTime);
    return timer;
  }

  private static InvoiceRequest.Builder newRequest(long amount) {
    return InvoiceRequest.newBuilder()
        .setCurrency("USD")
        .addLines(InvoiceLine.newBuilder().setDescription("fee").setAmount(amount));
  }

  private List<Entry> scanEntries(NameRange range, int limit) {
    return new TreeMap<>(entries)
        .subMap(range.from(), range.to()).entrySet().stream()
            .limit(limit)
            .map(entry -> new Entry(entry.getKey(), entry.getValue()))
            .toList();
  }

  private Object invokeMethod(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("getFeatureLevel")) {
      return featureLevel;
    }
    if (method.getName().equals("findLossyRestoreTime")) {
      return lossyRestoreTime;
    }
    if (method.isDefault()) {
      return InvocationHandler.invokeDefault(proxy, method, arguments);
    }
    return switch (method.getName()) {
      case "getKey" -> JobFixture.ORG;
      case "getTime" -> time;
      case "isPaused" -> paused;
      case "setPaused" -> {
        paused = (boolean) arguments[0];
        yield null;
      }
      case "isRestored" -> restored;
      case "get" -> entries.get((String) arguments[0]);
      case "put" -> entries.put((String) arguments[0], (byte[]) arguments[1]);
      case "delete" -> entries.remove((String) arguments[0]);
      case "scan" -> scanEntries((NameRange) arguments[0], (int) arguments[1]);
      case "findTimer" -> timer;
      case "getFiredTimer" -> firing ? timer : null;
      case "listTimers" -> List.of();
      case "setTimer" -> setTimer((Instant) arguments[1], (byte[]) arguments[3], "");
      case "setFirstAttemptTime" -> parkedWebhookIds.add((String) arguments[0]);
      case "enqueue", "cancelTimer" -> true;
      default -> throw new UnsupportedOperationException(method.getName());
    };
  }
}
