package io.orgledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code orgledger status}. */
@Command(
    name = "status",
    description =
        "Print a replica's members, load and recent handoffs. Exits with 1 if it is not ready.",
    footer = {"", "Example:", "  orgledger status --url http://127.0.0.1:8001"})
final class StatusCommand implements Callable<Integer> {
  @Mixin ApiOptions options;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    JsonNode status = options.openApi().getJson("/v1/status");
    TextOutput.printDocument(spec.commandLine().getOut(), status, options.jsonRequested);
    return status.path("ready").asBoolean() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
