package io.orgledger.cli.tools;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.cli.Flags;
import io.orgledger.testkit.bench.Deployment;
import io.orgledger.testkit.bench.FaultPlan;
import io.orgledger.testkit.bench.FaultTarget;
import io.orgledger.testkit.bench.LoadRun;
import io.orgledger.testkit.bench.Report;
import io.orgledger.testkit.bench.RunResult;
import io.orgledger.testkit.bench.Scenario;
import io.orgledger.testkit.bench.TotalsVerifier;
import io.orgledger.testkit.load.AttemptListener;
import io.orgledger.testkit.load.HttpSettings;
import io.orgledger.testkit.load.KeyDistribution;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.LoadGenerator;
import io.orgledger.testkit.load.LoadSettings;
import io.orgledger.testkit.load.StartTimeSource;
import io.orgledger.testkit.load.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A small benchmark with fixed load and faults, in which no write may fail. */
@Command(
    name = "demo",
    description = "Save usage while one replica is killed and another is paused, then verify it.",
    sortOptions = false,
    abbreviateSynopsis = true,
    footer = {"", "Example:", "  orgledger demo"})
public final class DemoCommand implements Callable<Integer> {
  private static final int KEY_COUNT = 100;
  private static final int WRITES_PER_SECOND = 100;
  private static final double DUPLICATE_FRACTION = 0.05;
  private static final double READ_FRACTION = 0.1;
  private static final int CONNECTION_COUNT = 900;
  private static final int DURATION_SECONDS = 15;
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);
  private static final FaultPlan FAULTS =
      new FaultPlan(
          Scenario.KILL_AND_PAUSE,
          Duration.ofSeconds(2),
          Duration.ofSeconds(5),
          /* faultyCount= */ 1,
          FaultTarget.ANY);

  @Mixin ClusterOptions cluster;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int minimumCount = FAULTS.scenario().getMinimumReplicaCount();
    Flags.checkUsage(
        spec, cluster.replicaCount >= minimumCount, "--replicas must be at least " + minimumCount);
    PrintWriter out = spec.commandLine().getOut();
    try (Deployment deployment = cluster.startStore("none")) {
      out.println(
          "Starting " + cluster.replicaCount + " replicas on " + deployment.getStore().location());
      cluster.startReplicas(deployment);
      RunResult run = runLoad(deployment, out);
      out.println("Sending SIGKILL to all replicas");
      deployment.killReplicas();
      var verification =
          TotalsVerifier.verifyTotals(
              deployment.getStore().location(), run.expectedTotals(), out::println);
      return printSummary(Report.createReport(run, verification, null), out);
    }
  }

  private static RunResult runLoad(Deployment deployment, PrintWriter out)
      throws IOException, InterruptedException {
    var workload =
        new Workload(
            new Workload.OpenLoop(WRITES_PER_SECOND, Workload.Burst.NONE),
            KeyDistribution.ZIPF,
            /* hotKeyRate= */ 0,
            DUPLICATE_FRACTION,
            READ_FRACTION,
            /* retriesRefusals= */ true,
            ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE));
    var settings =
        new LoadSettings(
            new KeySpace(KEY_COUNT, 0, 1),
            LoadSettings.createMeterName(),
            /* threadCount= */ 1,
            /* batchSize= */ 1,
            RETRY_TIMEOUT,
            keyIndex -> null);
    var transports = new HttpSettings(deployment::getReplicaUrls, CONNECTION_COUNT, null);
    try (var generator = new LoadGenerator(settings, transports, AttemptListener.NONE)) {
      return new LoadRun(
              workload,
              FAULTS,
              0,
              DURATION_SECONDS,
              StartTimeSource.AS_SOON_AS_POSSIBLE,
              /* writesEveryKey= */ true)
          .execute(deployment, generator, LoadRun.WarmUpTask.NONE, out::println);
    }
  }

  private static int printSummary(JsonNode report, PrintWriter out) {
    JsonNode counters = report.path("counters");
    JsonNode latency = report.at("/latency_ms/write");
    long failedCount = counters.path("failed_writes").asLong();
    out.printf(
        "%nWrites:   %s sent, %d failed, %s recognized as duplicates%n",
        latency.path("count"), failedCount, counters.path("duplicate_answers"));
    out.printf("Latency:  p50 %s ms, longest %s ms%n", latency.path("p50"), latency.path("max"));
    out.printf("Handoffs: %s%n", counters.path("round_changes"));
    out.printf(
        "Totals:   %s organizations read from the store, %s wrong%n",
        report.at("/verification/keys"), report.at("/verification/wrong_keys"));
    report.path("problems").forEach(problem -> out.println("Problem:  " + problem.asText()));
    boolean hasPassed = failedCount == 0 && report.path("problems").isEmpty();
    out.println(hasPassed ? "PASSED: every event was saved exactly once" : "FAILED");
    return hasPassed ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
