package io.orgledger.cli.tools;

import io.orgledger.cli.Flags;
import io.orgledger.emulator.Emulator;
import io.orgledger.emulator.EmulatorOptions;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import io.orgledger.emulator.admin.ServiceLimits;
import io.orgledger.emulator.admin.Zone;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the S3 emulator until a signal ends the process. It needs no shutdown to keep its data. */
@Command(
    name = "store",
    description = "Run the S3 emulator.",
    sortOptions = false,
    footer = {
      "",
      "Example:",
      "  orgledger store --listen 127.0.0.1:9000 --data-dir /tmp/store --bucket ledger"
    })
public final class StoreCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      defaultValue = "127.0.0.1:9000",
      paramLabel = "HOST:PORT",
      description = "The address to listen on; port 0 picks a free one. Default: ${DEFAULT-VALUE}.")
  String listenAddress;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory that holds the objects.")
  Path dataDirectory;

  @Option(
      names = "--bucket",
      required = true,
      paramLabel = "NAME",
      description = "The bucket. BASE--ZONE--x-s3 is a directory bucket of S3 Express One Zone.")
  String bucket;

  @Option(
      names = "--latency",
      defaultValue = "none",
      paramLabel = "MODEL",
      description = "none, s3-standard or s3-express. Default: ${DEFAULT-VALUE}.")
  String latencyModelName;

  @Option(
      names = "--put-latency",
      paramLabel = "P50,P99",
      description = "A lognormal PUT and DELETE latency in ms, in place of the model's.")
  @Nullable String putLatency;

  @Option(
      names = "--get-latency",
      paramLabel = "P50,P99",
      description = "A lognormal GET, HEAD and LIST latency in ms, in place of the model's.")
  @Nullable String getLatency;

  @Option(
      names = "--zone",
      paramLabel = "I/N",
      description =
          "Add 1 ms to the latency, unless the access key id ends in a number that is I modulo N.")
  @Nullable String zone;

  @Option(
      names = "--s3-limits",
      description =
          "Throttle above 3,500 writes and 5,500 reads a second, start 0.2%% of the puts 1 s late, and close connections after 5 s without a request.")
  boolean s3LimitsEnabled;

  @Option(
      names = "--tls-cert",
      paramLabel = "PEM",
      description = "A certificate with which the port also accepts TLS.")
  @Nullable Path tlsCertificate;

  @Option(names = "--tls-key", paramLabel = "PEM", description = "The certificate's private key.")
  @Nullable Path tlsKey;

  @Option(
      names = "--secret-key",
      paramLabel = "KEY",
      description =
          "Verify SigV4 signatures with this key, under any access key id. Required on an address"
              + " that is not loopback, where it defaults to AWS_SECRET_ACCESS_KEY.")
  @Nullable String secretKey;

  @Option(
      names = "--audit",
      description = "Record accepted puts and deletes in the data directory.")
  boolean auditEnabled;

  @Option(
      names = "--audit-bodies",
      paramLabel = "REGEX",
      description = "Like --audit, and also record the bodies of names that contain a match.")
  @Nullable Pattern auditBodyPattern;

  @Option(
      names = "--stats-prefix",
      defaultValue = "",
      paramLabel = "PREFIX",
      description = "Count requests by the first directory below this prefix.")
  String statsPrefix;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "HTTP threads. Default: half of the processors, at most 8.")
  @Nullable Integer threadCount;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    EmulatorOptions options = Flags.parseValue(spec, this::buildOptions);
    try (Emulator emulator = Emulator.start(options)) {
      spec.commandLine()
          .getOut()
          .println("Serving s3://" + bucket + " at " + emulator.getEndpoint());
      Thread.currentThread().join();
    }
    return ExitCode.OK;
  }

  private EmulatorOptions buildOptions() {
    InetSocketAddress address = Flags.parseListenAddress("--listen", listenAddress);
    EmulatorOptions options =
        new EmulatorOptions(dataDirectory, bucket)
            .setAddress(address.getHostString(), address.getPort())
            .setLatencyModel(buildLatencyModel())
            .setLimits(s3LimitsEnabled ? ServiceLimits.S3 : ServiceLimits.NONE)
            .setStatsPrefix(statsPrefix);
    if (tlsCertificate != null && tlsKey != null) {
      options.enableTls(tlsCertificate, tlsKey);
    } else if (tlsCertificate != null || tlsKey != null) {
      throw new IllegalArgumentException("--tls-cert and --tls-key require each other");
    }
    if (secretKey != null) {
      options.setSecretKey(secretKey);
    } else if (!options.isLoopback()) {
      String awsSecretKey = System.getenv("AWS_SECRET_ACCESS_KEY");
      if (awsSecretKey == null) {
        throw new IllegalArgumentException(
            "--listen "
                + listenAddress
                + " is not loopback, so it requires --secret-key or AWS_SECRET_ACCESS_KEY");
      }
      options.setSecretKey(awsSecretKey);
    }
    if (auditEnabled || auditBodyPattern != null) {
      options.enableAudit(auditBodyPattern);
    }
    if (zone != null) {
      options.setZone(Zone.parse(zone));
    }
    if (threadCount != null) {
      options.setThreadCount(threadCount);
    }
    return options;
  }

  private LatencyModel buildLatencyModel() {
    LatencyModel model = LatencyModel.forName(latencyModelName);
    if (putLatency != null) {
      model = model.withPut(Lognormal.parse(putLatency));
    }
    return getLatency == null ? model : model.withGet(Lognormal.parse(getLatency));
  }
}
