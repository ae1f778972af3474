package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.expectJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.cli.RandomBillingHistory.Erasure;
import io.orgledger.cli.RandomBillingHistory.Event;
import io.orgledger.cli.RandomBillingHistory.EventRun;
import io.orgledger.cli.RandomBillingHistory.Invoice;
import io.orgledger.cli.RandomBillingHistory.JobEdit;
import io.orgledger.cli.RandomBillingHistory.Payment;
import io.orgledger.cli.RandomBillingHistory.Step;
import io.orgledger.cli.RandomBillingHistory.Transaction;
import io.orgledger.cli.RandomBillingHistory.Voiding;
import io.orgledger.server.webhook.WebhookSender;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Step 4 of "Restore from an export" in docs/recovery.md, on one seeded history for each
 * organization. The restored cluster must equal its source, and must collect nothing again.
 */
@Timeout(180)
@Tag("slow")
class RestoreReplayTest extends RestoreFixture {
  private static final int ORG_COUNT = 60;

  @AutoClose private final RecordingReceiver sourceReceiver = new RecordingReceiver();
  @AutoClose private final RecordingReceiver targetReceiver = new RecordingReceiver();
  @AutoClose private final WebhookSender sourceSender = createSender(sourceReceiver);
  @AutoClose private final WebhookSender targetSender = createSender(targetReceiver);

  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newFixedThreadPool(20);

  private interface HistoryTask {
    void run(RandomBillingHistory history) throws Exception;
  }

  RestoreReplayTest() throws IOException {}

  @Test
  void restoresStateOfSourceAndCollectsNothingAgain() throws Exception {
    List<RandomBillingHistory> histories =
        LongStream.rangeClosed(1, ORG_COUNT)
            .mapToObj(seed -> new RandomBillingHistory(source, seed))
            .toList();
    expectJson(
        0,
        source.importText(
            histories.stream()
                .map(RandomBillingHistory::formatMigrationLine)
                .collect(joining("\n"))));
    source.startReplica(sourceSender);
    Map<String, Integer> exportStartIndexes = new ConcurrentHashMap<>();
    runForEach(
        histories,
        history -> {
          history.sendOperations(5);
          exportStartIndexes.put(history.org, history.steps.size());
          // Writes during the export are in the backup, and are repeated too.
          history.sendOperations(3);
        });
    exportSource();
    runForEach(
        histories,
        history -> {
          history.sendOperations(14);
          history.resumeJobs();
        });

    expectJson(0, importBackup());
    target.startReplica(targetSender);
    runForEach(
        histories,
        history ->
            repeatSteps(
                history.org,
                history.steps.subList(exportStartIndexes.get(history.org), history.steps.size())));
    expectJson(0, target.runCommand("resume", "--json", "--all"));

    var softly = new SoftAssertions();
    for (RandomBillingHistory history : histories) {
      waitUntil(() -> RandomBillingHistory.areJobsIdle(target, history.org));
      softly
          .assertThat(readState(target, history.org))
          .as("%s after %s", history.org, history.steps)
          .isEqualTo(readState(source, history.org));
    }
    softly.assertThat(targetReceiver.answeredWebhooks).isEmpty();
    softly.assertAll();
    assertThat(sourceReceiver.answeredWebhooks).isNotEmpty();
  }

  private void repeatSteps(String org, List<Step> allSteps) throws Exception {
    int firstIndex = 0;
    for (int index = 0; index < allSteps.size(); index++) {
      if (allSteps.get(index) instanceof Erasure erasure) {
        send(org, "DELETE", "", erasure.key(), "");
        firstIndex = index + 1;
      }
    }
    List<Step> steps = allSteps.subList(firstIndex, allSteps.size());

    for (Step step : steps) {
      if (step instanceof JobEdit edit) {
        post(org, "/pause", "");
        send(org, edit.method(), "/jobs/" + edit.jobId(), edit.key(), edit.body());
      }
    }

    List<EventRun> dueRuns = new ArrayList<>();
    for (Step step : steps) {
      if (step instanceof EventRun run) {
        JsonNode job = read(target, org, "/jobs/" + run.jobId());
        JsonNode lastRunTime = job.required("last_run_at");
        if (lastRunTime.isNull() || run.time().isAfter(Instant.parse(lastRunTime.asText()))) {
          target.postEvent(org, run.jobId() + "-" + run.time(), run.quantity(), run.time());
          if (!job.get("status").asText().equals("cancelled")) {
            dueRuns.add(run);
          }
        }
      } else {
        repeatWrite(org, step);
      }
    }

    for (EventRun run : dueRuns) {
      target.postEvent(
          org, "offset-" + run.jobId() + "-" + run.time(), -run.quantity(), run.time());
    }
  }

  private void repeatWrite(String org, Step step) throws Exception {
    if (step instanceof Event event) {
      target.postEvent(org, event.id(), event.quantity(), event.time());
    } else if (step instanceof Transaction transaction) {
      send(
          org,
          "POST",
          "/transactions",
          transaction.key(),
          "{'conditions':[],'operations':[" + transaction.operations() + "]}");
    } else if (step instanceof Invoice invoice) {
      post(org, "/invoices", "{" + invoice.members() + "}");
    } else if (step instanceof Payment payment) {
      String path = "/invoices/" + payment.invoiceId();
      settleIfCollecting(org, path, "paid");
      post(org, path + "/pay", "");
    } else if (step instanceof Voiding voiding) {
      String path = "/invoices/" + voiding.invoiceId();
      settleIfCollecting(org, path, "declined");
      post(
          org,
          path + "/void?confirm_not_charged=true",
          "{'write_off':" + voiding.isWriteOff() + "}");
    }
  }

  private void settleIfCollecting(String org, String path, String status) throws Exception {
    if (read(target, org, path).path("status").asText().equals("collecting")) {
      post(org, path + "/settle", "{'status':'" + status + "'}");
    }
  }

  /** Omits invoice numbers and versions, which a restore does not keep. */
  private static Map<String, String> readState(TestDeployment deployment, String org)
      throws Exception {
    Map<String, String> state = new TreeMap<>();
    state.put("meters", read(deployment, org, "/usage").required("meters").toString());
    state.put("credit", read(deployment, org, "/entries/credit").path("value").asText());
    state.put("deliveries", read(deployment, org, "/deliveries").required("deliveries").toString());
    for (JsonNode invoice : read(deployment, org, "/invoices").required("invoices")) {
      state.put(
          "invoice " + invoice.get("id").asText(),
          invoice.get("status").asText() + " " + invoice.get("total"));
    }
    return state;
  }

  private static JsonNode read(TestDeployment deployment, String org, String path)
      throws Exception {
    return deployment.requestJson("GET", "/v1/orgs/" + org + path, "");
  }

  private void post(String org, String path, String body) throws Exception {
    send(org, "POST", path, UUID.randomUUID().toString(), body);
  }

  private void send(String org, String method, String path, String key, String body)
      throws Exception {
    target.requestJson(method, "/v1/orgs/" + org + path, key, body);
  }

  private void runForEach(List<RandomBillingHistory> histories, HistoryTask task) throws Exception {
    List<Callable<Void>> tasks = new ArrayList<>();
    for (RandomBillingHistory history : histories) {
      tasks.add(
          () -> {
            task.run(history);
            return null;
          });
    }
    for (Future<Void> result : executor.invokeAll(tasks)) {
      result.get();
    }
  }

  private static WebhookSender createSender(RecordingReceiver receiver) {
    return new WebhookSender(receiver.getUrl(), List.of(RecordingReceiver.SECRET));
  }
}
