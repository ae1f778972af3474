package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.IDLE_JOBS;
import static io.orgledger.acceptance.check.Guarantee.JOBS;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Phase;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** Checks each job's run count against its schedule, and its effects against its run count. */
record JobCheck(Findings findings, OrgHistory history) {
  /** The only cron schedule of the workload is every minute. */
  private static final Duration CRON_PERIOD = Duration.ofMinutes(1);

  /** The lateness beyond which the API calls a job overdue. */
  private static final Duration MAX_LATENESS = Duration.ofMinutes(1);

  static String getActionType(Call job) {
    return job.request().body().at("/action/type").asText();
  }

  void checkJobs() {
    List<JsonNode> finalJobs = history.listFinalElements(Kind.LIST_JOBS, "jobs");
    for (Call job : history.listWrites(Kind.PUT_JOB)) {
      Optional<JsonNode> finalJob =
          finalJobs.stream()
              .filter(listed -> Json.getText(listed, "id").equals(job.request().target()))
              .findFirst();
      if (findings.checkThat(JOBS, finalJob.isPresent(), "a saved job to be listed", job)) {
        long runCount = finalJob.orElseThrow().path("run_count").asLong();
        checkRunCount(job, runCount);
        checkEffects(job, runCount);
      }
    }
  }

  private void checkRunCount(Call job, long runCount) {
    Optional<Call> cancellation =
        history.listWrites(Kind.CANCEL_JOB).stream()
            .filter(call -> call.request().target().equals(job.request().target()))
            .findFirst();
    if (cancellation.isEmpty()) {
      findings.checkEqual(JOBS, "run_count", 1L, runCount, job);
      return;
    }
    Call cancel = cancellation.get();
    findings.checkEqual(
        JOBS, "run_count", cancel.response().path("run_count").asLong(), runCount, cancel);
    if (job.request().body().has("cron")) {
      Instant cancelTime = Instant.EPOCH.plus(cancel.startMicros(), ChronoUnit.MICROS);
      Duration lateness = Duration.between(getRunTime(job, runCount), cancelTime);
      findings.checkThat(
          JOBS,
          lateness.compareTo(MAX_LATENESS) <= 0
              && lateness.compareTo(CRON_PERIOD.plus(MAX_LATENESS).negated()) >= 0,
          "one run for each minute before the cancellation",
          job,
          cancel);
    }
  }

  private void checkEffects(Call job, long runCount) {
    String id = job.request().target();
    List<String> runTimes =
        LongStream.range(0, runCount).mapToObj(index -> getRunTime(job, index).toString()).toList();
    switch (getActionType(job)) {
      case "event" -> {
        BigDecimal quantity = Json.getDecimal(job.request().body().path("action"), "quantity");
        for (Call read : history.listFinalReads(Kind.READ_USAGE)) {
          findings.checkEqual(
              JOBS,
              "the total of " + id,
              Json.formatDecimal(quantity.multiply(BigDecimal.valueOf(runCount))),
              read.response().path("meters").path(id).path("total").asText("0"),
              read);
        }
      }
      case "invoice" ->
          findings.checkEqual(
              JOBS,
              "the job's invoices",
              runTimes.stream().map(time -> id + "-" + time).toList(),
              history.listFinalElements(Kind.LIST_INVOICES, "invoices").stream()
                  .map(invoice -> Json.getText(invoice, "id"))
                  .filter(invoiceId -> invoiceId.startsWith(id + "-"))
                  .sorted()
                  .toList(),
              job);
      default -> checkDeliveries(job, runTimes);
    }
  }

  private void checkDeliveries(Call job, List<String> runTimes) {
    List<Call> webhooks =
        history.listCalls(Kind.WEBHOOK).stream()
            .filter(
                call ->
                    call.request()
                        .body()
                        .at("/data/job_id")
                        .asText()
                        .equals(job.request().target()))
            .toList();
    findings.checkEqual(
        JOBS,
        "the times of the acknowledged webhooks, one id each",
        runTimes,
        webhooks.stream()
            .filter(call -> call.status() == 200)
            .map(Call::request)
            .distinct()
            .map(request -> Json.getText(request.body(), "timestamp"))
            .sorted()
            .toList(),
        job);
    // The first request to an idle organization is sent in the phase SETTLE.
    if (job.request().body().has("run_at") && job.phase() == Phase.LOAD) {
      findings.checkThat(
          IDLE_JOBS,
          webhooks.stream().anyMatch(call -> call.phase().compareTo(Phase.SETTLE) < 0),
          "a job to run without traffic to its organization",
          job);
    }
  }

  private static Instant getRunTime(Call job, long runIndex) {
    JsonNode definition = job.request().body();
    return definition.has("run_at")
        ? Json.getTime(definition, "run_at")
        : Json.getTime(job.response(), "next_run_at").plus(CRON_PERIOD.multipliedBy(runIndex));
  }
}
