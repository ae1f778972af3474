package io.orgledger.cli;

import static java.util.Objects.requireNonNull;

import io.orgledger.api.HistoryReader;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.PastPoint;
import io.orgledger.api.RejectedException;
import io.orgledger.api.StoreLocation;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.json.RestorationJson;
import io.orgledger.ledger.history.Restoration;
import io.orgledger.ledger.value.Identifiers;
import io.orgledger.ledger.value.InvalidInputException;
import io.orgledger.ledger.value.Timestamps;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code orgledger restore}. */
@Command(
    name = "restore",
    description = {
      "Return organizations to their state at a past time, as a new version, on a running fleet.",
      "Later events are undone and can be sent again. Invoices that were collected since are kept.",
      "A job whose creation, edit or cancellation is undone needs confirmation; see its last_error.",
      "Exits with 1 if an organization was not restored."
    },
    footer = {
      "",
      "Example:",
      "  orgledger restore --store s3://billing --at 2027-01-07T10:00:00Z --dry-run acme globex"
    })
final class RestoreCommand implements Callable<Integer> {
  /** Bounds the plans in memory, and those that wait while they become stale. */
  private static final int BATCH_SIZE = 8;

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

  @Mixin StoreOptions store;
  @Mixin PeerOptions peers;

  @Parameters(paramLabel = "ORG", arity = "1..*", description = "The organizations to restore.")
  List<String> orgs = new ArrayList<>();

  @Option(names = "--at", paramLabel = "TIME", description = "An RFC 3339 time.")
  @Nullable String time;

  @Option(
      names = "--at-version",
      paramLabel = "N",
      description = "In place of --at, for one organization: its version.")
  @Nullable Long version;

  @Option(names = "--dry-run", description = "Show the difference, and write nothing.")
  boolean isDryRun;

  @Option(
      names = "--admin-token",
      paramLabel = "TOKEN",
      description = "The replicas' admin token. A dry run needs neither it nor a replica.")
  @Nullable String adminToken;

  @Option(
      names = "--tls-ca",
      paramLabel = "PEM",
      description = "The authorities of the replicas' certificates.")
  @Nullable Path trustedCertificates;

  @Option(names = "--json", description = "Print one line of JSON for each organization.")
  boolean jsonRequested;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    PastPoint point = parsePoint();
    orgs.forEach(org -> Identifiers.checkOrg("ORG", org));
    Flags.checkUsage(
        spec,
        isDryRun || adminToken != null,
        "--admin-token is required without --dry-run, and the replicas must have that token");
    StoreLocation location = store.getLocation();
    try (HistoryReader history = HistoryReader.open(location)) {
      if (isDryRun) {
        return reportAll(org -> Restoration.previewRestore(history, org, point));
      }
      try (OrgledgerClient client = peers.openClient(location, adminToken, trustedCertificates)) {
        return reportAll(
            org ->
                Restoration.restoreOrganization(
                    history, write -> client.submit(write, WRITE_TIMEOUT), org, point));
      }
    }
  }

  private PastPoint parsePoint() {
    Flags.checkUsage(spec, (time == null) != (version == null), "give either --at or --at-version");
    if (time == null) {
      Flags.checkUsage(spec, orgs.size() == 1, "--at-version takes one organization");
      return Flags.parseValue(spec, () -> PastPoint.ofVersion(requireNonNull(version)));
    }
    Instant instant;
    try {
      instant = Timestamps.parseTimestamp("--at", time);
    } catch (InvalidInputException e) {
      throw new ParameterException(spec.commandLine(), String.valueOf(e.getMessage()), e);
    }
    Flags.checkUsage(
        spec, !instant.isAfter(Instant.now()), "--at must be in the past, got " + instant);
    return PastPoint.ofTime(instant);
  }

  private int reportAll(Function<String, CompletableFuture<Restoration>> restore)
      throws IOException {
    List<String> names = List.copyOf(new LinkedHashSet<>(orgs));
    boolean hasFailure = false;
    for (int start = 0; start < names.size(); start += BATCH_SIZE) {
      List<String> batch = names.subList(start, Math.min(names.size(), start + BATCH_SIZE));
      List<CompletableFuture<Restoration>> results = batch.stream().map(restore).toList();
      for (int index = 0; index < batch.size(); index++) {
        hasFailure |= !reportResult(batch.get(index), results.get(index));
      }
    }
    return hasFailure ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  /** Returns whether {@code result} is a success. */
  private boolean reportResult(String org, CompletableFuture<Restoration> result)
      throws IOException {
    String problem;
    try {
      Restoration restoration = result.join();
      if (restoration.position().version() > 0) {
        PrintWriter out = spec.commandLine().getOut();
        String json = RestorationJson.formatRestoration(org, restoration, isDryRun);
        TextOutput.printDocument(out, ReplicaApi.MAPPER.readTree(json), jsonRequested);
        if (!jsonRequested) {
          out.println();
        }
        return true;
      }
      problem = "not_found: there is no such organization";
    } catch (CompletionException e) {
      if (e.getCause() instanceof RejectedException rejection) {
        problem = rejection.getCode() + ": " + rejection.getMessage();
      } else if (e.getCause() instanceof OrgledgerException failure) {
        problem = String.valueOf(failure.getMessage());
      } else {
        throw e;
      }
    }
    spec.commandLine().getErr().println(TextOutput.escapeText(org + ": " + problem));
    return false;
  }
}
