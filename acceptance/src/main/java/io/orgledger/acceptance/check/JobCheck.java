package io.orgledger.acceptance.check;

import static io.orgledger.acceptance.check.Guarantee.IDLE_JOBS;
import static io.orgledger.acceptance.check.Guarantee.JOBS;
import static io.orgledger.acceptance.check.Guarantee.JOB_ORDER;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.check.JobModel.Run;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Phase;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks each job's run count and effects against the runs of its {@link JobModel}. */
record JobCheck(Findings findings, OrgHistory history) {
  private static final Comparator<Run> RUN_ORDER =
      Comparator.comparing(Run::time).thenComparing(run -> isEvent(run));

  static String getActionType(Call job) {
    return job.request().body().at("/action/type").asText();
  }

  void checkJobs() {
    Map<String, JsonNode> finalJobs = indexFinalElements(Kind.LIST_JOBS, "jobs");
    Map<String, JobModel> jobs = replayJobWrites();
    List<Run> allRuns = new ArrayList<>();
    jobs.forEach(
        (id, job) -> {
          List<Run> runs = job.finishRuns();
          allRuns.addAll(runs);
          JsonNode finalJob = finalJobs.getOrDefault(id, Json.newObject());
          if (findings.checkThat(
              JOBS, !finalJob.isEmpty(), "a saved job to be listed", job.getCreation())) {
            findings.checkEqual(
                job.getGuarantee(),
                "run_count",
                runs.size(),
                finalJob.path("run_count").asInt(),
                job.getCreation());
            checkEffects(job, runs);
          }
        });
    checkInvoiceTotals(jobs, allRuns);
  }

  private Map<String, JobModel> replayJobWrites() {
    Map<String, JobModel> jobs = new TreeMap<>();
    for (SavedWrite write : history.writes()) {
      Call call = write.call();
      JobModel job = jobs.get(call.request().target());
      boolean isApplied = call.getOutcome().isSuccess();
      if (call.getKind() == Kind.ERASE) {
        jobs.clear();
      } else if (call.getKind() == Kind.PUT_JOB && job != null) {
        job.editJob(call, write.earliestMicros());
      } else if (call.getKind() == Kind.PUT_JOB
          && findings.checkThat(JOBS, isApplied, "a valid job to be accepted", call)) {
        jobs.put(call.request().target(), new JobModel(findings, call));
      } else if (call.getKind() == Kind.CANCEL_JOB && isApplied && job != null) {
        job.cancelJob(call);
      }
    }
    return jobs;
  }

  private void checkEffects(JobModel model, List<Run> runs) {
    Call job = model.getCreation();
    String id = job.request().target();
    switch (getActionType(job)) {
      case "event" -> {
        BigDecimal total =
            runs.stream()
                .map(run -> Json.getDecimal(run.action(), "quantity"))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        for (Call read : history.listFinalReads(Kind.READ_USAGE)) {
          findings.checkEqual(
              model.getGuarantee(),
              "the total of " + id,
              Json.formatDecimal(total),
              read.response().path("meters").path(id).path("total").asText("0"),
              read);
        }
      }
      case "invoice" ->
          findings.checkEqual(
              model.getGuarantee(),
              "the job's invoices",
              runs.stream().map(JobCheck::getInvoiceId).toList(),
              indexFinalElements(Kind.LIST_INVOICES, "invoices").keySet().stream()
                  .filter(invoiceId -> invoiceId.startsWith(id + "-"))
                  .toList(),
              job);
      default -> checkDeliveries(job, runs.stream().map(run -> run.time().toString()).toList());
    }
  }

  /**
   * Each invoice bills the event runs since the previous one. Prices and quantities are integers.
   */
  private void checkInvoiceTotals(Map<String, JobModel> jobs, List<Run> runs) {
    Map<String, JsonNode> invoices = indexFinalElements(Kind.LIST_INVOICES, "invoices");
    List<Run> unbilledRuns = new ArrayList<>();
    for (Run run : runs.stream().sorted(RUN_ORDER).toList()) {
      JsonNode invoice = invoices.get(getInvoiceId(run));
      if (isEvent(run)) {
        unbilledRuns.add(run);
      } else if (invoice != null) {
        JsonNode prices = run.action().at("/usage/unit_prices");
        long usageAmount =
            unbilledRuns.stream()
                .mapToLong(
                    event ->
                        event.action().path("quantity").asLong()
                            * prices.path(event.jobId()).asLong())
                .sum();
        unbilledRuns.removeIf(event -> prices.has(event.jobId()));
        JobModel job = requireNonNull(jobs.get(run.jobId()));
        findings.countSituation(
            Situation.CAUGHT_UP_INVOICE, usageAmount > 0 && wasDueAtResume(run));
        findings.checkEqual(
            !prices.isEmpty() && jobs.size() > 1 ? JOB_ORDER : job.getGuarantee(),
            "the total of " + getInvoiceId(run),
            run.action().at("/lines/0/amount").asLong() + usageAmount,
            invoice.path("total").asLong(),
            job.getCreation());
      }
    }
  }

  private boolean wasDueAtResume(Run run) {
    return history.listWrites(Kind.RESUME).stream()
        .anyMatch(resume -> run.time().toEpochMilli() * 1000 < resume.startMicros());
  }

  private Map<String, JsonNode> indexFinalElements(Kind kind, String memberName) {
    Map<String, JsonNode> elementsById = new TreeMap<>();
    history
        .listFinalElements(kind, memberName)
        .forEach(element -> elementsById.put(Json.getText(element, "id"), element));
    return elementsById;
  }

  private static boolean isEvent(Run run) {
    return Json.getText(run.action(), "type").equals("event");
  }

  private static String getInvoiceId(Run run) {
    return run.jobId() + "-" + run.time();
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
}
