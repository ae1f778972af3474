package io.orgledger.ledger.history;

import static io.orgledger.ledger.storage.LedgerOperations.newCommand;
import static java.util.Objects.requireNonNull;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.HistoryReader;
import io.orgledger.api.KeyVersion;
import io.orgledger.api.PastPoint;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.RestorePlan;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.ledger.invoice.CollectedInvoices;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.IdempotencyKeys;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The return of an organization to a past state, as one new write. The invoice counter, pending
 * webhooks and {@linkplain CollectedInvoices collected invoices} stay as they are.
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
   * Applies the content of a {@link RestorePlan}. It pauses the organization if it changes a job,
   * whose runs since the target are then due again. Returns 1 if the organization is paused.
   */
  public static final Command<byte[], Long> COMMAND =
      newCommand("org.restore", 1, Codec.BYTES, Codec.LONG, Restoration::applyPlan).asAdminOnly();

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
        .thenApply(plan -> describePlan(plan, plan.current(), false));
  }

  /**
   * Restores {@code org}, unless it has no write since {@code point}. The future fails as those of
   * {@code history} do, or with a {@link RejectedException} that has the error of the write. After
   * the code {@code unknown}, the restore may be saved.
   */
  public static CompletableFuture<Restoration> restoreOrganization(
      HistoryReader history, Submitter submitter, String org, PastPoint point) {
    return attemptRestore(history, submitter, org, PastStates.addAbsenceRule(point), 1);
  }

  private static CompletableFuture<Restoration> attemptRestore(
      HistoryReader history, Submitter submitter, String org, PastPoint point, int attemptNumber) {
    return history
        .planRestore(org, point)
        .thenCompose(
            plan -> {
              if (plan.targetVersion() == plan.current().version()) {
                return CompletableFuture.completedFuture(describePlan(plan, plan.current(), false));
              }
              RequestId id =
                  IdempotencyKeys.toRequestId(
                      "restore-" + plan.current().version() + "-to-" + plan.targetVersion());
              return submitter
                  .submitWrite(Write.of(org, id, COMMAND, plan.content()))
                  .thenCompose(
                      result ->
                          result.errorCode().equals(ErrorCodes.STALE_PLAN)
                                  && attemptNumber < MAX_ATTEMPT_COUNT
                              ? attemptRestore(history, submitter, org, point, attemptNumber + 1)
                              : CompletableFuture.completedFuture(describeResult(plan, result)));
            });
  }

  private static Restoration describeResult(RestorePlan plan, WriteResult<Long> result) {
    if (!result.isSaved()) {
      throw new RejectedException(
          result.status() == WriteResult.Status.UNKNOWN ? ErrorCodes.UNKNOWN : result.errorCode(),
          result.errorMessage());
    }
    return describePlan(
        plan, new KeyVersion(result.round(), result.version()), result.requireValue() != 0);
  }

  private static Restoration describePlan(RestorePlan plan, KeyVersion position, boolean isPaused) {
    Difference difference = Difference.ofEntries(plan.entries());
    List<Difference.Item<Invoice>> kept = listKeptInvoices(difference);
    difference.invoices().removeAll(new HashSet<>(kept));
    return new Restoration(
        position,
        plan.targetVersion(),
        plan.current().version() - plan.targetVersion(),
        difference,
        kept.stream().map(item -> requireNonNull(item.before())).toList(),
        isPaused);
  }

  private static List<Difference.Item<Invoice>> listKeptInvoices(Difference difference) {
    return difference.invoices().stream()
        .filter(item -> CollectedInvoices.isKept(item.before(), item.after()))
        .sorted(Comparator.comparingLong(item -> requireNonNull(item.before()).getNumber()))
        .toList();
  }

  private static long applyPlan(Transaction transaction, byte[] planContent) {
    List<Long> counters = KEPT_COUNTERS.stream().map(transaction::getLong).toList();
    Difference difference = Difference.ofEntries(transaction.applyRestore(planContent));
    for (int index = 0; index < counters.size(); index++) {
      if (transaction.getLong(KEPT_COUNTERS.get(index)) != counters.get(index)) {
        transaction.put(KEPT_COUNTERS.get(index), Codec.LONG, counters.get(index));
      }
    }
    for (Difference.Item<Invoice> item : listKeptInvoices(difference)) {
      CollectedInvoices.keepInvoice(transaction, requireNonNull(item.before()), item.after());
    }
    if (!difference.jobs().isEmpty()) {
      transaction.setPaused(true);
    }
    return transaction.isPaused() ? 1 : 0;
  }
}
