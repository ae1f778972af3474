package io.orgledger.cli;

import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.orgledger.cli.FleetRecording.Exchange;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.bucket.Bucket;
import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogTrim;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.testkit.cluster.LocalCluster;
import io.orgledger.testkit.cluster.LocalStore;
import io.orgledger.testkit.cluster.ProcessSettings;
import io.orgledger.testkit.cluster.ServerProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * The root put of a trim lands after a process of 0ae465f has read the sealed log, and after the
 * last replica of this release has stopped.
 */
@Timeout(180)
@EnabledIfSystemProperty(named = "format2.distribution", matches = ".+")
class TrimRollbackTest {
  private static final String KEPT_ORG = "kept";
  private static final String MOVED_ORG = "moved";
  private static final int JOB_COUNT = 4;
  private static final String PAYLOAD = "x".repeat(60_000);

  @TempDir Path directory;
  @AutoClose RecordingReceiver receiver;
  @AutoClose LocalStore store;
  @AutoClose LocalCluster fleet;
  @AutoClose final EventLoop loop = new EventLoop(Throwable::printStackTrace);
  private StoreClient client;
  private ServerProcess recoverer;
  private LogImage untrimmed;

  @BeforeEach
  void trimLogDuringItsRecovery() throws Exception {
    receiver = new RecordingReceiver();
    var settings =
        new ProcessSettings(
            ProcessSettings.getCurrentLauncher(),
            List.of("-XX:TieredStopAtLevel=1"),
            List.of(),
            List.of());
    store = new LocalStore(directory, 1, settings);
    store.start();
    List<String> launcher = List.of(System.getProperty("format2.distribution") + "/orgledger");
    fleet = GoldenFleet.createCluster(launcher, directory.resolve("fleet"), store, receiver);
    ServerProcess holder = startReplica();
    String job =
        "{\"run_at\":\"2099-01-01T00:00:00Z\",\"action\":{\"type\":\"webhook\",\"payload\":\"%s\"}}"
            .formatted(PAYLOAD);
    for (int index = 0; index < JOB_COUNT; index++) {
      sendRequest(holder, "PUT", KEPT_ORG + "/jobs/" + index, job);
      sendRequest(holder, "PUT", MOVED_ORG + "/jobs/" + index, job);
    }
    holder.kill();
    var bucket = Bucket.open(loop, store.getAddress().location(), new Metrics());
    client = new StoreClient(bucket.getStore(), loop, () -> true);
    Map<String, ByteString> objects = GoldenFleet.readBucket(store.getAddress().location());
    long logId =
        objects.keySet().stream()
            .flatMapToLong(name -> ObjectNames.parseMemberLogId(name).stream())
            .findFirst()
            .orElseThrow();
    String headName = ObjectNames.getHeadName(KEPT_ORG);
    deleteObjects(List.of(headName));

    recoverer = startReplica();
    // This takeover puts the sealed root in the cache that the recovery uses.
    sendRequest(recoverer, "GET", MOVED_ORG + "/jobs/0", "");
    untrimmed =
        ((LogReader.Records)
                this.<LogReader.Result>waitForCallback(
                    done -> new LogReader(logId, client).readRecords(List.of(), done)))
            .image();
    var memory = new MemoryBudget(1 << 30).getAccount("trim", MemoryBudget.Priority.LOAD);
    boolean isTrimmed =
        waitForCallback(
            done ->
                new LogTrim(loop, client, memory, untrimmed, () -> true, done)
                    .start(List.of(KEPT_ORG)));
    assertThat(isTrimmed).isTrue();
    waitForCallback(done -> client.put(headName, objects.get(headName), () -> done.accept(true)));
  }

  @Test
  void keepsEveryWriteAndCompletesErasureAfterRestart() throws Exception {
    long logId = untrimmed.getRoot().getLogId();
    List<String> runNames =
        untrimmed.getRoot().getRunsList().stream()
            .map(run -> ObjectNames.getRunName(logId, run.getRunId()))
            .toList();
    assertThat(untrimmed.findListing(KEPT_ORG).runBytes()).isPositive();
    deleteObjects(runNames);

    assertJobsAreStored();
    recoverer.kill();
    recoverer = startReplica();
    assertJobsAreStored();
    sendRequest(recoverer, "DELETE", KEPT_ORG, "");
    waitUntil(() -> getErasureStatus().equals("complete"));
  }

  @Test
  @ExpectedFailure(message = "status of the erasure")
  void completesErasure() throws Exception {
    sendRequest(recoverer, "DELETE", KEPT_ORG, "");

    // The replica logs this when its only attempt to retire the log has failed.
    waitUntil(
        () ->
            getErasureStatus().equals("complete")
                || Files.readString(recoverer.getLogFile()).contains("changed after its seal"));

    assertThat(getErasureStatus()).as("status of the erasure").isEqualTo("complete");
  }

  private void assertJobsAreStored() throws Exception {
    for (String org : List.of(KEPT_ORG, MOVED_ORG)) {
      for (int index = 0; index < JOB_COUNT; index++) {
        JsonNode job = sendRequest(recoverer, "GET", org + "/jobs/" + index, "");
        assertThat(job.findValuesAsText("payload")).containsExactly(PAYLOAD);
      }
    }
  }

  private String getErasureStatus() throws Exception {
    return sendRequest(recoverer, "GET", KEPT_ORG + "/erasure", "").path("status").asText();
  }

  private ServerProcess startReplica() throws Exception {
    ServerProcess replica = fleet.startReplica("replica");
    fleet.waitUntilReady(replica);
    return replica;
  }

  private void deleteObjects(List<String> names) throws Exception {
    waitForCallback(done -> client.deleteAll(names, () -> done.accept(true)));
  }

  private <T> T waitForCallback(Consumer<Consumer<T>> operation) throws Exception {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> operation.accept(result::complete));
    return result.get();
  }

  /** Resends a request whose key is moving. The path is its idempotency key. */
  private static JsonNode sendRequest(
      ServerProcess replica, String method, String path, String body) throws Exception {
    AtomicReference<Exchange> exchange = new AtomicReference<>();
    waitUntil(
        () -> {
          exchange.set(Exchange.send(replica.getUrl(), method, "/v1/orgs/" + path, path, body));
          return exchange.get().status() < 429;
        });
    assertThat(exchange.get().status()).as(path).isBetween(200, 201);
    return exchange.get().answer();
  }
}
