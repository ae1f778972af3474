package io.orgledger.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.internal.bucket.ZonalAdministration;
import io.orgledger.internal.proto.ZonalBucket;
import io.orgledger.internal.store.ZonalSets;
import java.io.IOException;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code orgledger zonal}. */
@Command(
    name = "zonal",
    description = {
      "List the zonal buckets that replicas have used, or declare one destroyed.",
      "Erasures wait for an unreachable zonal bucket until it is declared destroyed."
    },
    footer = {
      "",
      "Example:",
      "  orgledger zonal --store s3://billing/prod --declare-destroyed s3://a--use1-az4--x-s3/prod"
    })
final class ZonalCommand implements Callable<Integer> {
  @Mixin StoreOptions store;

  @Option(
      names = "--declare-destroyed",
      paramLabel = "URL",
      description =
          "State that the contents of the bucket with this URL or endpoint are gone for good. This cannot be undone.")
  @Nullable String destroyedAddress;

  // Makes keys available after two zones are destroyed. Off, because saved writes can be lost; turn
  // it on only if neither bucket will return (journal/decisions/commit/zonal-quorum.md).
  @Option(
      names = "--accept-data-loss",
      description =
          "Allow a second destroyed bucket while logs are attached. Dead logs are then sealed without the writes that only those two had.")
  boolean dataLossAccepted;

  @Option(names = "--json", description = "Print JSON.")
  boolean jsonRequested;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    Flags.checkUsage(
        spec,
        destroyedAddress != null || !dataLossAccepted,
        "--accept-data-loss needs --declare-destroyed");
    ObjectNode document = ReplicaApi.MAPPER.createObjectNode();
    ArrayNode rows = document.putArray("buckets");
    try (var administration = new ZonalAdministration(store.getLocation())) {
      if (destroyedAddress != null) {
        administration.declareDestroyed(destroyedAddress, dataLossAccepted);
      }
      for (ZonalAdministration.SetStatus status : administration.listSets()) {
        for (ZonalBucket bucket : status.set().getBucketsList()) {
          rows.addObject()
              .put("set", HexFormat.of().toHexDigits(status.id()))
              .put("url", ZonalSets.formatUrl(bucket))
              .put("endpoint", bucket.getEndpoint().isEmpty() ? null : bucket.getEndpoint())
              .put("destroyed", bucket.getDestroyed())
              .put("attached_logs", status.attachedLogCount());
        }
      }
    }
    TextOutput.printDocument(spec.commandLine().getOut(), document, jsonRequested);
    return ExitCode.OK;
  }
}
