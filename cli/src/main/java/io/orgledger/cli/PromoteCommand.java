package io.orgledger.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.internal.bucket.StandbyPromotion;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.standby.Promotion;
import io.orgledger.internal.standby.PromotionLosses;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code orgledger promote}. */
@Command(
    name = "promote",
    description = {
      "Make the standby in --store the primary, and then start replicas there.",
      "It fences the primary and loses nothing, or it fails. Only --primary-lost gives up the writes after the printed cut.",
      "Repeat the command to finish an interrupted promotion, or to fence a primary that has returned."
    },
    footer = {"", "Example:", "  orgledger promote --store s3://billing-west/prod"})
final class PromoteCommand implements Callable<Integer> {
  @Mixin StoreOptions store;
  @Mixin ShareOption share;

  @Option(
      names = "--primary-timeout",
      defaultValue = "10s",
      converter = Flags.SecondsConverter.class,
      paramLabel = "DURATION",
      description =
          "The time without a response of the primary after which the command fails. Default: 10s.")
  Duration primaryTimeout;

  // Promotes without the primary's store. Off, because the last writes are then lost; turn it on
  // when that region is lost (journal/decisions/state/verified-promotion.md).
  @Option(
      names = "--primary-lost",
      description = "Promote without the primary, and lose its writes after the cut.")
  boolean isPrimaryLost;

  // The default. Scripts for release 0.3.0 pass it.
  @Option(names = "--require-primary", hidden = true)
  boolean requiresPrimary;

  @Option(
      names = "--allow-incomplete",
      description =
          "Promote although organizations lack writes before the cut, as after an import just before the loss.")
  boolean allowsIncomplete;

  // Off, because past reads and feed cursors end; turn it on if the command reports a damaged
  // history (journal/decisions/state/verified-promotion.md).
  @Option(
      names = "--discard-history",
      description =
          "Promote with an empty change history, as when it is damaged. Changed organizations are copied from the primary.")
  boolean discardsHistory;

  @Option(names = "--json", description = "Print JSON.")
  boolean jsonRequested;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    Flags.checkUsage(
        spec, !isPrimaryLost || !requiresPrimary, "--primary-lost excludes --require-primary");
    var options =
        new StandbyPromotion.Options(
            share.createSettings(/* applyInterval= */ Duration.ZERO),
            isPrimaryLost ? null : primaryTimeout,
            new PromotionLosses(allowsIncomplete, discardsHistory));
    Promotion.Report report = StandbyPromotion.promoteStandby(store.getLocation(), options);
    StandbyOrigin origin = report.origin();
    ObjectNode document =
        ReplicaApi.MAPPER
            .createObjectNode()
            .put("cluster_id", HexFormat.of().toHexDigits(report.clusterId()))
            .put("lossless", !origin.getIsLossy())
            .put("primary_fenced", origin.getIsPrimaryFenced())
            .put("history_discarded", report.isHistoryDiscarded());
    ReplicateCommand.putCut(document, report.cutTime(), "cut_age_ms", origin.getPromotionMillis());
    ArrayNode incomplete = document.putArray("incomplete_orgs");
    report.incompleteKeys().forEach(key -> incomplete.addObject().put("org", key));
    TextOutput.printDocument(spec.commandLine().getOut(), document, jsonRequested);
    return ExitCode.OK;
  }
}
