package io.orgledger.cli;

import io.orgledger.api.RequestId;
import io.orgledger.api.StoreLocation;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.harness.FreePorts;
import io.orgledger.ledger.job.Jobs;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.Job;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.UnitPrice;
import io.orgledger.testkit.bench.KeyHistory;
import io.orgledger.testkit.bench.KeySizes;
import io.orgledger.testkit.bench.Preloader;
import io.orgledger.testkit.load.AttemptListener;
import io.orgledger.testkit.load.ClientTransport;
import io.orgledger.testkit.load.HttpSettings;
import io.orgledger.testkit.load.KeySpace;
import io.orgledger.testkit.load.LoadGenerator;
import io.orgledger.testkit.load.LoadSettings;
import io.orgledger.testkit.load.Transport;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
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
 * forward, write and bill. The launcher adds the JVM option that dumps these classes at exit.
 */
@Command(
    name = "create-class-archive",
    description = "Create the class data archive that shortens start-up, after an installation.",
    footer = {"", "Example:", "  orgledger create-class-archive"})
final class ClassArchiveCommand implements Callable<Integer> {
  private static final String BUCKET = "training";
  private static final int KEY_COUNT = 20;
  private static final KeySpace KEYS = new KeySpace(KEY_COUNT, 0, 1);

  /** Enough for an id page, whose filter a takeover reads. */
  private static final int REQUEST_ID_COUNT = 1_000;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Option(names = "--data-dir", required = true, hidden = true)
  Path dataDirectory;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // Not closed: the replicas drain into it while the JVM shuts down.
    Emulator emulator = Emulator.start(new EmulatorOptions(dataDirectory, BUCKET));
    URI endpoint = emulator.getEndpoint();
    Preloader.preloadKeys(
        StoreLocation.newBuilder()
            .addUrl("s3://" + BUCKET)
            .addEndpoint(endpoint.toString())
            .build(),
        KEYS,
        new KeySizes(KeySizes.Distribution.MIXED, 0.5),
        new KeyHistory(REQUEST_ID_COUNT, /* meterCount= */ 1, /* unbilledDays= */ 2),
        progress -> {});
    writeEveryKey(createHttpTransports(startReplica("a", endpoint, "127.0.0.1:0")));
    String peerAddress = "127.0.0.1:" + FreePorts.findPort();
    // The second replica takes over half of the keys during these writes.
    writeEveryKey(createHttpTransports(startReplica("b", endpoint, peerAddress)));
    long savedCount = writeEveryKey(ClientTransport.createFactory(List.of(peerAddress), null));
    runInvoiceJob(peerAddress);
    return savedCount > 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  /** Otherwise every replica would parse these classes on its protocol thread at month end. */
  private static void runInvoiceJob(String peerAddress) {
    InvoiceRequest.Builder invoice =
        InvoiceRequest.newBuilder()
            .setCurrency("USD")
            .setUsageBeforeMillis(0)
            .addUnitPrices(
                UnitPrice.newBuilder().setMeter(KeyHistory.METER_PREFIX + 0).setPrice("1"));
    Instant now = Instant.now();
    JobDefinition job =
        JobDefinition.newBuilder()
            .setId("job")
            .setRunAtMillis(now.toEpochMilli())
            .setInvoice(invoice)
            .build();
    String key = KeySpace.getKey(0);
    try (OrgledgerClient client = OrgledgerClient.newBuilder().addSeed(peerAddress).build()) {
      Job stored = client.submit(key, RequestId.random(), Jobs.PUT, job).join().value();
      while (stored != null
          && stored.getRunCount() == 0
          && Instant.now().isBefore(now.plus(TIMEOUT))) {
        stored = client.query(key, Jobs.GET, job.getId()).join().value();
      }
    }
  }

  private static Transport.Factory createHttpTransports(URI url) {
    return new HttpSettings(() -> List.of(url), KEY_COUNT, null);
  }

  /** Retries until a replica serves, and returns the number of acknowledged writes. */
  private static long writeEveryKey(Transport.Factory transports) {
    var settings = new LoadSettings(KEYS, "calls", 1, 1, TIMEOUT, keyIndex -> null);
    try (var generator = new LoadGenerator(settings, transports, AttemptListener.NONE)) {
      generator.writeEveryKey(KEY_COUNT).join();
      generator.writeEveryKey(KEY_COUNT).join();
      return generator.getAcknowledgedCount();
    }
  }

  private URI startReplica(String name, URI endpoint, String peerAddress) throws IOException {
    URI url = URI.create("http://127.0.0.1:" + FreePorts.findPort());
    List<String> arguments = new ArrayList<>(List.of("replica", "--name", name));
    arguments.addAll(List.of("--store", "s3://" + BUCKET, "--endpoint", endpoint.toString()));
    arguments.addAll(List.of("--listen", peerAddress, "--http", url.getAuthority()));
    arguments.addAll(List.of("--standby-ms", "0", "--engines", "2"));
    PrintWriter err = spec.commandLine().getErr();
    new Thread(() -> Main.execute(arguments, Map.of(), err, err)).start();
    return url;
  }
}
