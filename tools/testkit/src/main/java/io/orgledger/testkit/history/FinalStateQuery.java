package io.orgledger.testkit.history;

import io.orgledger.api.Codec;
import io.orgledger.api.Empty;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.StateView;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceLine;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.Payment;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageReport;
import io.orgledger.ledger.usage.UsageReport.MeterUsage;
import io.orgledger.ledger.webhook.Deliveries;
import io.orgledger.testkit.history.proto.FinalInvoice;
import io.orgledger.testkit.history.proto.FinalJob;
import io.orgledger.testkit.history.proto.FinalState;
import java.math.BigDecimal;

/** Summarizes everything that a run wrote to a key, at one version. */
public final class FinalStateQuery {
  private static final int PAGE_SIZE = 1_000;

  private final RunNames names;

  private FinalStateQuery(RunNames names) {
    this.names = names;
  }

  /** Returns the query, for a store reader. */
  public static Query<Empty, FinalState> create(RunNames names) {
    var reader = new FinalStateQuery(names);
    Codec<FinalState> codec = Codecs.of(FinalState::parseFrom);
    return Query.of("final_state", 1, Codec.EMPTY, codec, (view, none) -> reader.readState(view));
  }

  /** Returns the query's result with its key, round and version. */
  public static FinalState toState(int keyIndex, QueryResult<FinalState> result) {
    return result.requireValue().toBuilder()
        .setKeyIndex(keyIndex)
        .setRound(result.round())
        .setVersion(result.version())
        .build();
  }

  /** Returns whether a webhook is undelivered, or the job is due before {@code dueMillis}. */
  public static boolean hasPendingWork(FinalState state, long dueMillis) {
    long nextRunMillis = state.getJob().getNextRunMillis();
    return state.getPendingWebhookCount() > 0 || (nextRunMillis > 0 && nextRunMillis < dueMillis);
  }

  private FinalState readState(StateView view) {
    FinalState.Builder state = FinalState.newBuilder();
    UsageReport report = Usage.READ.execute(view, Empty.INSTANCE);
    MeterUsage usage = report.meters().get(names.meter());
    if (usage != null) {
      state.setTotal(usage.total().longValueExact()).setUnbilled(usage.unbilled().longValueExact());
    }
    state.setJobMeterTotal(report.getTotal(names.getJobMeter()).longValueExact());
    MeterUsage periodUsage = report.meters().get(names.getPeriodMeter());
    if (periodUsage != null) {
      state.setPeriodUnbilled(periodUsage.unbilled().longValueExact());
    }
    Page invoices = readPages(view, Invoices.LIST, "");
    for (int index = invoices.getInvoicesCount() - 1; index >= 0; index--) {
      state.addInvoices(summarizeInvoice(invoices.getInvoices(index)));
    }
    for (var entry : readPages(view, Entries.LIST, names.getBalanceName()).getEntriesList()) {
      state.setBalance(new BigDecimal(entry.getValueJson().replace("\"", "")).longValueExact());
    }
    for (Job job : readPages(view, Jobs.LIST, "").getJobsList()) {
      if (job.getDefinition().getId().equals(names.getJobId())) {
        state.setJob(
            FinalJob.newBuilder()
                .setRunCount(job.getRunCount())
                .setNextRunMillis(job.getNextRunAtMillis())
                .setIsEveryMinute(job.getDefinition().hasCron())
                .setCreatesInvoice(job.getDefinition().hasInvoice())
                .setSendsWebhook(job.getDefinition().hasWebhookPayloadJson()));
      }
    }
    int pendingCount = readPages(view, Deliveries.LIST, "").getDeliveriesCount();
    return state.setPendingWebhookCount(pendingCount).build();
  }

  private FinalInvoice.Builder summarizeInvoice(Invoice invoice) {
    return FinalInvoice.newBuilder()
        .setId(invoice.getId())
        .setNumber(invoice.getNumber())
        .setTotal(invoice.getTotal())
        .setFixedAmount(
            invoice.getLinesList().stream()
                .filter(line -> line.getMeter().isEmpty())
                .mapToLong(InvoiceLine::getAmount)
                .sum())
        .setBilledQuantity(sumQuantities(invoice, names.meter()))
        .setJobMeterQuantity(sumQuantities(invoice, names.getJobMeter()))
        .addAllPaymentIds(invoice.getPaymentsList().stream().map(Payment::getWebhookId).toList())
        .setIsVoid(invoice.getStatus() == Invoice.Status.STATUS_VOID)
        .setIsCollected(invoice.getCollectionCount() > 0)
        .setIsPaid(invoice.getStatus() == Invoice.Status.STATUS_PAID);
  }

  private static long sumQuantities(Invoice invoice, String meter) {
    return invoice.getLinesList().stream()
        .filter(line -> line.getMeter().equals(meter))
        .mapToLong(line -> Long.parseLong(line.getQuantity()))
        .sum();
  }

  /** Returns all pages of a listing as one. */
  private static Page readPages(StateView view, Query<PageRequest, Page> listing, String prefix) {
    Page.Builder merged = Page.newBuilder();
    PageRequest.Builder request = PageRequest.newBuilder().setLimit(PAGE_SIZE).setPrefix(prefix);
    do {
      Page page = listing.execute(view, request.build());
      merged.mergeFrom(page);
      request.setCursor(page.getNextCursor());
    } while (!request.getCursor().isEmpty());
    return merged.build();
  }
}
