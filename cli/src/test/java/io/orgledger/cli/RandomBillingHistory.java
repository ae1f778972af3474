package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/**
 * Sends seeded operations to one organization, and records what its callers and its provider know
 * of them. The organization starts paused with due runs, so that no run depends on the test's
 * speed.
 */
final class RandomBillingHistory {
  private static final String INVOICE_TEMPLATE =
      "'currency':'USD','lines':[{'amount':5}],'usage':{%s'unit_prices':{'m':1}}";
  private static final int DAY_COUNT = 3;
  private static final int DAILY_QUANTITY = 100;

  /** A saved write. */
  sealed interface Step {}

  record Erasure(String key) implements Step {}

  record JobEdit(String key, String method, String jobId, String body) implements Step {}

  record Event(String id, int quantity, Instant time) implements Step {}

  /** {@code conditions} has the {@code entry_version} conditions. */
  record Transaction(String key, String conditions, String operations) implements Step {}

  record EventRun(String jobId, int quantity, Instant time) implements Step {}

  /** {@code members} is the request without {@code collect}. */
  record Invoice(String id, String members) implements Step {}

  record Payment(String invoiceId) implements Step {}

  record Voiding(String invoiceId, boolean isWriteOff) implements Step {}

  private record DueRun(String jobId, Instant time, Step step) {}

  final String org;
  final List<Step> steps = new ArrayList<>();

  private final TestDeployment deployment;
  private final Random random;
  private final Instant startTime = Instant.now().truncatedTo(ChronoUnit.MINUTES);
  private final List<DueRun> dueRuns = new ArrayList<>();
  private final List<String> jobIds = new ArrayList<>(List.of("usage", "bill"));
  private final List<String> openInvoiceIds = new ArrayList<>();
  private final List<String> collectingInvoiceIds = new ArrayList<>();
  private boolean isPaused = true;
  private int idCount;

  RandomBillingHistory(TestDeployment deployment, long seed) {
    this.deployment = deployment;
    org = "seed" + seed;
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    for (int day = 0; day < DAY_COUNT; day++) {
      addEventRun("usage", DAILY_QUANTITY, getRunTime(day, 13));
      addInvoiceRun("bill", getRunTime(day, 12));
    }
  }

  /** Returns the line that imports the organization, with two daily jobs. */
  String formatMigrationLine() {
    return "{'org':'%s','jobs':[{'id':'usage','next_run_at':'%s',%s,%s},{'id':'bill','next_run_at':'%s',%s,%s}]}"
        .formatted(
            org,
            getRunTime(DAY_COUNT - 1, 13),
            formatCron(13),
            formatEventAction(DAILY_QUANTITY),
            getRunTime(DAY_COUNT - 1, 12),
            formatCron(12),
            formatInvoiceAction());
  }

  void sendOperations(int count) throws Exception {
    for (int index = 0; index < count; index++) {
      switch (random.nextInt(20)) {
        case 0, 1, 2, 3 -> postEvent();
        case 4, 5, 6, 7 -> createInvoice();
        case 8 -> payInvoice();
        case 9, 10, 11 -> voidInvoice();
        case 12, 13 -> postTransaction();
        case 14, 15 -> createJob();
        case 16 -> cancelJob();
        case 17 -> editQuantity();
        case 18 -> resumeJobs();
        default -> {
          if (random.nextBoolean()) {
            eraseOrganization();
          }
        }
      }
      recordBackgroundWrites();
    }
  }

  void resumeJobs() throws Exception {
    send("POST", "/resume", createId(), "");
    isPaused = false;
    recordBackgroundWrites();
  }

  /** Returns whether no job of {@code org} is due. */
  static boolean areJobsIdle(TestDeployment deployment, String org) throws Exception {
    return deployment
        .requestJson("GET", "/v1/orgs/" + org + "/jobs", "")
        .required("jobs")
        .findValues("next_run_at")
        .stream()
        .allMatch(time -> time.isNull() || Instant.parse(time.asText()).isAfter(Instant.now()));
  }

  private void recordBackgroundWrites() throws Exception {
    if (isPaused) {
      return;
    }
    waitUntil(() -> areJobsIdle(deployment, org));
    waitUntil(() -> send("GET", "/deliveries", "read", "").get("deliveries").isEmpty());
    dueRuns.sort(
        Comparator.comparing(DueRun::time).thenComparing(run -> run.step() instanceof EventRun));
    for (DueRun run : dueRuns) {
      steps.add(run.step());
      if (run.step() instanceof Invoice invoice) {
        collectingInvoiceIds.add(invoice.id());
      }
    }
    collectingInvoiceIds.forEach(id -> steps.add(new Payment(id)));
    dueRuns.clear();
    collectingInvoiceIds.clear();
  }

  private void postEvent() throws Exception {
    var event = new Event(createId(), 1 + random.nextInt(9), drawPastTime());
    assertThat(deployment.postEvent(org, event.id(), event.quantity(), event.time()))
        .isEqualTo("saved");
    steps.add(event);
  }

  private void createInvoice() throws Exception {
    Invoice invoice =
        describeInvoice(createId(), random.nextBoolean() ? startTime : drawPastTime());
    boolean isCollected = random.nextInt(3) == 0;
    send(
        "POST",
        "/invoices",
        createId(),
        "{%s,'collect':%s}".formatted(invoice.members(), isCollected));
    (isCollected ? collectingInvoiceIds : openInvoiceIds).add(invoice.id());
    steps.add(invoice);
  }

  private void payInvoice() throws Exception {
    if (!openInvoiceIds.isEmpty()) {
      String id = removeRandom(openInvoiceIds);
      send("POST", "/invoices/" + id + "/pay", createId(), "");
      steps.add(new Payment(id));
    }
  }

  private void voidInvoice() throws Exception {
    if (openInvoiceIds.isEmpty() && !collectingInvoiceIds.isEmpty()) {
      String id = removeRandom(collectingInvoiceIds);
      send("POST", "/invoices/" + id + "/settle", createId(), "{'status':'declined'}");
      openInvoiceIds.add(id);
    }
    if (!openInvoiceIds.isEmpty()) {
      var voiding = new Voiding(removeRandom(openInvoiceIds), random.nextInt(4) == 0);
      send(
          "POST",
          "/invoices/" + voiding.invoiceId() + "/void?confirm_not_charged=true",
          createId(),
          "{'write_off':" + voiding.isWriteOff() + "}");
      steps.add(voiding);
    }
  }

  private void postTransaction() throws Exception {
    String path = "/v1/orgs/" + org + "/entries/credit";
    long entryVersion = deployment.requestJson("GET", path, "").path("entry_version").asLong();
    var transaction =
        new Transaction(
            createId(),
            random.nextBoolean() ? "" : "{'name':'credit','entry_version':" + entryVersion + "}",
            "{'type':'add','name':'credit','amount':" + (1 + random.nextInt(1000)) + "}");
    send(
        "POST",
        "/transactions",
        transaction.key(),
        "{'conditions':[%s],'operations':[%s]}"
            .formatted(transaction.conditions(), transaction.operations()));
    steps.add(transaction);
  }

  private void createJob() throws Exception {
    String jobId = createId();
    // No two runs have the same time.
    Instant time = drawPastTime().plusMillis(idCount);
    boolean isEvent = random.nextBoolean();
    int quantity = 1000 + random.nextInt(1000);
    String action = isEvent ? formatEventAction(quantity) : formatInvoiceAction();
    editJob("PUT", jobId, "{'run_at':'%s',%s}".formatted(time, action));
    jobIds.add(jobId);
    if (isEvent) {
      addEventRun(jobId, quantity, time);
    } else {
      addInvoiceRun(jobId, time);
    }
  }

  private void cancelJob() throws Exception {
    if (jobIds.isEmpty()) {
      return;
    }
    String jobId = removeRandom(jobIds);
    if (!send("GET", "/jobs/" + jobId, "read", "").get("next_run_at").isNull()) {
      editJob("DELETE", jobId, "");
      dueRuns.removeIf(run -> run.jobId().equals(jobId));
    }
  }

  private void editQuantity() throws Exception {
    if (jobIds.contains("usage")) {
      editJob("PUT", "usage", "{%s,%s}".formatted(formatCron(13), formatEventAction(idCount + 1)));
    }
  }

  private void editJob(String method, String jobId, String body) throws Exception {
    var edit = new JobEdit(createId(), method, jobId, body);
    send(method, "/jobs/" + jobId, edit.key(), body);
    steps.add(edit);
  }

  private void eraseOrganization() throws Exception {
    var erasure = new Erasure(createId());
    send("DELETE", "", erasure.key(), "");
    steps.add(erasure);
    List.of(dueRuns, jobIds, openInvoiceIds, collectingInvoiceIds).forEach(List::clear);
    isPaused = false;
  }

  private void addEventRun(String jobId, int quantity, Instant time) {
    dueRuns.add(new DueRun(jobId, time, new EventRun(jobId, quantity, time)));
  }

  private void addInvoiceRun(String jobId, Instant time) {
    dueRuns.add(new DueRun(jobId, time, describeInvoice(jobId + "-" + time, time)));
  }

  private static Invoice describeInvoice(String id, Instant before) {
    return new Invoice(
        id, "'id':'" + id + "'," + INVOICE_TEMPLATE.formatted("'before':'" + before + "',"));
  }

  private Instant getRunTime(int daysAgo, int hoursAgo) {
    return startTime.minus(Duration.ofDays(daysAgo).plusHours(hoursAgo));
  }

  private String formatCron(int hoursAgo) {
    OffsetDateTime time = getRunTime(0, hoursAgo).atOffset(ZoneOffset.UTC);
    return "'cron':'%d %d * * *'".formatted(time.getMinute(), time.getHour());
  }

  private static String formatEventAction(int quantity) {
    return "'action':{'type':'event','meter':'m','quantity':" + quantity + "}";
  }

  private static String formatInvoiceAction() {
    return "'action':{'type':'invoice','collect':true," + INVOICE_TEMPLATE.formatted("") + "}";
  }

  private Instant drawPastTime() {
    return startTime.minus(Duration.ofMinutes(1 + random.nextInt(DAY_COUNT * 24 * 60)));
  }

  private String removeRandom(List<String> ids) {
    return ids.remove(random.nextInt(ids.size()));
  }

  private String createId() {
    return "id" + idCount++;
  }

  private JsonNode send(String method, String path, String key, String body) throws Exception {
    JsonNode answer = deployment.requestJson(method, "/v1/orgs/" + org + path, key, body);
    assertThat(answer.has("code")).as("%s %s: %s", method, path, answer).isFalse();
    return answer;
  }
}
