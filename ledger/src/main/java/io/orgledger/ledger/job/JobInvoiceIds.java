package io.orgledger.ledger.job;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;

import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.DueRuns;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.PeriodMapping;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.InvalidInputException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the period that an invoice id names. {@code JOB-TIME} has a time in one of the job's
 * schedules, and {@code JOB-TIME_} a period time. Neither depends on when an edit was made, so an
 * invoice that is created again after a restore covers the same period.
 */
public final class JobInvoiceIds {
  public static final String PERIOD_SUFFIX = "_";

  private static final Pattern INVOICE_ID =
      Pattern.compile(
          "(.+)-([0-9]{4}-[0-9-]{5}T[0-9:.]+Z)(" + PERIOD_SUFFIX + "?)", Pattern.DOTALL);

  /** These bound the work of an edit in {@link #adoptInvoices}. */
  private static final int MAX_ADOPTION_COUNT = 100;

  private static final Duration MAX_ADOPTION_RANGE = Duration.ofDays(2 * 366);

  private record ParsedId(Job job, Instant time, boolean hasPeriodTime) {}

  private JobInvoiceIds() {}

  static String formatId(JobDefinition job, Instant time) {
    return job.getId() + "-" + time;
  }

  /**
   * Returns the period ids of the runs whose invoice has the id {@code invoiceId}: the pending ones
   * in order, and then the past ones. An edit can give two periods one scheduled time.
   */
  public static List<String> listPeriodIds(Transaction transaction, String invoiceId) {
    ParsedId id = parseId(transaction, invoiceId).orElse(null);
    if (id == null) {
      return List.of();
    }
    Job job = id.job();
    if (id.hasPeriodTime()) {
      String periodId = formatId(job.getDefinition(), id.time());
      // The schedules of past runs are not stored.
      boolean mayBeRun =
          findPeriodTime(job.getDefinition(), job.getPeriodMapping(), id.time()).isPresent()
              || id.time().toEpochMilli() <= job.getLastRunAtMillis()
              || RunMoves.findPendingRun(job, id.time().toEpochMilli()).isPresent();
      return mayBeRun || JobPeriods.hasMovedRuns(job) || isPendingPeriod(transaction, periodId)
          ? List.of(periodId)
          : List.of();
    }
    checkNotPostponed(job, id.time());
    Instant nextPeriodTime =
        job.hasNextRunAtMillis() ? JobPeriods.getNextPeriodTime(job) : Instant.MIN;
    List<Instant> times = new ArrayList<>();
    if (job.hasNextRunAtMillis()
        && id.time().equals(Instant.ofEpochMilli(job.getNextRunAtMillis()))) {
      times.add(nextPeriodTime);
    }
    for (DueRuns runs : job.getEarlierRunsList()) {
      if (id.time().toEpochMilli() <= runs.getLastRunMillis()) {
        findPeriodTime(runs.getDefinition(), runs.getPeriodMapping(), id.time())
            .ifPresent(times::add);
      }
    }
    // An edit can add runs that map to past periods. They get other periods when they run.
    boolean followsNextRun =
        job.getEarlierRunsCount() == 0 && id.time().toEpochMilli() > job.getNextRunAtMillis();
    findPeriodTime(job.getDefinition(), job.getPeriodMapping(), id.time())
        .filter(time -> !followsNextRun || time.isAfter(nextPeriodTime))
        .ifPresent(times::add);
    if (transaction.isRestored() && transaction.isPaused()) {
      // A restore repeats all edits first, and then the invoices of each schedule.
      for (var former : job.getFormerSchedulesList()) {
        findPeriodTime(former.getDefinition(), former.getPeriodMapping(), id.time())
            .ifPresent(times::add);
      }
    }
    return times.stream()
        .sorted(
            Comparator.comparing(nextPeriodTime::isAfter).thenComparing(Comparator.naturalOrder()))
        .map(time -> formatId(job.getDefinition(), time))
        .toList();
  }

  /**
   * Records the periods of the invoices that an earlier release has accepted for moved runs of
   * {@code job}. Only their ids name those runs, so an edit must do this before it moves them.
   */
  static void adoptInvoices(Transaction transaction, Job job) {
    Instant nextRun = JobRuns.findDefinitionRun(job).orElse(null);
    if (nextRun == null || !job.hasPeriodMapping()) {
      return;
    }
    JobDefinition definition = job.getDefinition();
    var range =
        new NameRange(
            EntryNames.ofInvoiceId(formatId(definition, nextRun)),
            EntryNames.ofInvoiceId(formatId(definition, nextRun.plus(MAX_ADOPTION_RANGE))));
    for (Entry entry : transaction.scan(range, MAX_ADOPTION_COUNT)) {
      String invoiceId = entry.name().substring(EntryNames.ofInvoiceId("").length());
      parseId(transaction, invoiceId)
          .filter(id -> invoiceId.equals(formatId(definition, id.time())))
          .flatMap(id -> findPeriodTime(definition, job.getPeriodMapping(), id.time()))
          .ifPresent(
              time -> Invoices.adoptRunInvoice(transaction, invoiceId, formatId(definition, time)));
    }
  }

  /**
   * Returns the period ids that the next run of {@code job} had before its edits. An edit to a
   * schedule without corresponding runs resets the periods, and an edit back does not restore them.
   */
  static List<String> listFormerPeriodIds(Job job) {
    List<String> ids = new ArrayList<>(RunMoves.listFormerPeriodIds(job, job.getNextRunAtMillis()));
    Instant run = Instant.ofEpochMilli(job.getNextRunAtMillis());
    for (var former : job.getFormerSchedulesList()) {
      findPeriodTime(former.getDefinition(), former.getPeriodMapping(), run)
          // The invoice of an earlier period may be that of a past run.
          .filter(time -> time.toEpochMilli() > JobPeriods.getLastPeriodMillis(job))
          .ifPresent(time -> ids.add(formatId(job.getDefinition(), time)));
    }
    return ids;
  }

  /** Returns the period ids that name the same moved one-time run as {@code invoiceId}. */
  public static List<String> listMovedRunIds(StateView view, String invoiceId) {
    ParsedId id = parseId(view, invoiceId).orElse(null);
    if (id == null || id.job().getRunMovesCount() == 0) {
      return List.of();
    }
    Job job = id.job();
    Instant run = id.time();
    OptionalLong movedMillis = RunMoves.findPendingRun(job, run.toEpochMilli());
    if (movedMillis.isPresent() && !isPendingPeriod(view, formatId(job.getDefinition(), run))) {
      run = Instant.ofEpochMilli(movedMillis.getAsLong());
    }
    List<String> ids = new ArrayList<>(RunMoves.listFormerPeriodIds(job, run.toEpochMilli()));
    ids.removeIf(periodId -> isPendingPeriod(view, periodId));
    if (!ids.isEmpty()) {
      ids.add(formatId(job.getDefinition(), run));
    }
    return ids;
  }

  /** Returns whether a run that has not completed has the period {@code periodId}. */
  public static boolean isPendingPeriod(StateView view, String periodId) {
    ParsedId id = parseId(view, periodId).orElse(null);
    if (id == null || id.hasPeriodTime()) {
      return false;
    }
    // A cancelled job has no next run, but an edit can resume it.
    Job.Builder job =
        JobRuns.setDefinitionRun(id.job().toBuilder(), JobRuns.findDefinitionRun(id.job()));
    return JobPeriods.hasPendingRun(job, id.time());
  }

  /** The time of a postponed run exists only if the edit was made between two particular runs. */
  private static void checkNotPostponed(Job job, Instant time) {
    long millis = time.toEpochMilli();
    for (DueRuns runs : job.getEarlierRunsList()) {
      if (runs.hasNominalRunMillis()
          && runs.getFirstRunMillis() <= millis
          && millis <= runs.getLastRunMillis()) {
        Job.Builder postponed = job.toBuilder().clearEarlierRuns().addEarlierRuns(runs);
        postponed.setNextRunAtMillis(runs.getFirstRunMillis());
        while (postponed.getNextRunAtMillis() < millis) {
          JobRuns.completeRun(postponed);
        }
        throw new InvalidInputException(
            "the invoice of the run that an edit has postponed to "
                + time
                + " must have the id "
                + formatId(job.getDefinition(), JobPeriods.getNextPeriodTime(postponed))
                + PERIOD_SUFFIX);
      }
    }
  }

  private static Optional<Instant> findPeriodTime(
      JobDefinition definition, PeriodMapping mapping, Instant time) {
    CronSchedule cron = new JobSchedule(definition).getCron();
    return cron != null && cron.isRun(time)
        ? Optional.of(JobPeriods.getPeriodTime(definition, mapping, time))
        : Optional.empty();
  }

  private static Optional<ParsedId> parseId(StateView view, String invoiceId) {
    Matcher matcher = INVOICE_ID.matcher(invoiceId);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    Optional<Job> job =
        view.callInNamespace(
            NAMESPACE, () -> Optional.ofNullable(JobStore.findJob(view, matcher.group(1))));
    try {
      Instant time = Instant.parse(matcher.group(2));
      return job.filter(found -> time.toString().equals(matcher.group(2)))
          .map(found -> new ParsedId(found, time, !matcher.group(3).isEmpty()));
    } catch (DateTimeParseException e) {
      return Optional.empty();
    }
  }
}
