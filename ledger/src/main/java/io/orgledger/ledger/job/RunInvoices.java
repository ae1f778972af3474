package io.orgledger.ledger.job;

import static io.orgledger.ledger.invoice.InvoicePeriods.PERIOD_SUFFIX;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.orgledger.api.RejectedException;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.invoice.InvoiceDraft;
import io.orgledger.ledger.invoice.InvoiceIssuer;
import io.orgledger.ledger.invoice.InvoicePeriods;
import io.orgledger.ledger.invoice.InvoiceStore;
import io.orgledger.ledger.job.PendingRuns.Run;
import io.orgledger.ledger.job.RunResolver.Target;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.RunClaim;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.Rejections;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives each run of a job one invoice: a caller's, whose claim is resolved when it is created, or
 * else the run's own. Its methods run in the ledger's namespace.
 */
public final class RunInvoices {
  private final Transaction transaction;
  private final Job job;
  private final RunClaimStore claims;

  private RunInvoices(Transaction transaction, Job job) {
    this.transaction = transaction;
    this.job = job;
    claims = RunClaimStore.openClaims(transaction, job);
  }

  /**
   * Issues a caller's invoice, and claims the run that it names.
   *
   * @param statedPeriodId the period id that the invoice had before a restore, or null
   * @param issuer issues the invoice with the period id that it is given
   */
  public static Invoice issueCallerInvoice(
      Transaction transaction,
      String invoiceId,
      @Nullable String statedPeriodId,
      Function<String, Invoice> issuer) {
    String defaultPeriodId = requireNonNullElse(statedPeriodId, invoiceId);
    JobInvoiceId named = JobInvoiceId.parseId(defaultPeriodId).orElse(null);
    Job job = named == null ? null : JobStore.findJob(transaction, named.jobId());
    if (statedPeriodId != null) {
      InvoicePeriods.checkUnused(transaction, invoiceId, statedPeriodId);
    }
    if (named != null && job != null) {
      var invoices = new RunInvoices(transaction, job);
      List<Target> targets = invoices.listTargets(invoiceId, named, statedPeriodId != null);
      if (!targets.isEmpty()) {
        Target target =
            invoices.selectTarget(
                invoiceId, targets, statedPeriodId != null || named.hasPeriodSuffix());
        String periodId =
            statedPeriodId != null
                ? statedPeriodId
                : invoices.findUnusedPeriodId(target.periodTime());
        Invoice invoice = issuer.apply(periodId);
        invoices.addClaim(invoice.getNumber(), named.time(), target);
        return invoice;
      }
    }
    InvoicePeriods.checkUnused(transaction, invoiceId, defaultPeriodId);
    return issuer.apply(defaultPeriodId);
  }

  /**
   * Issues the invoice of the next run of {@code job}, unless a claim replaces it. It is named
   * after the period if the run is postponed, or if the id of {@code request} is taken.
   */
  static void issueRunInvoice(Transaction transaction, Job job, InvoiceRequest request) {
    var invoices = new RunInvoices(transaction, job);
    Instant periodTime = JobPeriods.getNextPeriodTime(job);
    String periodId = invoices.formatId(periodTime);
    RunClaim claim = invoices.claims.findClaim(Instant.ofEpochMilli(job.getNextRunAtMillis()));
    if (claim != null && RunClaims.isUncertain(claim)) {
      throw newAmbiguity(
          job,
          periodId,
          "the job's edits below feature level 3 do not show whether invoice number "
              + claim.getInvoiceNumber()
              + " replaces it");
    }
    if (claim != null) {
      invoices.claims.consumeClaim(claim);
      // A later invoice for this run is then refused.
      InvoicePeriods.reservePeriodId(transaction, periodId, claim.getInvoiceNumber());
      return;
    }
    if (RepeatedEdits.isNextPeriodMissing(job)) {
      throw newAmbiguity(
          job,
          periodId,
          "an edit that was repeated after the restore has no run with its period, so the source may have billed it under another id");
    }
    if (JobRestores.isUnconfirmed(transaction, job.getDefinition().getId())) {
      throw newAmbiguity(
          job,
          periodId,
          JobRestores.REASON
              + ", so another invoice may replace it (if none replaces any run, "
              + JobRestores.REMEDY
              + ")");
    }
    InvoiceDraft.checkRequest(request);
    String id = request.getId();
    if (JobRuns.isNextRunPostponed(job) || InvoiceStore.findInvoice(transaction, id) != null) {
      id = periodId;
      do {
        id += PERIOD_SUFFIX;
      } while (InvoiceStore.findInvoice(transaction, id) != null);
    }
    InvoiceIssuer.issueRunInvoice(
        transaction,
        request.toBuilder().setId(id).build(),
        invoices.findUnusedPeriodId(periodTime));
  }

  /** Fails the next run of {@code job} until a caller's invoice claims it. */
  private static RejectedException newAmbiguity(Job job, String periodId, String reason) {
    String id = periodId + PERIOD_SUFFIX;
    // Only the longest job id, with a time that has milliseconds, has no room for the suffix.
    boolean fits = id.getBytes(UTF_8).length <= Identifiers.MAX_BYTES;
    return new RejectedException(
        Rejections.CONFIRMATION_REQUIRED,
        "the run at %s needs your invoice: %s; create the invoice \"%s\", with one line of 0 if the run is already billed"
            .formatted(
                Instant.ofEpochMilli(job.getNextRunAtMillis()), reason, fits ? id : periodId));
  }

  /** A stated period takes precedence, unless the repeated edits have given its run another one. */
  private List<Target> listTargets(String invoiceId, JobInvoiceId named, boolean isStated) {
    var resolver = new RunResolver(job, transaction.getTime());
    boolean isRestoring = transaction.isRestored() && transaction.isPaused();
    if (!isStated) {
      return resolver.listTargets(named, isRestoring);
    }
    Optional<Run> run = resolver.getRuns().findByPeriod(named.time());
    if (run.isPresent()) {
      return List.of(new Target(named.time(), run.get()));
    }
    JobInvoiceId id =
        JobInvoiceId.parseId(invoiceId)
            .filter(parsed -> parsed.jobId().equals(named.jobId()))
            .orElse(named);
    List<Target> pending =
        resolver.listTargets(id, isRestoring).stream()
            .filter(target -> target.run() != null)
            .toList();
    return pending.isEmpty() && !named.hasPeriodSuffix()
        ? List.of(new Target(named.time(), null))
        : pending;
  }

  /**
   * Returns the first of {@code targets} that has no invoice, or rejects {@code invoiceId}. An
   * invoice that {@code namesPeriod} replaces an uncertain claim.
   */
  private Target selectTarget(String invoiceId, List<Target> targets, boolean namesPeriod) {
    return targets.stream()
        .filter(target -> findInvoice(target) == null || (namesPeriod && hasUncertainClaim(target)))
        .findFirst()
        .orElseThrow(
            () ->
                InvoicePeriods.newConflict(invoiceId, requireNonNull(findInvoice(targets.get(0)))));
  }

  private boolean hasUncertainClaim(Target target) {
    Run run = target.run();
    RunClaim claim = run == null ? null : claims.findClaim(run.time());
    return claim != null && RunClaims.isUncertain(claim);
  }

  private @Nullable Invoice findInvoice(Target target) {
    Run run = target.run();
    if (run == null) {
      return InvoicePeriods.findInvoice(transaction, formatId(target.periodTime()));
    }
    RunClaim claim = claims.findClaim(run.time());
    return claim == null ? null : InvoiceStore.findInvoice(transaction, claim.getInvoiceNumber());
  }

  private void addClaim(long invoiceNumber, Instant namedTime, Target target) {
    RunClaim claim =
        RunClaims.createClaim(
            invoiceNumber, target.periodTime(), List.of(RunClaims.createFixedPosition(namedTime)));
    Run run = target.run();
    if (run == null && RunClaims.isExpired(claim, job)) {
      return;
    }
    if (run == null
        || !(run.time().equals(namedTime) || run.periodTime().equals(target.periodTime()))) {
      // An edit may bring back the run that a former schedule had for this period.
      var resolver = new RunResolver(job, transaction.getTime());
      claim =
          claim.toBuilder()
              .addAllPositions(resolver.listFormerPositions(target.periodTime()))
              .build();
    }
    claims.addClaim(
        run == null ? claim : RunClaims.attachClaim(claim, run, /* isUncertain= */ false));
  }

  /** The period id of a run is taken if the claim of that invoice has moved to another run. */
  private String findUnusedPeriodId(Instant periodTime) {
    String periodId = formatId(periodTime);
    while (InvoicePeriods.findInvoice(transaction, periodId) != null) {
      periodId += PERIOD_SUFFIX;
    }
    return periodId;
  }

  private String formatId(Instant time) {
    return JobInvoiceId.formatId(job.getDefinition().getId(), time);
  }
}
