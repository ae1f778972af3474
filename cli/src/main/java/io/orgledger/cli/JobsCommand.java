package io.orgledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.ledger.value.WorkStatuses;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.GeneralSecurityException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code orgledger jobs}. */
@Command(
    name = "jobs",
    description =
        "List the failed, parked and overdue jobs and webhook deliveries of all organizations.",
    footer = {
      "",
      "Example:",
      "  orgledger jobs --url http://127.0.0.1:8001 --status failed --retry"
    })
final class JobsCommand implements Callable<Integer> {
  private static final Set<String> RETRYABLE_STATUSES = Set.of("failed", "parked", "overdue");
  private static final List<String> COLUMNS =
      List.of("org", "kind", "id", "status", "invoice_id", "last_error");

  @Mixin ApiOptions options;
  @Mixin PartitionOption partitionOption;

  @Option(
      names = "--status",
      split = ",",
      defaultValue = "failed,parked,overdue",
      paramLabel = "STATUS",
      description = "Also: scheduled, paused, completed, cancelled. Default: ${DEFAULT-VALUE}.")
  List<String> statuses;

  @Option(
      names = "--retry",
      description = "Retry the listed items that are failed, parked or overdue.")
  boolean retryRequested;

  @Option(
      names = "--include-parked-collections",
      description =
          "With --retry, also resend parked invoice collections. A provider that has forgotten their idempotency keys can charge twice.")
  boolean parkedCollectionsIncluded;

  @Spec CommandSpec spec;

  private long skippedCount;
  private long unreadableCount;

  /** The two kinds of pending work, with the name of each one's listing. */
  private record Kind(String name, String listing) {}

  private interface ItemHandler {
    void handleItem(String org, JsonNode item) throws InterruptedException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    statuses.forEach(WorkStatuses::parseStatus);
    ReplicaApi api = options.openApi();
    PrintWriter err = spec.commandLine().getErr();
    var printer =
        new ListingPrinter(spec.commandLine().getOut(), options.jsonRequested, "items", COLUMNS);
    try (BulkWriter writer = new BulkWriter(api, err)) {
      for (Kind kind : List.of(new Kind("job", "jobs"), new Kind("delivery", "deliveries"))) {
        readItems(
            api,
            kind.listing(),
            (org, item) -> {
              printer.printItem(((ObjectNode) item).put("org", org).put("kind", kind.name()));
              if (retryRequested) {
                retryItem(writer, ReplicaApi.formatOrgPath(org) + "/" + kind.listing(), item);
              }
            });
      }
      printer.endListing();
      BulkWriter.Outcome outcome = writer.awaitOutcome();
      if (retryRequested) {
        err.println(
            "retried "
                + outcome.successCount()
                + ", failed "
                + outcome.failureCount()
                + ", parked collections skipped "
                + (skippedCount + writer.getUnconfirmedCount()));
      }
      unreadableCount += api.reportLostHeads(partitionOption.getPartition(), err, Set.of());
      return outcome.failureCount() + unreadableCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private void readItems(ReplicaApi api, String listing, ItemHandler handler)
      throws IOException, InterruptedException {
    String filter = "&status=" + String.join(",", statuses);
    api.scanFleet(
        "/v1/" + listing,
        partitionOption.getPartition(),
        filter,
        spec.commandLine().getErr(),
        page -> {
          Set<String> incompleteOrgs = new LinkedHashSet<>();
          page.path("incomplete_orgs").forEach(org -> incompleteOrgs.add(org.asText()));
          for (JsonNode item : page.path(listing)) {
            if (!incompleteOrgs.contains(item.path("org").asText())) {
              handler.handleItem(item.path("org").asText(), item);
            }
          }
          for (String org : incompleteOrgs) {
            readOrgItems(api, org, listing, filter, handler);
          }
        });
  }

  /** Asks the owner of an organization that has more items than the fleet listing returns. */
  private void readOrgItems(
      ReplicaApi api, String org, String listing, String filter, ItemHandler handler)
      throws InterruptedException {
    try {
      api.readPages(
          ReplicaApi.formatOrgPath(org) + "/" + listing,
          filter,
          page -> {
            for (JsonNode item : page.path(listing)) {
              handler.handleItem(org, item);
            }
          });
    } catch (IOException e) {
      unreadableCount++;
      spec.commandLine().getErr().println(TextOutput.escapeText(org) + ": " + e.getMessage());
    }
  }

  private void retryItem(BulkWriter writer, String listingPath, JsonNode item)
      throws InterruptedException {
    String status = item.path("status").asText();
    boolean isCollection = item.hasNonNull("invoice_id");
    // The listing may be stale, so the holder checks the age again.
    if (status.equals("parked") && isCollection && !parkedCollectionsIncluded) {
      skippedCount++;
    } else if (RETRYABLE_STATUSES.contains(status)) {
      writer.submitCommand(
          listingPath
              + "/"
              + ReplicaApi.encodeSegment(item.path("id").asText())
              + "/retry"
              + (isCollection && parkedCollectionsIncluded ? "?confirm_not_charged=true" : ""));
    }
  }
}
