package io.orgledger.cli;

import io.orgledger.ledger.value.Identifiers;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code orgledger explain}. */
@Command(
    name = "explain",
    description =
        "Print an organization's holder, preferred owner, queue, size, timings and handoffs.",
    footer = {"", "Example:", "  orgledger explain --url http://127.0.0.1:8001 acme"})
final class ExplainCommand implements Callable<Integer> {
  @Mixin ApiOptions options;

  @Parameters(paramLabel = "ORG", description = "The organization.")
  String org;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    String path = ReplicaApi.formatOrgPath(Identifiers.checkOrg("ORG", org)) + "/explain";
    TextOutput.printDocument(
        spec.commandLine().getOut(), options.openApi().getJson(path), options.jsonRequested);
    return ExitCode.OK;
  }
}
