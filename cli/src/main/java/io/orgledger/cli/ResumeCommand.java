package io.orgledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.ledger.value.Identifiers;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code orgledger resume}. */
@Command(
    name = "resume",
    description = "Start the jobs and webhooks of paused organizations, as after an import.",
    footer = {
      "",
      "Example:",
      "  orgledger resume --url http://127.0.0.1:8001 --all --except disputed-org"
    })
final class ResumeCommand implements Callable<Integer> {
  @Mixin ApiOptions options;

  @Parameters(paramLabel = "ORG", description = "The organizations to resume.")
  List<String> orgs = new ArrayList<>();

  @Option(names = "--all", description = "Resume every paused organization.")
  boolean allRequested;

  @Option(
      names = "--except",
      paramLabel = "ORG",
      description = "Leave this organization paused. May be repeated.")
  List<String> excludedOrgs = new ArrayList<>();

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    Flags.checkUsage(spec, allRequested == orgs.isEmpty(), "give either ORG... or --all");
    orgs.forEach(org -> Identifiers.checkIdentifier("ORG", org));
    ReplicaApi api = options.openApi();
    Set<String> excluded = Set.copyOf(excludedOrgs);
    try (BulkWriter writer = new BulkWriter(api, spec.commandLine().getErr())) {
      if (allRequested) {
        api.readPages(
            "/v1/orgs",
            "",
            page -> {
              for (JsonNode org : page.path("orgs")) {
                resumeIfPaused(writer, org, excluded);
              }
            });
      }
      for (String name : orgs) {
        // A write would create an organization whose name is misspelled.
        JsonNode org = api.getJson(ReplicaApi.formatOrgPath(name));
        if (!org.path("paused").asBoolean()) {
          spec.commandLine().getErr().println(TextOutput.escapeText(name) + " is not paused");
        }
        resumeIfPaused(writer, org, excluded);
      }
      BulkWriter.Outcome outcome = writer.awaitOutcome();
      JsonNode summary =
          ReplicaApi.MAPPER
              .createObjectNode()
              .put("resumed_orgs", outcome.successCount())
              .put("failed_orgs", outcome.failureCount());
      TextOutput.printDocument(spec.commandLine().getOut(), summary, options.jsonRequested);
      return outcome.failureCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private static void resumeIfPaused(BulkWriter writer, JsonNode org, Set<String> excluded)
      throws InterruptedException {
    String name = org.path("org").asText();
    // The listing has no paused member for an organization that it could not read.
    if (org.path("paused").asBoolean(true) && !excluded.contains(name)) {
      writer.submitCommand(ReplicaApi.formatOrgPath(name) + "/resume");
    }
  }
}
