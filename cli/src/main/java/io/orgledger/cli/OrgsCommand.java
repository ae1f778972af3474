package io.orgledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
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

  @Option(names = "--paused", description = "Leave out the organizations that are not paused.")
  boolean pausedOnly;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    var printer =
        new ListingPrinter(
            spec.commandLine().getOut(),
            options.jsonRequested,
            "orgs",
            List.of("org", "round", "version", "paused"));
    ReplicaApi api = options.openApi();
    api.readPages(
        "/v1/orgs",
        "",
        page -> {
          for (JsonNode org : page.path("orgs")) {
            if (!pausedOnly || org.path("paused").asBoolean(true)) {
              printer.printItem(org);
            }
          }
        });
    printer.endListing();
    return api.reportLostHeads(spec.commandLine().getErr(), Set.of()) == 0
        ? ExitCode.OK
        : ExitCode.SOFTWARE;
  }
}
