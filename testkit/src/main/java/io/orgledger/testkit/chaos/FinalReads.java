package io.orgledger.testkit.chaos;

import io.orgledger.api.Codec;
import io.orgledger.api.Empty;
import io.orgledger.api.Query;
import io.orgledger.api.StateView;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreReader;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageReport;
import io.orgledger.ledger.usage.UsageReport.MeterUsage;
import io.orgledger.ledger.webhook.Deliveries;
import io.orgledger.testkit.history.HistoryReader;
import io.orgledger.testkit.history.HistoryWriter;
import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.FinalInvoice;
import io.orgledger.testkit.history.proto.FinalJob;
import io.orgledger.testkit.history.proto.FinalState;
import io.orgledger.testkit.history.proto.Header;
import io.orgledger.testkit.history.proto.HistoryRecord;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.MeasuredPeriod;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Reads everything that a run wrote to a key, from the store and at one version. */
public final class FinalReads {
  private static final int CONCURRENCY = 256;
  private static final int PAGE_SIZE = 1_000;

  private final StoreReader reader;
  private final RunNames names;
  private final Query<Empty, FinalState> query;

  FinalReads(StoreReader reader, RunNames names) {
    this.reader = reader;
    this.names = names;
    Codec<FinalState> codec = Codecs.of(FinalState::parseFrom);
    query = Query.of("chaos.final", 1, Codec.EMPTY, codec, (view, none) -> readState(view));
  }

  public static StoreReader openReader(StoreLocation location) {
    return StoreReader.open(location, StoreAccessSettings.DEFAULT.withConcurrency(CONCURRENCY));
  }

  /** Repeats the final reads of a finished history, and appends them to it. */
  public static void repeatReads(Path file, StoreReader reader) throws IOException {
    List<Header> headers = new ArrayList<>();
    Set<Integer> keyIndexes = new TreeSet<>();
    HistoryReader.readRecords(
        file,
        record -> {
          if (record.hasHeader()) {
            headers.add(record.getHeader());
          } else if (record.hasAttempt()) {
            keyIndexes.add(record.getAttempt().getKeyIndex());
          }
        });
    for (Header header : headers) {
      try (HistoryWriter history = HistoryWriter.appendToFile(file)) {
        new FinalReads(reader, new RunNames(header.getMeter())).recordStates(keyIndexes, history);
      }
    }
  }

  void recordStates(Set<Integer> keyIndexes, HistoryWriter history) {
    readStates(
        keyIndexes, state -> history.writeRecord(HistoryRecord.newBuilder().setFinalState(state)));
  }

  /** Returns the keys with an undelivered webhook, or with a job due before {@code dueMillis}. */
  Set<Integer> findPendingKeys(Set<Integer> keyIndexes, long dueMillis) {
    Set<Integer> pending = ConcurrentHashMap.newKeySet();
    readStates(
        keyIndexes,
        state -> {
          long nextRunMillis = state.getJob().getNextRunMillis();
          if (state.getPendingWebhookCount() > 0
              || (nextRunMillis > 0 && nextRunMillis < dueMillis)) {
            pending.add(state.getKeyIndex());
          }
        });
    return pending;
  }

  private void readStates(Set<Integer> keyIndexes, Consumer<FinalState> consumer) {
    List<Integer> keys = List.copyOf(keyIndexes);
    PacedTasks.runTasks(
            new MeasuredPeriod(0, 0, 0),
            keys.size(),
            index ->
                reader
                    .query(KeySpace.getKey(keys.get(index)), query, Empty.INSTANCE)
                    .thenApply(
                        result ->
                            result.requireValue().toBuilder()
                                .setKeyIndex(keys.get(index))
                                .setRound(result.round())
                                .setVersion(result.version())
                                .build())
                    .thenAccept(consumer))
        .join();
  }

  private FinalState readState(StateView view) {
    FinalState.Builder state = FinalState.newBuilder();
    UsageReport report = Usage.READ.execute(view, Empty.INSTANCE);
    MeterUsage usage = report.meters().get(names.meter());
    if (usage != null) {
      state.setTotal(usage.total().longValueExact()).setUnbilled(usage.unbilled().longValueExact());
    }
    state.setJobMeterTotal(report.getTotal(names.getJobMeter()).longValueExact());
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
        .setBilledQuantity(
            invoice.getLinesList().stream()
                .filter(line -> line.getMeter().equals(names.meter()))
                .mapToLong(line -> Long.parseLong(line.getQuantity()))
                .sum())
        .setIsCollected(invoice.getCollectionCount() > 0)
        .setIsPaid(invoice.getStatus() == Invoice.Status.STATUS_PAID);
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
