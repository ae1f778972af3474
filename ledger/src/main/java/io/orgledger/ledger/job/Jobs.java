package io.orgledger.ledger.job;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static io.orgledger.ledger.storage.LedgerOperations.newCommand;
import static io.orgledger.ledger.storage.LedgerOperations.newQuery;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.NameRange;
import io.orgledger.api.Outbox;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Timer;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.invoice.InvoiceDraft;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.Webhook;
import io.orgledger.ledger.proto.WorkStatus;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.PagedScan;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Rejections;
import io.orgledger.ledger.value.Timestamps;
import io.orgledger.ledger.value.WorkStatuses;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The operations on jobs. A {@code String} input is the job's id.
 *
 * <p>A job is {@code SCHEDULED} exactly while it has a timer. {@link #PUT} schedules it, its last
 * run makes it {@code COMPLETED}, and {@link #CANCEL} makes it {@code CANCELLED}. A run that fails
 * changes nothing and is retried by the library, so later runs wait and none is skipped.
 *
 * <p>A timer is due at its run's scheduled time, also if that is long past, so an organization's
 * jobs catch up in the order in which they would have run.
 */
public final class Jobs {
  /** Delivers the webhooks of jobs. Any answer only removes the entry. */
  public static final Outbox<Webhook, Empty> WEBHOOK_OUTBOX = JobActions.WEBHOOK_OUTBOX;

  /** Creates or replaces a job. No edit repeats a past run or drops a due one. */
  public static final Command<JobDefinition, Job> PUT =
      newCommand("job.put", 1, Codecs.of(JobDefinition::parseFrom), Codecs.JOB, Jobs::putJob);

  public static final Command<String, Job> CANCEL =
      newCommand("job.cancel", 1, Codec.STRING, Codecs.JOB, Jobs::cancelJob);

  /** Ends the backoff of a failed job. */
  public static final Command<String, Job> RETRY =
      newCommand("job.retry", 1, Codec.STRING, Codecs.JOB, Jobs::retryJob);

  /**
   * Like {@link #RETRY}, and allows all runs of a job that a restore has changed: the caller has
   * found that nothing replaces them.
   */
  public static final Command<String, Job> RETRY_CONFIRMED =
      newCommand(
          "job.retry_confirmed",
          1,
          Codec.STRING,
          Codecs.JOB,
          (transaction, id) -> {
            JobRestores.confirmJob(transaction, id);
            return retryJob(transaction, id);
          });

  /** The command of every job's timer. A request cannot run it. */
  public static final Command<Empty, Empty> FIRE =
      newCommand(
              "job.fire", 1, Codec.EMPTY, Codec.EMPTY, (transaction, none) -> fireJob(transaction))
          .withCatchUpLimit();

  public static final Query<String, Job> GET =
      newQuery(
          "job.get", 1, Codec.STRING, Codecs.JOB, (view, id) -> toAnswer(view, getJob(view, id)));

  public static final Query<PageRequest, Page> LIST =
      newQuery("job.list", 1, Codecs.PAGE_REQUEST, Codecs.PAGE, Jobs::listJobs);

  /** {@link #FIRE} with an input that it ignores, but that orders the timers of one due time. */
  private static final Command<byte[], Empty> RANKED_FIRE =
      newCommand(
          FIRE.getName(),
          FIRE.getVersion(),
          Codec.BYTES,
          Codec.EMPTY,
          (transaction, rank) -> fireJob(transaction));

  /** Bounds the write of {@link #alignTimers}. */
  private static final int MAX_ALIGNED_TIMER_COUNT = 1_000;

  /** Below it, the answer to an edit would depend on the holder's release. */
  private static final int AMBIGUITY_FEATURE_LEVEL = 4;

  private Jobs() {}

  /**
   * Checks what does not depend on the organization's state, except the currency: the retry of a
   * job that format 1 has saved with any currency must reach its request id.
   */
  public static JobDefinition checkDefinition(JobDefinition definition, Instant now) {
    getValidatedFirstRun(definition, now);
    return definition;
  }

  /**
   * Schedules a job from another system. A cron job continues with its first run at or after {@code
   * nextRun}, so that a run between the old system's stop and the import is not skipped.
   */
  public static void importJob(
      Transaction transaction, JobDefinition definition, @Nullable Instant nextRun) {
    transaction.runInNamespace(
        NAMESPACE,
        () -> {
          String id = definition.getId();
          Rejections.checkUnique(transaction.get(EntryNames.ofJob(id)) == null, "job", id);
          if (nextRun != null && !definition.hasCron()) {
            throw new InvalidInputException("next_run_at requires cron");
          }
          checkCurrency(definition);
          InvoiceDraft.checkFeatureLevel(transaction, definition.getInvoice());
          Instant now = transaction.getTime();
          Instant firstRun =
              getValidatedFirstRun(definition, nextRun == null ? now : nextRun.minusNanos(1));
          storeJob(transaction, createJob(definition, firstRun, now));
        });
  }

  /** Rejects the jobs of a restored export if the cluster's feature level lacks their prices. */
  public static void checkRestoredJobs(Transaction transaction) {
    if (transaction.getFeatureLevel() >= InvoiceDraft.TIERS_FEATURE_LEVEL) {
      return;
    }
    transaction.runInNamespace(
        NAMESPACE,
        () ->
            transaction.scan(NameRange.ofPrefix(EntryNames.JOB_PREFIX), Integer.MAX_VALUE).stream()
                .map(entry -> JobStore.decodeJob(transaction, entry.value()))
                .flatMap(job -> JobActionStore.streamActions(transaction, job))
                .forEach(
                    action -> InvoiceDraft.checkFeatureLevel(transaction, action.getInvoice())));
  }

  /** Decodes the value of a job's entry or of its progress entry, each without the other. */
  public static Job decodeJob(byte[] value) {
    return JobGuard.removeGuard(Codecs.JOB.decode(value));
  }

  private static Instant getValidatedFirstRun(JobDefinition definition, Instant now) {
    Identifiers.checkIdentifier("id", definition.getId());
    JobActions.checkAction(definition);
    return new JobSchedule(definition).getFirstRun(now);
  }

  private static void checkCurrency(JobDefinition definition) {
    if (definition.hasInvoice()) {
      InvoiceDraft.checkCurrency(definition.getInvoice().getCurrency());
    }
  }

  private static Job putJob(Transaction transaction, JobDefinition definition) {
    Instant now = transaction.getTime();
    Instant firstRun = getValidatedFirstRun(definition, now);
    checkCurrency(definition);
    InvoiceDraft.checkFeatureLevel(transaction, definition.getInvoice());
    if (!transaction.isPaused()) {
      RepeatedEdits.recordRestoreEnd(transaction);
    }
    Job previous = JobStore.findJob(transaction, definition.getId());
    if (previous == null
        || !previous.getDefinition().getInvoice().equals(definition.getInvoice())) {
      InvoiceDraft.checkPeriodEnd(definition.getInvoice());
    }
    if (previous == null) {
      return storeJob(transaction, createJob(definition, firstRun, now));
    }
    Timer timer = transaction.findTimer(definition.getId());
    boolean failed = timer != null && hasFailed(timer);
    if (previous.getDefinition().equals(definition)
        && previous.getStatus() != WorkStatus.WORK_STATUS_CANCELLED
        && !(failed && previous.getEarlierRunsCount() > 0)) {
      return toAnswer(transaction, previous);
    }
    if (timer != null) {
      alignTimers(transaction, timer, previous);
    }
    // The source of a repeated edit may have had a run since the previous one.
    boolean refusesAmbiguity =
        transaction.getFeatureLevel() >= AMBIGUITY_FEATURE_LEVEL
            && !RepeatedEdits.mayBeRepeated(transaction, previous);
    Job.Builder edited =
        new JobEdit(previous, definition, getEditTime(previous, now))
            .setRefusesAmbiguity(refusesAmbiguity)
            .apply(failed);
    RepeatedEdits.recordEdit(transaction, previous, edited);
    RunClaimStore.openClaims(transaction, previous).applyEdit(edited.build());
    return storeJob(transaction, edited);
  }

  /** A holder whose time is behind would otherwise revive runs that the last edit has skipped. */
  private static Instant getEditTime(Job job, Instant now) {
    Instant lastEditTime = Instant.ofEpochMilli(job.getUpdatedAtMillis());
    return lastEditTime.isAfter(now) && !lastEditTime.isAfter(now.plus(Timestamps.MAX_CLOCK_LAG))
        ? lastEditTime
        : now;
  }

  /** A run that is quarantined, or that an old holder refused, has an error but has not failed. */
  private static boolean hasFailed(Timer timer) {
    return timer.failureCount() > 0 && !JobGuard.isRefused(timer);
  }

  private static Job.Builder createJob(JobDefinition definition, Instant firstRun, Instant now) {
    return JobRuns.setDefinitionRun(
        Job.newBuilder().setDefinition(definition).setUpdatedAtMillis(now.toEpochMilli()),
        Optional.of(firstRun));
  }

  private static Empty fireJob(Transaction transaction) {
    Timer timer = transaction.getFiredTimer();
    if (timer == null) {
      throw new InvalidInputException("only a timer can run job.fire");
    }
    Job job = getJob(transaction, timer.id());
    if (alignTimers(transaction, timer, job)) {
      return Empty.INSTANCE;
    }
    if (!Arrays.equals(timer.input(), getRank(job))
        && transaction.listTimers(NameRange.ALL, MAX_ALIGNED_TIMER_COUNT).stream()
            .anyMatch(other -> other.dueTime().equals(timer.dueTime()))) {
      // An earlier release has set this timer, without a rank.
      setTimer(transaction, job);
      return Empty.INSTANCE;
    }
    JobActions.applyNextAction(transaction, job);
    Job advanced = JobRuns.completeRun(job.toBuilder()).build();
    JobStore.putProgress(transaction, job, advanced);
    updateTimer(transaction, advanced);
    return Empty.INSTANCE;
  }

  /**
   * If {@code timer} is due after its job's scheduled time, moves it and all late timers there, and
   * returns true. Format 1 made the timer of a late run due when it was set, which is not the order
   * of the runs, and on a clock that may have been ahead.
   */
  private static boolean alignTimers(Transaction transaction, Timer timer, Job job) {
    if (!timer.dueTime().isAfter(getDueTime(job))) {
      return false;
    }
    setTimer(transaction, job);
    for (Timer other : transaction.listTimers(NameRange.ALL, MAX_ALIGNED_TIMER_COUNT)) {
      if (other.commandName().equals(FIRE.getName())
          && !other.dueTime().isAfter(transaction.getTime())) {
        Job otherJob = getJob(transaction, other.id());
        if (other.dueTime().isAfter(getDueTime(otherJob))) {
          setTimer(transaction, otherJob);
        }
      }
    }
    return true;
  }

  private static void setTimer(Transaction transaction, Job job) {
    transaction.setTimer(job.getDefinition().getId(), getDueTime(job), RANKED_FIRE, getRank(job));
  }

  /**
   * Orders the jobs of one due time: events of the previous millisecond, other jobs, and events of
   * this one. Only other jobs are due at a whole second, so the many that cron puts there need no
   * comparison.
   */
  private static byte[] getRank(Job job) {
    long dueMillis = getDueTime(job).toEpochMilli();
    return dueMillis != job.getNextRunAtMillis() || dueMillis % 1000 == 0
        ? new byte[0]
        : new byte[] {(byte) (JobRuns.getNextDefinition(job).hasEvent() ? 2 : 1)};
  }

  /** An event follows an invoice of the same time, whose period ends just before that event. */
  private static Instant getDueTime(Job job) {
    // A millisecond later, 23:59:59.999 would tie with the invoice that must bill it.
    if (Math.floorMod(job.getNextRunAtMillis(), 1000) == 999) {
      return Instant.ofEpochMilli(job.getNextRunAtMillis());
    }
    return Instant.ofEpochMilli(
        job.getNextRunAtMillis() + (JobRuns.getNextDefinition(job).hasEvent() ? 1 : 0));
  }

  private static Job cancelJob(Transaction transaction, String id) {
    Job job = getJob(transaction, id);
    if (!job.hasNextRunAtMillis()) {
      return toAnswer(transaction, job);
    }
    return storeJob(
        transaction,
        JobRuns.setDefinitionRun(job.toBuilder(), JobRuns.findDefinitionRun(job))
            .setStatus(WorkStatus.WORK_STATUS_CANCELLED)
            .setUpdatedAtMillis(getEditTime(job, transaction.getTime()).toEpochMilli())
            .clearNextRunAtMillis());
  }

  private static Job retryJob(Transaction transaction, String id) {
    Job job = getJob(transaction, id);
    Timer timer = transaction.findTimer(id);
    if (timer == null) {
      throw new RejectedException(
          Rejections.INVALID_STATUS,
          "job "
              + InvalidInputException.quoteText(id)
              + " is "
              + WorkStatuses.formatStatus(job.getStatus()));
    }
    if (!alignTimers(transaction, timer, job)) {
      transaction.retryTimer(id);
    }
    return toAnswer(transaction, job);
  }

  private static Job getJob(StateView view, String id) {
    Job job = JobStore.findJob(view, id);
    if (job == null) {
      throw Rejections.newNotFound("job", id);
    }
    return job;
  }

  /** Stores the job with its timer, and returns its answer. */
  private static Job storeJob(Transaction transaction, Job.Builder builder) {
    Job job = builder.build();
    JobStore.putJob(transaction, job);
    updateTimer(transaction, job);
    return toAnswer(transaction, job);
  }

  private static void updateTimer(Transaction transaction, Job job) {
    if (job.hasNextRunAtMillis()) {
      setTimer(transaction, job);
    } else {
      transaction.cancelTimer(job.getDefinition().getId());
    }
  }

  /** Adds what the job's timer, the pause and the clock say about it. */
  private static Job toAnswer(StateView view, Job job) {
    Job.Builder answer = JobRuns.toAnswer(job);
    Timer timer = job.hasNextRunAtMillis() ? view.findTimer(job.getDefinition().getId()) : null;
    if (timer != null) {
      long dueMillis = Math.max(job.getNextRunAtMillis(), job.getUpdatedAtMillis());
      String failure = hasFailed(timer) ? timer.lastError() : "";
      answer
          .setStatus(WorkStatuses.getPendingStatus(view, dueMillis, failure))
          .setFailureCount(timer.failureCount())
          .setLastError(timer.lastError());
      if (timer.lastError().isEmpty()
          && JobRestores.isUnconfirmed(view, job.getDefinition().getId())) {
        answer.setLastError(
            JobRestores.REASON + "; if nothing replaces its runs, " + JobRestores.REMEDY);
      }
    }
    return answer.build();
  }

  private static Page listJobs(StateView view, PageRequest request) {
    Page.Builder page = Page.newBuilder();
    String cursor =
        PagedScan.ofEntries(view, /* descending= */ false)
            .readPage(
                NameRange.ofPrefix(EntryNames.JOB_PREFIX),
                request,
                entry -> {
                  Job job = toAnswer(view, JobStore.decodeJob(view, entry.value()));
                  return WorkStatuses.isRequested(request, job.getStatus()) ? job : null;
                },
                (Job job) -> page.addJobs(job));
    return page.setNextCursor(cursor).build();
  }
}
