package io.orgledger.cli;

import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.harness.FreePorts;
import io.orgledger.testkit.load.AttemptListener;
import io.orgledger.testkit.load.HttpSettings;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.LoadGenerator;
import io.orgledger.testkit.load.LoadSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The training run of the class data archive: loads what a replica needs to start, take over keys,
 * forward and write. The launcher adds the JVM option that dumps these classes at exit.
 */
@Command(
    name = "create-class-archive",
    description = "Create the class data archive that shortens start-up, after an installation.",
    footer = {"", "Example:", "  orgledger create-class-archive"})
final class ClassArchiveCommand implements Callable<Integer> {
  private static final String BUCKET = "training";
  private static final int KEY_COUNT = 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Option(names = "--data-dir", required = true, hidden = true)
  Path dataDirectory;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    // Not closed: the replicas drain into it while the JVM shuts down.
    Emulator emulator = Emulator.start(new EmulatorOptions(dataDirectory, BUCKET));
    List<URI> urls =
        List.of(
            startReplica("a", emulator.getEndpoint()), startReplica("b", emulator.getEndpoint()));
    var settings =
        new LoadSettings(new KeySpace(KEY_COUNT, 0, 1), "calls", 1, 1, TIMEOUT, keyIndex -> null);
    var transports = new HttpSettings(() -> urls, KEY_COUNT, null);
    try (var generator = new LoadGenerator(settings, transports, AttemptListener.NONE)) {
      // The generator retries until a replica serves.
      generator.writeEveryKey(KEY_COUNT).join();
      generator.writeEveryKey(KEY_COUNT).join();
      return generator.getAcknowledgedCount() > 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private URI startReplica(String name, URI endpoint) throws IOException {
    URI url = URI.create("http://127.0.0.1:" + FreePorts.findPort());
    List<String> arguments = new ArrayList<>(List.of("replica", "--name", name));
    arguments.addAll(List.of("--store", "s3://" + BUCKET, "--endpoint", endpoint.toString()));
    arguments.addAll(List.of("--listen", "127.0.0.1:0", "--http", url.getAuthority()));
    PrintWriter err = spec.commandLine().getErr();
    new Thread(() -> Main.execute(arguments, Map.of(), err, err)).start();
    return url;
  }
}
