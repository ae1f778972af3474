package io.orgledger.acceptance.check;

import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the saved writes to a sequential model in version order, and compares every result, read
 * and rejection with the model at its version. With {@link OrderCheck}, this shows linearizability
 * without a search.
 */
final class ReplayCheck {
  private final OrgHistory history;
  private final UsageModel usage;
  private final InvoiceModel invoices;
  private final EntryModel entries;
  private final boolean hasInvoiceJob;

  ReplayCheck(
      Findings findings,
      OrgHistory history,
      InvoiceNumbers numbers,
      @Nullable PrimaryLossCheck loss) {
    this.history = history;
    List<Call> jobs = history.listWrites(Kind.PUT_JOB);
    usage = new UsageModel(findings, jobs.stream().map(job -> job.request().target()).toList());
    invoices = new InvoiceModel(findings, usage, numbers, history.listCalls(Kind.WEBHOOK));
    entries = new EntryModel(findings, loss);
    hasInvoiceJob = jobs.stream().anyMatch(job -> JobCheck.getActionType(job).equals("invoice"));
  }

  void replayHistory() {
    List<SavedWrite> writes = history.writes();
    int writeIndex = 0;
    for (Call observation :
        history.listAllObservations().stream()
            .sorted(Comparator.comparingLong(Call::getVersion))
            .toList()) {
      while (writeIndex < writes.size()
          && writes.get(writeIndex).getVersion() <= observation.getVersion()) {
        checkCall(writes.get(writeIndex++).call());
      }
      checkCall(observation);
    }
    writes.subList(writeIndex, writes.size()).forEach(write -> checkCall(write.call()));
    if (!hasInvoiceJob && !history.listFinalReads(Kind.LIST_INVOICES).isEmpty()) {
      invoices.checkFinalListing(
          history.listFinalElements(Kind.LIST_INVOICES, "invoices"),
          history.listFinalReads(Kind.LIST_INVOICES).get(0));
    }
  }

  private void checkCall(Call call) {
    switch (call.getKind()) {
      case EVENT -> {
        if (call.getOutcome().isSuccess()) {
          usage.addEvent(call.request().body());
        }
      }
      case READ_USAGE, STORE_USAGE, PAST_USAGE -> usage.checkRead(call);
      case TRANSACTION -> entries.applyTransaction(call);
      case LIST_ENTRIES, STORE_ENTRIES, PAST_ENTRIES -> entries.checkListing(call);
      case CREATE_INVOICE -> invoices.createInvoice(call);
      case PAY, VOID, COLLECT, SETTLE -> invoices.changeStatus(call);
      case ERASE -> {
        usage.eraseMeters();
        invoices.eraseInvoices();
        entries.eraseEntries();
      }
      case READ_INVOICE -> invoices.checkRead(call);
      case LIST_INVOICES, LIST_NEWEST_INVOICES, PAST_INVOICES -> {
        if (!hasInvoiceJob) {
          invoices.checkPage(call, Json.getElements(call.response(), "invoices"));
        }
      }
      default -> {}
    }
  }
}
