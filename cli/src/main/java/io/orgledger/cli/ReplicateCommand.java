package io.orgledger.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.api.StoreLocation;
import io.orgledger.internal.bucket.StandbyReplication;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.standby.Progress;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code orgledger replicate}. */
@Command(
    name = "replicate",
    description = {
      "Keep a standby in another bucket current, until it is promoted. An empty location becomes a standby.",
      "The primary's webhooks and erasures wait for its standbys, so detach one that you no longer need."
    },
    footer = {
      "",
      "Example:",
      "  orgledger replicate --store s3://billing/prod --to s3://billing-west/prod --to-region us-west-2"
    })
final class ReplicateCommand implements Callable<Integer> {
  private static final List<String> REPORTED_METRICS =
      List.of("applied_records_total", "applied_keys_total", "copied_keys_total", "pending_copies");

  @Mixin StoreOptions store;
  @Mixin ShareOption share;

  @Option(
      names = "--to",
      required = true,
      split = ",",
      paramLabel = "s3://BUCKET/PREFIX",
      description = "The standby's store. It may have other shards than the primary.")
  List<String> standbyUrls = new ArrayList<>();

  @Option(
      names = "--to-endpoint",
      split = ",",
      paramLabel = "URL",
      description = "The standby's S3 endpoints. Default: --endpoint.")
  List<String> standbyEndpoints = new ArrayList<>();

  @Option(
      names = "--to-region",
      paramLabel = "REGION",
      description = "The standby's region. Default: the primary's.")
  @Nullable String standbyRegion;

  @Option(
      names = "--apply-interval",
      defaultValue = "20s",
      converter = Flags.SecondsConverter.class,
      paramLabel = "DURATION",
      description =
          "How often changed organizations are rewritten. A longer one costs fewer puts, and leaves more work to a promotion. Default: 20s.")
  Duration applyInterval;

  @Option(
      names = "--status-interval",
      defaultValue = "10s",
      converter = Flags.SecondsConverter.class,
      paramLabel = "DURATION",
      description = "How often the state and the lag are printed. Default: 10s.")
  Duration statusInterval;

  @Option(
      names = "--detach",
      description = "Make the primary forget this standby, which can then follow it no further.")
  boolean detachRequested;

  // Off, because the standby could then be promoted beside its primary; turn it on if its store is
  // lost (journal/decisions/state/verified-promotion.md).
  @Option(
      names = "--standby-lost",
      description = "With --detach: send no request to the standby, which is lost or deleted.")
  boolean isStandbyLost;

  @Option(names = "--json", description = "Print each status as one line of JSON.")
  boolean jsonRequested;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    StoreLocation standby = store.getOtherLocation(standbyUrls, standbyEndpoints, standbyRegion);
    PrintWriter out = spec.commandLine().getOut();
    Flags.checkUsage(spec, detachRequested || !isStandbyLost, "--standby-lost needs --detach");
    if (detachRequested) {
      StandbyReplication.detachStandby(store.getLocation(), standby, isStandbyLost);
      out.println(
          "detached " + standby + "; delete its objects, since erasures no longer reach them");
      return ExitCode.OK;
    }
    try (var replication =
        new StandbyReplication(store.getLocation(), standby, share.createSettings(applyInterval))) {
      while (true) {
        try {
          replication.getEnd().get(statusInterval.toMillis(), MILLISECONDS);
          spec.commandLine()
              .getErr()
              .println("replication has ended, since " + standby + " is being promoted");
          return ExitCode.OK;
        } catch (TimeoutException statusIsDue) {
          var unused =
              replication.readStatus().thenAccept(status -> out.println(formatStatus(status)));
        }
      }
    }
  }

  private String formatStatus(StandbyReplication.Status status) {
    ObjectNode document =
        ReplicaApi.MAPPER.createObjectNode().put("state", describeState(status.progress()));
    putCut(document, Progress.getCutTime(status.progress()), "lag_ms", System.currentTimeMillis());
    REPORTED_METRICS.forEach(name -> document.put(name, status.metrics().get(name)));
    return jsonRequested
        ? document.toString()
        : document.properties().stream()
            .map(field -> field.getKey() + "=" + field.getValue().asText())
            .collect(Collectors.joining(" "));
  }

  /**
   * Adds {@code cutTime} and its age at {@code nowMillis}; both are null before the first write.
   */
  static void putCut(ObjectNode document, long cutTime, String ageName, long nowMillis) {
    Instant cut = Instant.EPOCH.plus(cutTime, ChronoUnit.MICROS);
    document
        .put("cut", cutTime == 0 ? null : cut.toString())
        .put(
            ageName,
            cutTime == 0 ? null : Long.valueOf(Math.max(0, nowMillis - cut.toEpochMilli())));
  }

  private static String describeState(StandbyProgress progress) {
    return switch (progress.getPhase()) {
      case PHASE_COPYING_HISTORY -> "copying_history";
      case PHASE_REGISTERED -> "awaiting_replicas";
      case PHASE_FOLLOWING -> Progress.isSeeded(progress) ? "following" : "copying_keys";
      case PHASE_FROZEN_LOSSY, PHASE_FROZEN_LOSSLESS, UNRECOGNIZED -> "promoting";
    };
  }
}
