package io.orgledger.cli.tools;

import io.orgledger.cli.Flags;
import io.orgledger.testkit.chaos.PaymentProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the mock payment provider of a chaos run on a given cluster, until it is signalled. */
@Command(
    name = "provider",
    description = "Serve a mock payment provider that records every webhook.",
    footer = {"", "Example:", "  orgledger chaos provider --listen 127.0.0.1:7000 --data-dir run"})
final class ChaosProviderCommand implements Callable<Integer> {
  @Option(names = "--listen", required = true, paramLabel = "HOST:PORT", description = "Address.")
  String listenAddress;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Receives provider.history.")
  Path directory;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    InetSocketAddress address =
        Flags.parseValue(spec, () -> Flags.parseListenAddress("--listen", listenAddress));
    try (var provider = new PaymentProvider(address, Files.createDirectories(directory))) {
      spec.commandLine().getOut().println("Serving on port " + provider.getPort());
      Thread.currentThread().join();
    }
    return 0;
  }
}
