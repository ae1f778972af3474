package io.orgledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.KeyPartition;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code orgledger orgs}. */
@Command(
    name = "orgs",
    description = "List all organizations. One that could not be read has only its name.",
    footer = {"", "Example:", "  orgledger orgs --url http://127.0.0.1:8001 --paused"})
final class OrgsCommand implements Callable<Integer> {
  @Mixin ApiOptions options;
  @Mixin PartitionOption partitionOption;

  @Option(names = "--paused", description = "Leave out the organizations that are not paused.")
  boolean pausedOnly;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    KeyPartition partition = partitionOption.getPartition();
    PrintWriter err = spec.commandLine().getErr();
    var printer =
        new ListingPrinter(
            spec.commandLine().getOut(),
            options.jsonRequested,
            "orgs",
            List.of("org", "round", "version", "paused"));
    ReplicaApi api = options.openApi();
    api.scanFleet(
        "/v1/orgs",
        partition,
        "",
        err,
        page -> {
          for (JsonNode org : page.path("orgs")) {
            if (!pausedOnly || org.path("paused").asBoolean(true)) {
              printer.printItem(org);
            }
          }
        });
    printer.endListing();
    return api.reportLostHeads(partition, err, Set.of()) == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
