package io.orgledger.testkit.check;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.orgledger.testkit.history.RunNames;
import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.FinalInvoice;
import io.orgledger.testkit.history.proto.FinalJob;
import io.orgledger.testkit.history.proto.Kind;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Checks an invoice job that is edited and catches up beside an event job. Every definition has the
 * same times and another fee, so each invoice shows which definition ran and which events preceded
 * it. Every write of the key must have been answered.
 */
final class JobEditCheck {
  private static final long PERIOD_MILLIS = MINUTES.toMillis(RunNames.EDITED_JOB_PERIOD_MINUTES);
  private static final long NO_RUN = 0;

  private final KeyRecords records;

  /** The fee of the runs after each time, or {@link #NO_RUN} while the job is cancelled. */
  private final NavigableMap<Long, Long> feesByStartMillis = new TreeMap<>();

  JobEditCheck(KeyRecords records) {
    this.records = records;
  }

  /** Runs that were due before {@code settledMillis} must have happened. */
  void checkKey(RunNames names, long settledMillis) {
    List<Attempt> edits = listAcknowledgements(Kind.JOB_EDIT, Kind.JOB_CANCEL);
    if (edits.isEmpty()) {
      return;
    }
    records.addChecked(Property.JOBS, edits.size());
    for (int index = 0; index < edits.size(); index++) {
      applyEdit(edits.get(index), index > 0 && edits.get(index - 1).getKind() == Kind.JOB_CANCEL);
    }
    FinalJob job = records.getLastState().getJob();
    Attempt lastEdit = edits.get(edits.size() - 1);
    long endMillis =
        lastEdit.getKind() == Kind.JOB_CANCEL
            ? lastEdit.getLastRunMillis() + 1
            : Math.max(settledMillis, job.getNextRunMillis());
    List<Long> runs = new ArrayList<>();
    long firstRun = (feesByStartMillis.firstKey() / PERIOD_MILLIS + 1) * PERIOD_MILLIS;
    for (long run = firstRun; run < endMillis; run += PERIOD_MILLIS) {
      if (getFee(run) != NO_RUN) {
        runs.add(run);
      }
    }
    List<FinalInvoice> invoices = records.getLastState().getInvoicesList();
    List<String> expectedIds =
        runs.stream().map(run -> names.getJobId() + "-" + Instant.ofEpochMilli(run)).toList();
    List<String> ids = invoices.stream().map(FinalInvoice::getId).toList();
    if (!ids.equals(expectedIds) || job.getRunCount() != runs.size()) {
      records.addViolation(
          Property.JOBS,
          "an edited job has %d runs with the invoices %s, expected %s",
          job.getRunCount(),
          ids,
          expectedIds);
      return;
    }
    checkInvoices(runs, invoices);
  }

  private void applyEdit(Attempt edit, boolean followsCancellation) {
    // A holder whose clock is behind cannot change what an earlier one has found due.
    long startMillis = Math.max(edit.getEditMillis(), edit.getLastRunMillis());
    if (!feesByStartMillis.isEmpty()) {
      startMillis = Math.max(startMillis, feesByStartMillis.lastKey());
    }
    if (followsCancellation) {
      long lastRun = Math.max(edit.getLastRunMillis(), feesByStartMillis.firstKey());
      feesByStartMillis.put(lastRun, getFee(lastRun + 1));
      feesByStartMillis
          .tailMap(lastRun, true)
          .replaceAll((millis, fee) -> fee == NO_RUN ? NO_RUN : edit.getAmount());
    }
    feesByStartMillis.put(
        startMillis, edit.getKind() == Kind.JOB_CANCEL ? NO_RUN : edit.getAmount());
  }

  private void checkInvoices(List<Long> runs, List<FinalInvoice> invoices) {
    Attempt eventJob = listAcknowledgements(Kind.EVENT_JOB).get(0);
    long billedQuantity = 0;
    for (int index = 0; index < runs.size(); index++) {
      long run = runs.get(index);
      FinalInvoice invoice = invoices.get(index);
      if (invoice.getFixedAmount() != getFee(run)) {
        records.addViolation(
            Property.JOBS,
            "invoice %s has fee=%d, but the definition of its time has %d",
            invoice.getId(),
            invoice.getFixedAmount(),
            getFee(run));
      }
      billedQuantity += invoice.getJobMeterQuantity();
      long eventCount = Math.max(0, (run - eventJob.getResult()) / MINUTES.toMillis(1));
      if (billedQuantity != eventCount * eventJob.getAmount()) {
        records.addViolation(
            Property.JOBS,
            "the invoices up to %s bill %d, but %d runs of %d were scheduled before it",
            invoice.getId(),
            billedQuantity,
            eventCount,
            eventJob.getAmount());
        return;
      }
    }
  }

  private long getFee(long runMillis) {
    return Objects.requireNonNull(feesByStartMillis.lowerEntry(runMillis)).getValue();
  }

  private List<Attempt> listAcknowledgements(Kind... kinds) {
    return Stream.of(kinds)
        .flatMap(kind -> records.getWrites(kind).stream())
        .flatMap(write -> Stream.ofNullable(write.acknowledgement))
        .sorted(Comparator.comparingLong(Attempt::getVersion))
        .toList();
  }
}
