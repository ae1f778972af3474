package io.orgledger.ledger.job;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.Codec;
import io.orgledger.api.NameRange;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.invoice.InvoicePeriods;
import io.orgledger.ledger.invoice.InvoiceStore;
import io.orgledger.ledger.proto.Invoice;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.RunClaim;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The claims of one job, within one transaction. */
interface RunClaimStore {
  /** A holder below this level would edit a job without moving its claims. */
  int MIN_FEATURE_LEVEL = 3;

  /** Derives and stores the claims of {@code job} at their first use. */
  static RunClaimStore openClaims(Transaction transaction, Job job) {
    var stored = new Stored(transaction, job);
    String markerName = EntryNames.ofClaimMarker(job.getDefinition().getId());
    if (transaction.get(markerName) != null) {
      return stored;
    }
    boolean isStored = transaction.getFeatureLevel() >= MIN_FEATURE_LEVEL;
    List<RunClaim> claims = new ClaimDerivation(transaction, job, isStored).deriveClaims();
    if (!isStored) {
      return new Derived(transaction, job, claims);
    }
    transaction.put(markerName, new byte[0]);
    claims.forEach(stored::addClaim);
    return stored;
  }

  /** Returns the claim of the run that is scheduled at {@code runTime}. */
  @Nullable RunClaim findClaim(Instant runTime);

  void addClaim(RunClaim claim);

  /** Removes a claim whose invoice has replaced its run. */
  void consumeClaim(RunClaim claim);

  /** Moves the claims to the runs of {@code edited}. */
  void applyEdit(Job edited);

  /** One entry for each claim, so that a run or an invoice costs one lookup. */
  record Stored(Transaction transaction, Job job) implements RunClaimStore {
    private static final Codec<RunClaim> CODEC = Codecs.of(RunClaim::parseFrom);

    @Override
    public @Nullable RunClaim findClaim(Instant runTime) {
      return transaction.get(EntryNames.ofAttachedClaim(getJobId(), runTime.toEpochMilli()), CODEC);
    }

    @Override
    public void addClaim(RunClaim claim) {
      transaction.put(getName(claim), CODEC, claim);
    }

    @Override
    public void consumeClaim(RunClaim claim) {
      transaction.delete(getName(claim));
    }

    @Override
    public void applyEdit(Job edited) {
      List<RunClaim> claims =
          transaction
              .scan(NameRange.ofPrefix(EntryNames.ofClaimPrefix(getJobId())), Integer.MAX_VALUE)
              .stream()
              .map(entry -> CODEC.decode(entry.value()))
              .toList();
      if (!claims.isEmpty()) {
        claims.forEach(claim -> transaction.delete(getName(claim)));
        new ClaimEdit(job, edited, Instant.ofEpochMilli(edited.getUpdatedAtMillis()))
            .moveClaims(claims)
            .forEach(this::addClaim);
      }
    }

    private String getName(RunClaim claim) {
      return claim.hasRunMillis()
          ? EntryNames.ofAttachedClaim(getJobId(), claim.getRunMillis())
          : EntryNames.ofDetachedClaim(getJobId(), claim.getInvoiceNumber());
    }

    private String getJobId() {
      return job.getDefinition().getId();
    }
  }

  /** Below {@link #MIN_FEATURE_LEVEL}: writes only what the next derivation, or 04821e5a, reads. */
  record Derived(Transaction transaction, Job job, List<RunClaim> claims) implements RunClaimStore {
    @Override
    public @Nullable RunClaim findClaim(Instant runTime) {
      return claims.stream()
          .filter(claim -> claim.hasRunMillis() && claim.getRunMillis() == runTime.toEpochMilli())
          .findFirst()
          .orElse(null);
    }

    @Override
    public void addClaim(RunClaim claim) {
      // The invoice's id and period id determine its claim.
    }

    @Override
    public void consumeClaim(RunClaim claim) {
      transaction.add(EntryNames.ofMatchedRunCount(claim.getInvoiceNumber()), 1);
    }

    /** An invoice that only its id ties to a run needs that run's period once the run moves. */
    @Override
    public void applyEdit(Job edited) {
      var runs = new PendingRuns(job);
      for (RunClaim claim : claims) {
        if (claim.hasRunMillis()
            && claim.getRunMillis() == claim.getPeriodMillis()
            && !hasPeriodId(claim)) {
          runs.findByTime(Instant.ofEpochMilli(claim.getRunMillis()))
              .map(run -> JobInvoiceId.formatId(job.getDefinition().getId(), run.periodTime()))
              .ifPresent(
                  id -> InvoicePeriods.reservePeriodId(transaction, id, claim.getInvoiceNumber()));
        }
      }
    }

    private boolean hasPeriodId(RunClaim claim) {
      Invoice invoice = InvoiceStore.findInvoice(transaction, claim.getInvoiceNumber());
      return !requireNonNull(invoice).getPeriodId().isEmpty();
    }
  }
}
