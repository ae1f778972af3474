package io.orgledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.Pauses;
import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreReader;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.internal.bucket.MemberAddresses;
import io.orgledger.ledger.value.Identifiers;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** {@code orgledger resume}. */
@Command(
    name = "resume",
    description = {
      "Start the jobs, timers and outboxes of paused organizations, as after an import.",
      "With --store and no --url it calls the replicas' peer port, so it needs no HTTP API."
    },
    footer = {
      "",
      "Example:",
      "  orgledger resume --url http://127.0.0.1:8001 --all --except disputed-org",
      "  orgledger resume --store s3://billing --endpoint http://127.0.0.1:9000 --all"
    })
final class ResumeCommand implements Callable<Integer> {
  @Mixin ApiOptions options;
  @Mixin StoreOptions store;
  @Mixin PeerOptions peers;

  @Parameters(paramLabel = "ORG", description = "The organizations to resume.")
  List<String> orgs = new ArrayList<>();

  @Option(names = "--all", description = "Resume every paused organization.")
  boolean allRequested;

  @Option(
      names = "--except",
      paramLabel = "ORG",
      description = "Leave this organization paused. It must exist. May be repeated.")
  List<String> excludedOrgs = new ArrayList<>();

  @Option(
      names = "--only-messages",
      description = "After the restore of an export, start only transfers and messages.")
  boolean onlyMessages;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    Flags.checkUsage(spec, allRequested == orgs.isEmpty(), "give either ORG... or --all");
    orgs.forEach(org -> Identifiers.checkOrg("ORG", org));
    excludedOrgs.forEach(org -> Identifiers.checkOrg("--except", org));
    Set<String> excluded = Set.copyOf(excludedOrgs);
    BulkWriter.Outcome outcome =
        isStoreSelected() ? resumeThroughPeers(excluded) : resumeThroughHttp(excluded);
    JsonNode summary =
        ReplicaApi.MAPPER
            .createObjectNode()
            .put("resumed_orgs", outcome.successCount())
            .put("failed_orgs", outcome.failureCount());
    TextOutput.printDocument(spec.commandLine().getOut(), summary, options.jsonRequested);
    return outcome.failureCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  /** An argument takes precedence over an environment variable, and a URL over a store. */
  private boolean isStoreSelected() {
    ParseResult arguments = spec.commandLine().getParseResult();
    boolean hasDefaultUrl = options.url.equals(URI.create(ApiOptions.DEFAULT_URL));
    return !arguments.hasMatchedOption("--url")
        && (arguments.hasMatchedOption("--store") || (store.isGiven() && hasDefaultUrl));
  }

  private BulkWriter.Outcome resumeThroughPeers(Set<String> excluded) throws IOException {
    StoreLocation location = store.getLocation();
    try (OrgledgerClient client =
            peers.openClient(location, options.apiToken, options.trustedCertificates);
        StoreReader reader = StoreReader.open(location)) {
      var resumer =
          new PeerResumer(
              client,
              onlyMessages ? Pauses.RESUME_MESSAGES : Pauses.RESUME,
              reader,
              excluded,
              spec.commandLine().getErr());
      for (String org : excludedOrgs) {
        checkExcludedOrg(org, resumer.readPauseState(org));
      }
      return allRequested ? resumer.resumeAll() : resumer.resumeKeys(orgs);
    }
  }

  private BulkWriter.Outcome resumeThroughHttp(Set<String> excluded)
      throws IOException, InterruptedException, GeneralSecurityException {
    ReplicaApi api = options.openApi();
    checkCluster(api);
    for (String org : excludedOrgs) {
      checkExcludedOrg(org, readPauseState(api, org));
    }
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
        String path = ReplicaApi.formatOrgPath(name);
        JsonNode org;
        try {
          org = api.getJson(path);
        } catch (IOException e) {
          writer.reportFailure("GET " + path, e);
          continue;
        }
        if (!org.path("paused").asBoolean()) {
          spec.commandLine().getErr().println(TextOutput.escapeText(name) + " is not paused");
        }
        resumeIfPaused(writer, org, excluded);
      }
      BulkWriter.Outcome outcome = writer.awaitOutcome();
      int lostCount =
          allRequested
              ? api.reportLostHeads(KeyPartition.ALL, spec.commandLine().getErr(), excluded)
              : 0;
      return new BulkWriter.Outcome(outcome.successCount(), outcome.failureCount() + lostCount);
    }
  }

  private void checkCluster(ReplicaApi api) throws IOException, InterruptedException {
    String expectedId =
        spec.commandLine().getParseResult().hasMatchedOption("--store")
            ? MemberAddresses.listAddresses(store.getLocation()).clusterId()
            : store.clusterId;
    if (expectedId != null) {
      String actualId = api.getJson("/v1/status").path("cluster_id").asText();
      if (!actualId.equalsIgnoreCase(expectedId.strip())) {
        throw new IOException(
            options.url + " belongs to cluster " + actualId + ", expected " + expectedId);
      }
    }
  }

  /** A misspelled exception would resume the organization that must stay paused. */
  private void checkExcludedOrg(String org, PauseState state) throws IOException {
    if (state == PauseState.RUNNING) {
      spec.commandLine()
          .getErr()
          .println(
              "warning: --except "
                  + TextOutput.escapeText(org)
                  + " is not paused, so its jobs and webhooks run");
    } else if (state == PauseState.ABSENT) {
      throw new IOException(
          "--except "
              + TextOutput.escapeText(org)
              + " names no organization, so nothing was resumed; repeat the flag for each one");
    }
  }

  private PauseState readPauseState(ReplicaApi api, String org)
      throws IOException, InterruptedException {
    try {
      JsonNode answer = api.getJson(ReplicaApi.formatOrgPath(org));
      return PauseState.of(answer.path("version").asLong(), answer.path("paused").asBoolean());
    } catch (ReplicaApi.ProblemException e) {
      if (!e.code.equals(ErrorCodes.UNAVAILABLE)) {
        throw e;
      }
      // Overload has the same code as damage, but only a name with a head is listed.
      AtomicBoolean isListed = new AtomicBoolean();
      api.readPages(
          "/v1/orgs",
          "",
          page -> isListed.compareAndSet(false, page.findValuesAsText("org").contains(org)));
      return isListed.get()
              || api.listLostHeads(KeyPartition.ALL, spec.commandLine().getErr()).contains(org)
          ? PauseState.UNREADABLE
          : PauseState.ABSENT;
    }
  }

  private void resumeIfPaused(BulkWriter writer, JsonNode org, Set<String> excluded)
      throws InterruptedException {
    String name = org.path("org").asText();
    // The listing has no paused member for an organization that it could not read.
    if (org.path("paused").asBoolean(true) && !excluded.contains(name)) {
      writer.submitCommand(
          ReplicaApi.formatOrgPath(name) + (onlyMessages ? "/resume?only=messages" : "/resume"));
    }
  }
}
