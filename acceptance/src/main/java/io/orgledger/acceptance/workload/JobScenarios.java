package io.orgledger.acceptance.workload;

import static io.orgledger.acceptance.history.Json.newObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Request;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Edits jobs and lets them catch up, each time in a new organization. Times are minutes away from
 * the present wherever possible, so that no clock decides whether a run was due. Thread-safe.
 */
final class JobScenarios {
  private static final Duration RUN_TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> EVENT_JOB_IDS = List.of("seats", "storage", "support", "calls");
  private static final int INVOICE_JOB_COUNT = 3;
  private static final String EVERY_MINUTE = "* * * * *";

  private final RetryingClient client;
  private final Organizations organizations;
  private final Queue<Runnable> finalSteps = new ConcurrentLinkedQueue<>();

  JobScenarios(RetryingClient client, Organizations organizations) {
    this.client = client;
    this.organizations = organizations;
  }

  void runScenario(int index, Random random) {
    String org = organizations.createScenarioOrg();
    switch (index % 5) {
      case 0 -> pauseCronJobs(org);
      case 1 -> catchUpOneTimeJobs(org, random);
      case 2 -> editDueJob(org);
      case 3 -> editCompletedJob(org);
      default -> changeTimeZone(org);
    }
  }

  /** Resumes the paused cron jobs, and cancels all cron jobs once they have caught up. */
  void finishScenarios() {
    Tasks.runInParallel(finalSteps, Runnable::run);
  }

  /** The jobs miss every run until the load ends, and are edited while those are due. */
  private void pauseCronJobs(String org) {
    String id = EVENT_JOB_IDS.get(0);
    sendWrite(Kind.PAUSE, org, "");
    putCronJob(org, id, EVERY_MINUTE, "UTC", newEventAction(id, 3));
    putCronJob(org, "bill", EVERY_MINUTE, "UTC", newInvoiceAction(0));
    finalSteps.add(
        () -> {
          putCronJob(org, id, EVERY_MINUTE, "UTC", newEventAction(id, 5));
          putCronJob(org, "bill", "*/1 * * * *", "Etc/UTC", newInvoiceAction(0));
          sendWrite(Kind.RESUME, org, "");
          waitForDueRuns(org);
          sendWrite(Kind.CANCEL_JOB, org, id);
          sendWrite(Kind.CANCEL_JOB, org, "bill");
        });
  }

  /** The jobs are put in a random order, and some share a time. */
  private void catchUpOneTimeJobs(String org, Random random) {
    List<Runnable> puts = new ArrayList<>();
    Instant now = Instant.now();
    for (String id : EVENT_JOB_IDS) {
      Instant runAt = addMinutes(now, -5 * random.nextInt(1, 9));
      JsonNode action = newEventAction(id, random.nextInt(1, 1000));
      puts.add(() -> putOneTimeJob(org, id, runAt, action));
    }
    for (int index = 0; index < INVOICE_JOB_COUNT; index++) {
      String id = "bill" + index;
      Instant runAt = addMinutes(now, -5 - 10 * index);
      puts.add(() -> putOneTimeJob(org, id, runAt, newInvoiceAction(0)));
    }
    Collections.shuffle(puts, random);
    sendWrite(Kind.PAUSE, org, "");
    puts.forEach(Runnable::run);
    sendWrite(Kind.RESUME, org, "");
  }

  private void editDueJob(String org) {
    Instant now = Instant.now();
    sendWrite(Kind.PAUSE, org, "");
    putOneTimeJob(org, "fee", addMinutes(now, 60), newInvoiceAction(100));
    putOneTimeJob(org, "fee", addMinutes(now, -20), newInvoiceAction(200));
    putOneTimeJob(org, "fee", addMinutes(now, -20), newInvoiceAction(300));
    putOneTimeJob(org, "fee", addMinutes(now, -10), newInvoiceAction(400));
    sendWrite(Kind.RESUME, org, "");
  }

  private void editCompletedJob(String org) {
    Instant now = Instant.now();
    putOneTimeJob(org, "fee", addMinutes(now, -10), newEventAction("fee", 7));
    waitForDueRuns(org);
    putOneTimeJob(org, "fee", addMinutes(now, -10), newEventAction("fee", 11));
    putOneTimeJob(org, "fee", addMinutes(now, -20), newEventAction("fee", 13));
  }

  /** Moves today's run of a daily job from the future into the past, and back after it has run. */
  private void changeTimeZone(String org) {
    ZonedDateTime runAt = addMinutes(Instant.now(), 30).atZone(ZoneOffset.UTC);
    String cron = runAt.getMinute() + " " + runAt.getHour() + " * * *";
    putCronJob(org, "daily", cron, "UTC", newInvoiceAction(100));
    putCronJob(org, "daily", cron, "Africa/Lagos", newInvoiceAction(100));
    waitForDueRuns(org);
    putCronJob(org, "daily", cron, "Atlantic/Cape_Verde", newInvoiceAction(100));
    finalSteps.add(() -> sendWrite(Kind.CANCEL_JOB, org, "daily"));
  }

  private void waitForDueRuns(String org) {
    Instant now = Instant.now();
    Request listing = Request.ofRead(Kind.LIST_JOBS, org);
    Tasks.waitUntil(
        () ->
            Json.getElements(client.sendUntilAnswered(listing).response(), "jobs").stream()
                .filter(job -> job.hasNonNull("next_run_at"))
                .allMatch(job -> Json.getTime(job, "next_run_at").isAfter(now)),
        RUN_TIMEOUT);
  }

  private void putOneTimeJob(String org, String id, Instant runAt, JsonNode action) {
    putJob(org, id, newObject("run_at", runAt.toString(), "action", action));
  }

  private void putCronJob(String org, String id, String cron, String timeZone, JsonNode action) {
    putJob(org, id, newObject("cron", cron, "timezone", timeZone, "action", action));
  }

  private void putJob(String org, String id, JsonNode definition) {
    client.sendUntilAnswered(RequestFactory.newWrite(Kind.PUT_JOB, org, id, definition));
  }

  private void sendWrite(Kind kind, String org, String target) {
    client.sendUntilAnswered(RequestFactory.newWrite(kind, org, target, newObject()));
  }

  private static JsonNode newEventAction(String jobId, int quantity) {
    return newObject("type", "event", "meter", jobId, "quantity", quantity);
  }

  private static JsonNode newInvoiceAction(int amount) {
    ObjectNode prices = newObject();
    EVENT_JOB_IDS.forEach(meter -> prices.put(meter, 2));
    return newObject(
        "type",
        "invoice",
        "currency",
        "EUR",
        "lines",
        List.of(newObject("amount", amount)),
        "usage",
        newObject("unit_prices", prices));
  }

  private static Instant addMinutes(Instant time, int minuteCount) {
    return time.truncatedTo(ChronoUnit.MINUTES).plus(Duration.ofMinutes(minuteCount));
  }
}
