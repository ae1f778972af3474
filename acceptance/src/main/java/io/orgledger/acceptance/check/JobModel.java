package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.JOBS;
import static io.orgledger.acceptance.check.Guarantee.JOB_EDITS;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives one job's runs from its definitions and its cancellation. The workload's cron schedules
 * run every minute or once a day, and an edit changes only their action, spelling or time zone.
 */
final class JobModel {
  /** The lateness beyond which the API calls a job overdue. */
  private static final Duration MAX_LATENESS = Duration.ofMinutes(1);

  private static final Duration MAX_CLOCK_OFFSET = Duration.ofSeconds(30);

  record Run(String jobId, Instant time, JsonNode action) {}

  private final Findings findings;
  private final Call creation;
  private final List<Run> runs = new ArrayList<>();
  private JsonNode definition;
  private @Nullable Instant nextTime;
  private boolean isEdited;
  private boolean isCancelled;

  JobModel(Findings findings, Call creation) {
    this.findings = findings;
    this.creation = creation;
    definition = creation.request().body();
    nextTime =
        isCron()
            ? Json.getTime(creation.response(), "next_run_at")
            : Json.getTime(definition, "run_at");
  }

  Call getCreation() {
    return creation;
  }

  Guarantee getGuarantee() {
    return isEdited ? JOB_EDITS : JOBS;
  }

  /** The edit was not applied before {@code earliestMicros}. */
  void editJob(Call edit, long earliestMicros) {
    isEdited = true;
    addPastAndDueRuns(edit, earliestMicros);
    JsonNode edited = edit.request().body();
    Instant lastTime = runs.isEmpty() ? Instant.MIN : runs.get(runs.size() - 1).time();
    boolean isBeforeLastRun = !isCron() && Json.getTime(edited, "run_at").isBefore(lastTime);
    findings.checkEqual(
        JOB_EDITS,
        "the error code",
        isBeforeLastRun ? "invalid_status" : "",
        edit.getErrorCode(),
        edit);
    if (!edit.getOutcome().isSuccess()) {
      return;
    }
    if (!isCron()) {
      Instant runAt = Json.getTime(edited, "run_at");
      nextTime = runAt.equals(lastTime) ? null : runAt;
    } else if (isDaily() && nextTime != null) {
      findings.countSituation(Situation.TIME_ZONE_CHANGE, true);
      nextTime =
          nextTime.atZone(getZone(definition)).withZoneSameLocal(getZone(edited)).toInstant();
    }
    definition = edited;
    long runCount = edit.response().path("run_count").asLong();
    findings.countSituation(Situation.EDIT_WITH_DUE_RUN, runCount < runs.size());
    findings.countSituation(Situation.EDIT_AFTER_RUN, runCount > 0);
    Instant expected = runCount < runs.size() ? runs.get((int) runCount).time() : nextTime;
    findings.checkEqual(
        JOB_EDITS,
        "next_run_at",
        String.valueOf(expected),
        Json.getText(edit.response(), "next_run_at"),
        edit);
  }

  /** The holder's clock decides about a run close to the edit, so the answer is asked for those. */
  private void addPastAndDueRuns(Call edit, long earliestMicros) {
    Instant dueUntil = toInstant(earliestMicros).minus(MAX_CLOCK_OFFSET);
    for (String name : List.of("last_run_at", "earlier_runs_until")) {
      if (edit.response().hasNonNull(name)
          && Json.getTime(edit.response(), name).isAfter(dueUntil)) {
        dueUntil = Json.getTime(edit.response(), name);
      }
    }
    findings.checkThat(
        JOB_EDITS,
        dueUntil.isBefore(toInstant(edit.endMicros()).plus(MAX_CLOCK_OFFSET)),
        "no future run to be due",
        edit);
    while (nextTime != null && !nextTime.isAfter(dueUntil)) {
      addRun(nextTime);
    }
  }

  void cancelJob(Call cancel) {
    if (isCancelled) {
      return;
    }
    isCancelled = true;
    while (nextTime != null && runs.size() < cancel.response().path("run_count").asLong()) {
      addRun(nextTime);
    }
    if (isCron() && nextTime != null) {
      Instant cancelTime = toInstant(cancel.startMicros());
      findings.checkThat(
          getGuarantee(),
          !nextTime.plus(MAX_LATENESS).isBefore(cancelTime)
              && !getPreviousTime(nextTime).minus(MAX_LATENESS).isAfter(cancelTime),
          "one run for each minute or day before the cancellation",
          creation,
          cancel);
    }
  }

  /** Returns all runs. A job that is not cancelled is a one-time job, and must complete. */
  List<Run> finishRuns() {
    if (!isCancelled && nextTime != null) {
      addRun(nextTime);
    }
    return runs;
  }

  private Instant getPreviousTime(Instant time) {
    return runs.isEmpty() ? time.minus(getPeriod()) : runs.get(runs.size() - 1).time();
  }

  private void addRun(Instant time) {
    runs.add(new Run(creation.request().target(), time, definition.path("action")));
    nextTime = isCron() ? time.plus(getPeriod()) : null;
  }

  private boolean isCron() {
    return definition.has("cron");
  }

  private boolean isDaily() {
    return isCron() && !Json.getText(definition, "cron").startsWith("*");
  }

  /** The workload's time zones have no daylight saving. */
  private Duration getPeriod() {
    return isDaily() ? Duration.ofDays(1) : Duration.ofMinutes(1);
  }

  private static ZoneId getZone(JsonNode job) {
    return ZoneId.of(Json.getText(job, "timezone"));
  }

  private static Instant toInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
