package io.orgledger.ledger.history;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static io.orgledger.ledger.storage.LedgerOperations.newCommand;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.EntryChange;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.KeyVersion;
import io.orgledger.api.PastPoint;
import io.orgledger.api.QueryResult;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.RestorePlan;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.api.UndoneVersions;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.invoice.CollectedInvoices;
import io.orgledger.ledger.invoice.UndoneMoveRecorder;
import io.orgledger.ledger.job.JobRestores;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.RestoreRequest;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.IdempotencyKeys;
import io.orgledger.ledger.value.Rejections;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The return of an organization to a past state, as one new write. The invoice counter, pending
 * webhooks and {@linkplain CollectedInvoices paid or collected invoices} stay as they are.
 *
 * @param position that of the restore's write; in a dry run, that of the current state
 * @param targetVersion the version of the past state
 * @param undoneCount the number of writes since that version
 * @param difference from the current state to the past one, without {@code keptInvoices}
 * @param isPaused whether the organization is paused after the restore; false in a dry run
 */
public record Restoration(
    KeyVersion position,
    long targetVersion,
    long undoneCount,
    Difference difference,
    List<Invoice> keptInvoices,
    boolean isPaused) {
  /**
   * Applies a {@link RestorePlan}. It pauses the organization if it changes a job, whose runs since
   * the target are then due again. Returns 1 if the organization is paused. A holder of release
   * 0.3.0, which keeps fewer invoices, has version 1 and so refuses it.
   */
  public static final Command<RestoreRequest, Long> COMMAND =
      newCommand(
              "org.restore",
              2,
              Codecs.of(RestoreRequest::parseFrom),
              Codec.LONG,
              Restoration::applyPlan)
          .asAdminOnly();

  /**
   * A later holder of an earlier release would ignore the {@link JobRestores} marks, and free the
   * ids of saved rejections, so it could repeat a charge or apply a rejected debit.
   */
  private static final int MIN_FEATURE_LEVEL = 4;

  /** The holder refuses other commands after the first stale plan, but timers still fire. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private static final List<String> KEPT_COUNTERS =
      List.of(EntryNames.LAST_INVOICE_NUMBER, EntryNames.INVOICE_NUMBER_OFFSET);

  /** Submits a write, as {@code Replica.submit} and the Java client do. */
  public interface Submitter {
    CompletableFuture<WriteResult<Long>> submitWrite(Write<Long> write);
  }

  /** Returns what {@link #restoreOrganization} would do now, and writes nothing. */
  public static CompletableFuture<Restoration> previewRestore(
      HistoryReader history, String org, PastPoint point) {
    return history
        .planRestore(org, PastStates.addAbsenceRule(point))
        .thenCompose(
            plan ->
                createRequest(plan, new UndoneWriteScan(history, org))
                    .thenCompose(request -> describePlan(history, org, plan)));
  }

  /**
   * Restores {@code org}, unless it has no write since {@code point}. The future fails as those of
   * {@code history} do, or with a {@link RejectedException} that has the error of the write. After
   * the code {@code unknown}, the restore may be saved.
   */
  public static CompletableFuture<Restoration> restoreOrganization(
      HistoryReader history, Submitter submitter, String org, PastPoint point) {
    return attemptRestore(
        history,
        submitter,
        org,
        PastStates.addAbsenceRule(point),
        new UndoneWriteScan(history, org),
        1);
  }

  private static CompletableFuture<Restoration> attemptRestore(
      HistoryReader history,
      Submitter submitter,
      String org,
      PastPoint point,
      UndoneWriteScan scan,
      int attemptNumber) {
    return history
        .planRestore(org, point)
        .thenCompose(
            plan ->
                describePlan(history, org, plan)
                    .thenCompose(
                        preview ->
                            preview.undoneCount == 0
                                ? CompletableFuture.completedFuture(preview)
                                : submitPlan(submitter, org, plan, scan)
                                    .thenCompose(
                                        result ->
                                            result.errorCode().equals(ErrorCodes.STALE_PLAN)
                                                    && attemptNumber < MAX_ATTEMPT_COUNT
                                                ? attemptRestore(
                                                    history,
                                                    submitter,
                                                    org,
                                                    point,
                                                    scan,
                                                    attemptNumber + 1)
                                                : CompletableFuture.completedFuture(
                                                    addResult(preview, result)))));
  }

  private static CompletableFuture<WriteResult<Long>> submitPlan(
      Submitter submitter, String org, RestorePlan plan, UndoneWriteScan scan) {
    RequestId id =
        IdempotencyKeys.toRequestId(
            "restore-" + plan.current().version() + "-to-" + plan.targetVersion());
    return createRequest(plan, scan)
        .thenCompose(request -> submitter.submitWrite(Write.of(org, id, COMMAND, request)));
  }

  private static CompletableFuture<RestoreRequest> createRequest(
      RestorePlan plan, UndoneWriteScan scan) {
    Difference difference = Difference.ofEntries(plan.entries());
    return scan.createRequest(plan, difference, selectInvoices(difference).listInsertedInvoices());
  }

  private static Restoration addResult(Restoration preview, WriteResult<Long> result) {
    if (!result.isSaved()) {
      throw new RejectedException(
          result.status() == WriteResult.Status.UNKNOWN ? ErrorCodes.UNKNOWN : result.errorCode(),
          result.errorMessage());
    }
    return new Restoration(
        new KeyVersion(result.round(), result.version()),
        preview.targetVersion,
        preview.undoneCount,
        preview.difference,
        preview.keptInvoices,
        result.requireValue() != 0);
  }

  private static CompletableFuture<Restoration> describePlan(
      HistoryReader history, String org, RestorePlan plan) {
    if (listUnchangedJobEntries(plan.entries()).isEmpty()) {
      return CompletableFuture.completedFuture(describeChanges(plan, plan.entries()));
    }
    return PastStates.readState(
            history,
            org,
            PastPoint.ofVersion(plan.current().version()),
            view -> describeChanges(plan, addJobEntries(view, plan.entries())))
        .thenApply(QueryResult::requireValue);
  }

  private static Restoration describeChanges(RestorePlan plan, List<EntryChange> changes) {
    Difference difference = Difference.ofEntries(changes);
    List<Invoice> kept = selectInvoices(difference).listKeptInvoices();
    Set<Long> keptNumbers = kept.stream().map(Invoice::getNumber).collect(Collectors.toSet());
    difference
        .invoices()
        .removeIf(item -> item.before() != null && keptNumbers.contains(item.before().getNumber()));
    return new Restoration(
        plan.current(),
        plan.targetVersion(),
        plan.current().version() - plan.targetVersion(),
        difference,
        kept,
        /* isPaused= */ false);
  }

  private static CollectedInvoices selectInvoices(Difference difference) {
    return new CollectedInvoices(
        difference.invoices().stream()
            .filter(item -> item.before() != null)
            .map(item -> new CollectedInvoices.Change(requireNonNull(item.before()), item.after()))
            .toList(),
        difference.invoices().stream()
            .filter(item -> item.before() == null)
            .map(item -> requireNonNull(item.after()))
            .toList());
  }

  /** Returns the entry names of the jobs of which {@code changes} has only the progress. */
  private static List<String> listUnchangedJobEntries(List<EntryChange> changes) {
    Set<String> names = changes.stream().map(EntryChange::name).collect(Collectors.toSet());
    String prefix = NAMESPACE.qualifyName(EntryNames.JOB_PROGRESS_PREFIX);
    return changes.stream()
        .filter(change -> change.name().startsWith(prefix))
        .map(change -> EntryNames.ofJob(change.name().substring(prefix.length())))
        .filter(name -> !names.contains(NAMESPACE.qualifyName(name)))
        .toList();
  }

  /** Adds those entries, which have the state of a job on the side that lacks its progress. */
  private static List<EntryChange> addJobEntries(StateView view, List<EntryChange> changes) {
    List<String> names = listUnchangedJobEntries(changes);
    view.prefetch(names);
    List<EntryChange> completed = new ArrayList<>();
    for (String name : names) {
      byte[] value = view.get(name);
      completed.add(
          new EntryChange(NAMESPACE.qualifyName(name), value, value, /* isOldValueKnown= */ true));
    }
    completed.addAll(changes);
    return completed;
  }

  private static long applyPlan(Transaction transaction, RestoreRequest request) {
    if (transaction.getFeatureLevel() < MIN_FEATURE_LEVEL) {
      throw new RejectedException(
          Rejections.INVALID_STATUS,
          "a restore needs feature level %d, got %d: finish the upgrade and run 'orgledger migrate'"
              .formatted(MIN_FEATURE_LEVEL, transaction.getFeatureLevel()));
    }
    List<Long> counters = KEPT_COUNTERS.stream().map(transaction::getLong).toList();
    UndoneVersions formerUndone = transaction.getUndoneVersions();
    List<EntryChange> changes = transaction.applyRestore(request.getPlan().toByteArray());
    Difference difference = Difference.ofEntries(addJobEntries(transaction, changes));
    for (int index = 0; index < counters.size(); index++) {
      if (transaction.getLong(KEPT_COUNTERS.get(index)) != counters.get(index)) {
        transaction.put(KEPT_COUNTERS.get(index), Codec.LONG, counters.get(index));
      }
    }
    // The change record needs them too.
    for (String name : listUnchangedJobEntries(changes)) {
      transaction.put(name, requireNonNull(transaction.get(name)));
    }
    JobRestores.markRedefinedJobs(transaction, changes);
    difference
        .jobs()
        .forEach(
            job -> JobRestores.markEditedJob(transaction, job.name(), job.before(), job.after()));
    CollectedInvoices invoices = selectInvoices(difference);
    UndoneMoveRecorder.recordMoves(
        transaction, request, changes, formerUndone, invoices.listInsertedInvoices());
    invoices.keepInvoices(transaction, changes);
    if (!difference.jobs().isEmpty()) {
      transaction.setPaused(true);
    }
    return transaction.isPaused() ? 1 : 0;
  }
}
