package io.orgledger.ledger.job;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static io.orgledger.ledger.storage.LedgerOperations.newCommand;
import static io.orgledger.ledger.storage.LedgerOperations.newQuery;

import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Outbox;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StateView;
import io.orgledger.api.Timer;
import io.orgledger.api.Transaction;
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
import io.orgledger.ledger.value.WorkStatuses;
import io.orgledger.ledger.webhook.Deliveries;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The operations on jobs. A {@code String} input is the job's id.
 *
 * <p>A job is {@code SCHEDULED} exactly while it has a timer. {@link #PUT} schedules it, its last
 * run makes it {@code COMPLETED}, and {@link #CANCEL} makes it {@code CANCELLED}. A run that fails
 * changes nothing and is retried by the library, so later runs wait and none is skipped.
 */
public final class Jobs {
  /** Delivers the webhooks of jobs. Any answer only removes the entry. */
  public static final Outbox<Webhook, Empty> WEBHOOK_OUTBOX =
      Outbox.of(
          "webhook", Deliveries.WEBHOOK_CODEC, Codec.EMPTY, (transaction, id, webhook, none) -> {});

  /** Creates or replaces a job. Repeating the definition of a job does not run it again. */
  public static final Command<JobDefinition, Job> PUT =
      newCommand("job.put", 1, Codecs.of(JobDefinition::parseFrom), Codecs.JOB, Jobs::putJob);

  public static final Command<String, Job> CANCEL =
      newCommand("job.cancel", 1, Codec.STRING, Codecs.JOB, Jobs::cancelJob);

  /** Ends the backoff of a failed job. */
  public static final Command<String, Job> RETRY =
      newCommand("job.retry", 1, Codec.STRING, Codecs.JOB, Jobs::retryJob);

  /** The command of every job's timer. A request cannot run it. */
  public static final Command<Empty, Empty> FIRE =
      newCommand(
          "job.fire", 1, Codec.EMPTY, Codec.EMPTY, (transaction, none) -> fireJob(transaction));

  public static final Query<String, Job> GET =
      newQuery(
          "job.get", 1, Codec.STRING, Codecs.JOB, (view, id) -> addStatus(view, getJob(view, id)));

  public static final Query<PageRequest, Page> LIST =
      newQuery("job.list", 1, Codecs.PAGE_REQUEST, Codecs.PAGE, Jobs::listJobs);

  /** Missed runs of one job are this far apart, so catching up leaves room for live writes. */
  private static final Duration CATCH_UP_INTERVAL = Duration.ofMillis(100);

  private Jobs() {}

  /** Checks everything that does not depend on the organization's state. */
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
          Instant now = transaction.getTime();
          scheduleRun(
              transaction,
              Job.newBuilder().setDefinition(definition).setUpdatedAtMillis(now.toEpochMilli()),
              getValidatedFirstRun(definition, nextRun == null ? now : nextRun.minusSeconds(1)),
              now);
        });
  }

  private static Instant getValidatedFirstRun(JobDefinition definition, Instant now) {
    Identifiers.checkIdentifier("id", definition.getId());
    JobActions.checkAction(definition);
    return JobSchedule.getFirstRun(definition, now);
  }

  private static Job putJob(Transaction transaction, JobDefinition definition) {
    Instant now = transaction.getTime();
    Instant firstRun = getValidatedFirstRun(definition, now);
    Job previous = transaction.get(EntryNames.ofJob(definition.getId()), Codecs.JOB);
    if (previous != null
        && previous.getDefinition().equals(definition)
        && previous.getStatus() != WorkStatus.WORK_STATUS_CANCELLED) {
      return addStatus(transaction, previous);
    }
    Job.Builder job = previous == null ? Job.newBuilder() : previous.toBuilder();
    if (definition.hasCron()
        && job.hasNextRunAtMillis()
        && hasSameSchedule(job.getDefinition(), definition)) {
      // Changing only the action, such as a price, must not drop a run that is already due.
      firstRun = Instant.ofEpochMilli(job.getNextRunAtMillis());
    }
    job.setDefinition(definition).setUpdatedAtMillis(now.toEpochMilli());
    return addStatus(transaction, scheduleRun(transaction, job, firstRun, now));
  }

  private static boolean hasSameSchedule(JobDefinition left, JobDefinition right) {
    return left.getCron().equals(right.getCron()) && left.getTimezone().equals(right.getTimezone());
  }

  private static Empty fireJob(Transaction transaction) {
    Timer timer = transaction.getFiredTimer();
    if (timer == null) {
      throw new InvalidInputException("only a timer can run job.fire");
    }
    Job.Builder job = getJob(transaction, timer.id()).toBuilder();
    Instant scheduledTime = Instant.ofEpochMilli(job.getNextRunAtMillis());
    JobActions.applyAction(transaction, job.getDefinition(), scheduledTime);
    job.setRunCount(job.getRunCount() + 1).setLastRunAtMillis(scheduledTime.toEpochMilli());
    Optional<Instant> nextRun = JobSchedule.findNextRun(job.getDefinition(), scheduledTime);
    if (nextRun.isPresent()) {
      scheduleRun(transaction, job, nextRun.get(), transaction.getTime().plus(CATCH_UP_INTERVAL));
    } else {
      storeJob(transaction, job.setStatus(WorkStatus.WORK_STATUS_COMPLETED).clearNextRunAtMillis());
    }
    return Empty.INSTANCE;
  }

  private static Job scheduleRun(
      Transaction transaction, Job.Builder job, Instant run, Instant earliestTime) {
    Instant dueTime = run.isBefore(earliestTime) ? earliestTime : run;
    transaction.setTimer(job.getDefinition().getId(), dueTime, FIRE, Empty.INSTANCE);
    return storeJob(
        transaction,
        job.setStatus(WorkStatus.WORK_STATUS_SCHEDULED).setNextRunAtMillis(run.toEpochMilli()));
  }

  private static Job cancelJob(Transaction transaction, String id) {
    Job job = getJob(transaction, id);
    if (!transaction.cancelTimer(id)) {
      return job;
    }
    return storeJob(
        transaction,
        job.toBuilder()
            .setStatus(WorkStatus.WORK_STATUS_CANCELLED)
            .setUpdatedAtMillis(transaction.getTime().toEpochMilli())
            .clearNextRunAtMillis());
  }

  private static Job retryJob(Transaction transaction, String id) {
    Job job = getJob(transaction, id);
    if (!transaction.retryTimer(id)) {
      throw new RejectedException(
          Rejections.INVALID_STATUS,
          "job "
              + InvalidInputException.quoteText(id)
              + " is "
              + WorkStatuses.formatStatus(job.getStatus()));
    }
    return addStatus(transaction, job);
  }

  private static Job getJob(StateView view, String id) {
    Job job = view.get(EntryNames.ofJob(id), Codecs.JOB);
    if (job == null) {
      throw Rejections.newNotFound("job", id);
    }
    return job;
  }

  private static Job storeJob(Transaction transaction, Job.Builder builder) {
    Job job = builder.build();
    transaction.put(EntryNames.ofJob(job.getDefinition().getId()), Codecs.JOB, job);
    return job;
  }

  /** Adds what the job's timer, the pause and the clock say about it. */
  private static Job addStatus(StateView view, Job job) {
    Timer timer = job.hasNextRunAtMillis() ? view.findTimer(job.getDefinition().getId()) : null;
    if (timer == null) {
      return job;
    }
    long dueMillis = Math.max(job.getNextRunAtMillis(), job.getUpdatedAtMillis());
    return job.toBuilder()
        .setStatus(WorkStatuses.getPendingStatus(view, dueMillis, timer.lastError()))
        .setFailureCount(timer.failureCount())
        .setLastError(timer.lastError())
        .build();
  }

  private static Page listJobs(StateView view, PageRequest request) {
    Page.Builder page = Page.newBuilder();
    String cursor =
        new PagedScan<>(view::scan, Entry::name, /* descending= */ false)
            .readPage(
                NameRange.ofPrefix(EntryNames.JOB_PREFIX),
                request,
                entry -> {
                  Job job = addStatus(view, Codecs.JOB.decode(entry.value()));
                  return WorkStatuses.isRequested(request, job.getStatus()) ? job : null;
                },
                (Job job) -> page.addJobs(job));
    return page.setNextCursor(cursor).build();
  }
}
