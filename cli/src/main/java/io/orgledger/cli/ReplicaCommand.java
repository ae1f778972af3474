package io.orgledger.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.opentelemetry.api.GlobalOpenTelemetry;
import io.orgledger.api.MemberInfo;
import io.orgledger.api.Replica;
import io.orgledger.api.ReplicaBuilder;
import io.orgledger.cli.warmup.WarmUp;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.ledger.Ledger;
import io.orgledger.ledger.entry.Transfers;
import io.orgledger.ledger.webhook.WebhookHandler;
import io.orgledger.server.LedgerServer;
import io.orgledger.server.ServerSettings;
import io.orgledger.server.webhook.WebhookSender;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code orgledger replica}. */
@Command(
    name = "replica",
    description = "Run one replica with the HTTP API. SIGTERM hands off its keys and exits with 0.",
    footer = {
      "",
      "Example:",
      "  orgledger replica --store s3://billing --endpoint http://127.0.0.1:9000 \\",
      "    --name a --listen 127.0.0.1:7001 --http 127.0.0.1:8001"
    })
final class ReplicaCommand implements Callable<Integer> {
  /** A new process would meet the same busy store, and add its warm-up, its probes and its key. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);

  @Mixin StoreOptions store;
  @Mixin ReplicaOptions options;

  @Option(
      names = "--webhook-url",
      paramLabel = "URL",
      description = "Where invoice collections and webhook jobs are posted.")
  @Nullable URI webhookUrl;

  @Option(
      names = "--webhook-secret",
      split = ",",
      paramLabel = "whsec_BASE64",
      description = "Signs webhooks. Required with --webhook-url. List two during a rotation.")
  List<String> webhookSecrets = new ArrayList<>();

  @Option(
      names = "--drain-timeout",
      defaultValue = "20",
      paramLabel = "SECONDS",
      description = "The longest time from SIGTERM to the exit. Default: ${DEFAULT-VALUE}.")
  int drainTimeoutSeconds;

  // The long warm-up leaves less code to compile under a replica's first load. It is off by default
  // because it misses the start-up target of 6 s on a slow core. Turn it on for replicas that join
  // with little CPU to spare
  // (journal/decisions/operations/warm-up.md).
  @Option(
      names = "--warm-up",
      description =
          "Compile the hot paths for longer before joining; --warm-up=false omits the warm-up."
              + " Default: a short one.")
  @Nullable Boolean warmUp;

  // The log shows which replicas, keys and stages made the slow writes of each second. It is off by
  // default because it grows by about 1.5 KB a second. Turn it on to explain a latency tail
  // (journal/decisions/operations/stage-timing.md).
  @Option(
      names = "--timing-log",
      paramLabel = "FILE",
      description = "Append each second's CPU time, and the stages of its slow and typical writes.")
  @Nullable Path timingLogFile;

  // Off by default, because from the first such replica on, each export reads all keys three times
  // and cannot be partitioned. Turn it on to move amounts between organizations
  // (journal/decisions/state/messages.md).
  @Option(
      names = "--transfers",
      description =
          "Serve POST /v1/transfers. Give it to every replica. Exports then suspend transfers, and refuse --partition.")
  boolean hasTransfers;

  // The spans show where one write waited. Tracing is off by default because it needs an exporter,
  // and each sampled write costs CPU time. Turn it on with OpenTelemetry's Java agent
  // (journal/decisions/operations/tracing.md).
  @Option(
      names = "--tracing",
      description = "Record spans with the OpenTelemetry Java agent that JAVA_OPTS loads.")
  boolean isTracing;

  @Spec CommandSpec spec;

  /** Completes on a signal, and fails when the replica stops by itself. */
  private final CompletableFuture<Void> stopRequest = new CompletableFuture<>();

  @Override
  public Integer call() throws IOException {
    Replica replica;
    ServerSettings serverSettings;
    WebhookSender webhooks;
    try {
      if (drainTimeoutSeconds < 1) {
        throw new IllegalArgumentException(
            "--drain-timeout must be positive, got " + drainTimeoutSeconds);
      }
      serverSettings = options.getServerSettings();
      ReplicaBuilder builder =
          options.newReplicaBuilder().setStore(store.getLocation()).setStartTimeout(START_TIMEOUT);
      if (hasTransfers) {
        builder.addApplication(Transfers.newApplication());
      }
      if (isTracing) {
        builder.setOpenTelemetry(GlobalOpenTelemetry.get());
      }
      webhooks = webhookUrl == null ? null : new WebhookSender(webhookUrl, webhookSecrets);
      replica =
          builder
              .addApplication(
                  Ledger.newApplication(webhooks == null ? WebhookHandler.UNCONFIGURED : webhooks))
              .setFatalErrorHandler(stopRequest::completeExceptionally)
              .build();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), String.valueOf(e.getMessage()), e);
    }
    if (webhooks != null) {
      webhooks.setClockCorrection(((EmbeddedReplica) replica)::getClockCorrectionMillis);
    }
    var stop = GracefulStop.install(Duration.ofSeconds(drainTimeoutSeconds), stopRequest);
    int exitCode = ExitCode.SOFTWARE;
    try {
      // Unless the replica's own start is late, it is ready within 6 s also on a slow core.
      var warmUpEnd = new CompletableFuture<Boolean>().completeOnTimeout(false, 4500, MILLISECONDS);
      if (Boolean.FALSE.equals(warmUp)) {
        warmUpEnd.complete(true);
      } else {
        WarmUp.run(
            warmUp == null ? WarmUp.Size.SHORT : WarmUp.Size.LONG, () -> warmUpEnd.complete(true));
      }
      // The port is bound first: joining fences a running replica of the same name, which a process
      // that then fails on its port must not do.
      try (webhooks;
          TimingLog timingLog = timingLogFile == null ? null : new TimingLog(timingLogFile);
          replica;
          LedgerServer server = LedgerServer.start(replica, serverSettings)) {
        server.shareTokensFile(replica);
        server.setWarmingUp(true);
        if (stop.startReplica(replica)) {
          if (timingLog != null) {
            timingLog.start((EmbeddedReplica) replica);
          }
          if (!warmUpEnd.isDone() && isStandby(replica)) {
            CompletableFuture.anyOf(warmUpEnd, stopRequest).join();
          }
          server.setWarmingUp(false);
          printReadyLine(replica, server);
          stopRequest.join();
          stop.drainReplica(replica, server);
        }
      }
      exitCode = ExitCode.OK;
      return exitCode;
    } finally {
      stop.finish(exitCode);
    }
  }

  /**
   * The other members serve a standby's share, so it gets no traffic until it has finished its
   * warm-up and met its peers (journal/decisions/operations/warm-up.md).
   */
  private static boolean isStandby(Replica replica) {
    return replica.getMembers().exceptionally(failure -> List.of()).join().stream()
        .anyMatch(
            member ->
                member.name().equals(replica.getName())
                    && member.state() == MemberInfo.State.STANDBY);
  }

  private void printReadyLine(Replica replica, LedgerServer server) {
    spec.commandLine()
        .getOut()
        .println(
            "replica "
                + replica.getName()
                + " is ready: "
                + server.getUrl()
                + ", peers "
                + replica.getAddress());
  }
}
