package io.orgledger.cli;

import static io.orgledger.cli.FleetRecording.getJson;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.cli.FleetRecording.Exchange;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Sends events and collected invoices to the replicas behind a load balancer, one thread for each
 * organization. It retries a write until it is saved, and records each attempt that is not.
 */
final class UpgradeLoad implements AutoCloseable {
  private static final int ORG_COUNT = 16;
  private static final int EVENTS_PER_INVOICE = 10;

  final List<URI> urls = new CopyOnWriteArrayList<>();
  final List<String> failures = new CopyOnWriteArrayList<>();

  private final ExecutorService threads = Executors.newFixedThreadPool(ORG_COUNT);
  private final List<Future<Integer>> invoiceCounts = new ArrayList<>();
  private final AtomicInteger writeCount = new AtomicInteger();
  private volatile boolean stopped;

  void start() {
    for (int index = 0; index < ORG_COUNT; index++) {
      String org = "org" + index;
      invoiceCounts.add(threads.submit(() -> writeUntilStopped(org)));
    }
  }

  void waitForWrites() throws Exception {
    int expectedCount = writeCount.get() + 2 * ORG_COUNT * EVENTS_PER_INVOICE;
    waitUntil(() -> writeCount.get() >= expectedCount);
  }

  /** Stops the load, and checks the usage, the invoices and the charges of each organization. */
  void verifyTotals(RecordingReceiver receiver) throws Exception {
    stopped = true;
    int totalCount = 0;
    for (int index = 0; index < ORG_COUNT; index++) {
      int count = invoiceCounts.get(index).get();
      totalCount += count;
      String org = "/v1/orgs/org" + index;
      assertThat(getJson(urls.get(0), org + "/usage").findValuesAsText("total"))
          .containsExactly(Integer.toString(count * EVENTS_PER_INVOICE));
      assertThat(getJson(urls.get(0), org + "/invoices?limit=1000").findValuesAsText("number"))
          .containsExactlyInAnyOrderElementsOf(
              IntStream.rangeClosed(1, count).mapToObj(Integer::toString).toList());
    }
    waitUntil(() -> getJson(urls.get(0), "/v1/deliveries").path("deliveries").isEmpty());
    assertThat(receiver.answeredWebhooks).hasSize(totalCount);
  }

  @Override
  public void close() {
    stopped = true;
    threads.shutdownNow();
  }

  private int writeUntilStopped(String org) throws InterruptedException {
    int count = 0;
    for (; !stopped; count++) {
      for (int index = 0; index < EVENTS_PER_INVOICE; index++) {
        saveWrite(
            "/v1/events",
            "",
            "{'events':[{'id':'e%d-%d','org':'%s','meter':'m','quantity':1,'timestamp':'%s'}]}"
                .formatted(count, index, org, Instant.now()));
      }
      saveWrite(
          "/v1/orgs/" + org + "/invoices",
          "i" + count,
          "{'id':'i%d','currency':'USD','lines':[{'amount':5}],'collect':true}".formatted(count));
    }
    return count;
  }

  private void saveWrite(String path, String idempotencyKey, String singleQuoted)
      throws InterruptedException {
    while (true) {
      List<URI> targets = List.copyOf(urls);
      URI url = targets.get(ThreadLocalRandom.current().nextInt(targets.size()));
      try {
        Exchange write =
            Exchange.send(url, "POST", path, idempotencyKey, singleQuoted.replace('\'', '"'));
        String status = write.answer().at("/results/0/status").asText("saved");
        if (write.status() < 300 && Set.of("saved", "duplicate").contains(status)) {
          writeCount.incrementAndGet();
          return;
        }
        failures.add(url + path + ": " + write.answer());
      } catch (IOException e) {
        failures.add(url + path + ": " + e);
      }
      Thread.sleep(50);
    }
  }
}
