package io.orgledger.cli;

import io.orgledger.api.Replica;
import io.orgledger.api.ReplicaBuilder;
import io.orgledger.api.TlsSettings;
import io.orgledger.server.ServerSettings;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of a replica's identity, ports and credentials, for use as a {@code @Mixin}. */
final class ReplicaOptions {
  /** The first engine's thread and one network thread carry the peer messages of all. */
  private static final int MAX_DEFAULT_ENGINE_COUNT = 8;

  private static final int CORES_PER_ENGINE = 2;

  /** A replica sees cores that it shares, on which further engines only add puts and wake-ups. */
  private static final double HEAP_BYTES_PER_ENGINE = 2L << 30;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Decides which keys it owns. A second process with the name stops the first.")
  String name;

  @Option(
      names = "--listen",
      defaultValue = "127.0.0.1:0",
      paramLabel = "HOST:PORT",
      description = "The address for peers and Java clients. Default: a free port on loopback.")
  String listenAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address that peers connect to. Default: --listen.")
  @Nullable String advertisedAddress;

  @Option(
      names = "--single-host",
      description = "All replicas run on this host, so a loopback address may be advertised.")
  boolean singleHost;

  @Option(
      names = "--http",
      defaultValue = "127.0.0.1:8080",
      paramLabel = "HOST:PORT",
      description = "The address of the HTTP API. Default: ${DEFAULT-VALUE}.")
  String httpAddress;

  @Option(
      names = "--http-threads",
      paramLabel = "N",
      description =
          "Event loops for HTTP. Default: a quarter of the cores up to 4, and at least one for each engine.")
  @Nullable Integer httpThreadCount;

  @Option(
      names = "--engines",
      paramLabel = "N",
      description =
          "Threads that serve keys, from 1 to 16, each with a log and a share of the heap. Default: one for every two cores and 2 GB of heap, up to 8.")
  int engineCount =
      computeEngineCount(
          Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory());

  @Option(
      names = "--http-idle-timeout",
      paramLabel = "SECONDS",
      description = "Closes idle connections. Keep it above the load balancer's. Default: 180.")
  long httpIdleTimeoutSeconds = ServerSettings.DEFAULT_IDLE_TIMEOUT.toSeconds();

  @Option(
      names = "--api-token",
      paramLabel = "TOKEN",
      description = "The bearer token of clients. Required unless --http is loopback.")
  @Nullable String apiToken;

  @Option(
      names = "--admin-token",
      paramLabel = "TOKEN",
      description =
          "The token for erasing or restoring an organization. Default: both are disabled.")
  @Nullable String adminToken;

  @Option(
      names = "--metrics-token",
      paramLabel = "TOKEN",
      description = "A bearer token that can only read /metrics.")
  @Nullable String metricsToken;

  @Option(
      names = "--tokens-file",
      paramLabel = "JSON",
      description = "Tokens with scopes and organization prefixes. Read again every second.")
  @Nullable Path tokensFile;

  @Option(
      names = "--tls-cert",
      paramLabel = "PEM",
      description =
          "A certificate chain. Turns on TLS for HTTP and Java clients; peers always use TLS.")
  @Nullable Path certificateChain;

  @Option(names = "--tls-key", paramLabel = "PEM", description = "The certificate's private key.")
  @Nullable Path privateKey;

  @Option(
      names = "--tls-ca",
      paramLabel = "PEM",
      description = "The authorities of the peers' certificates. Default: the JVM's trust store.")
  @Nullable Path trustedCertificates;

  @Option(
      names = "--tls-server-name",
      paramLabel = "NAME",
      description = "A name in every peer's certificate. Default: the peer's advertised host.")
  @Nullable String serverName;

  @Option(
      names = "--commit-interval-ms",
      paramLabel = "MS",
      description = "The usual time between commits; longer is cheaper and slower. Default: 50.")
  @Nullable Long commitIntervalMillis;

  @Option(
      names = "--commit-stream",
      hidden = true,
      description = "Has no effect: the commit stream is always on.")
  boolean commitStreamEnabled;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "The availability zone. Only replicas of one zone share a commit stream.")
  String zone = "";

  @Option(
      names = "--checkpoint-period",
      paramLabel = "SECONDS",
      description =
          "The mean time between the checkpoints of a key with few writes. Default: 21600.")
  @Nullable Long checkpointPeriodSeconds;

  @Option(
      names = "--standby-ms",
      paramLabel = "MS",
      description =
          "Time for which a new replica of a running fleet only forwards requests. Default: 4000.")
  @Nullable Long standbyMillis;

  @Option(
      names = "--weight",
      paramLabel = "N",
      description =
          "This replica's share of the keys relative to its peers, from 0.001 to 1000. Default: 1.")
  @Nullable Double weight;

  // Off by default, because the replica takes keys and refuses the application's commands. Turn it
  // on to go back from an embedding service (journal/decisions/library/embedded-operations.md).
  @Option(
      names = "--allow-missing-commands",
      description = "Join a cluster that has used an application's own commands, and retire those.")
  boolean missingCommandsAllowed;

  // No key then leaves a running replica. Off, because a slow replica delays its keys; turn it on
  // if placement must not change (journal/decisions/ownership/weights.md).
  @Option(
      names = "--fixed-weight",
      description =
          "Keep all keys even while this replica is much slower or busier than its peers.")
  boolean weightFixed;

  @Option(
      names = "--history-retention",
      paramLabel = "DURATION",
      converter = Flags.RetentionConverter.class,
      description =
          "How long change records are kept, such as 90d or 12h; 0 keeps none. Default: 35d.")
  @Nullable Duration historyRetention;

  @Option(
      names = "--stall-tolerance-ms",
      paramLabel = "MS",
      description =
          "The longest stall of a peer that never moves its keys, from 600 to 1000. A lower value shortens the failover after a pause, partition or power loss. Default: 1000.")
  @Nullable Long stallToleranceMillis;

  @Option(
      names = "--max-clock-skew",
      paramLabel = "SECONDS",
      description =
          "Above this difference between the host's clock and the store's, jobs and webhooks wait, and writes that depend on the time are unavailable. Default: 900.")
  @Nullable Long maxClockSkewSeconds;

  @Option(
      names = "--idle-timeout",
      paramLabel = "SECONDS",
      description =
          "Time without a request after which an organization has no holder. Its jobs still run. Default: 900.")
  @Nullable Long idleTimeoutSeconds;

  @Option(
      names = "--feature-level-rise-delay",
      paramLabel = "SECONDS",
      description =
          "Time after the last replica of the previous release until the feature level rises, which ends rollbacks. Default: 86400.")
  @Nullable Long featureLevelRiseDelaySeconds;

  // Off, because the next level's fixes wait; turn it on while a release is on trial
  // (journal/decisions/operations/feature-level.md).
  @Option(
      names = "--hold-feature-level",
      description =
          "Keep the cluster's feature level while this replica runs, to allow a rollback.")
  boolean featureLevelHeld;

  @Option(
      names = "--max-view-delay-ms",
      paramLabel = "MS",
      description = "For fault tests: delay membership news by a random time up to this.")
  long maxViewDelayMillis;

  /**
   * The heap bounds the count too, since a replica without a CPU limit sees all cores of its host.
   */
  static int computeEngineCount(int coreCount, long heapBytes) {
    long count =
        Math.min(coreCount / CORES_PER_ENGINE, Math.round(heapBytes / HEAP_BYTES_PER_ENGINE));
    return (int) Math.max(1, Math.min(MAX_DEFAULT_ENGINE_COUNT, count));
  }

  ReplicaBuilder newReplicaBuilder() {
    ReplicaBuilder builder =
        Replica.newBuilder()
            .setName(name)
            .setListenAddress(listenAddress)
            .setSingleHost(singleHost)
            .setZone(zone)
            .setEngineCount(engineCount)
            .setWeightFixed(weightFixed)
            .setMissingCommandsAllowed(missingCommandsAllowed)
            .setFeatureLevelHeld(featureLevelHeld)
            .setMaxViewDelay(Duration.ofMillis(maxViewDelayMillis));
    if (featureLevelRiseDelaySeconds != null) {
      builder.setFeatureLevelRiseDelay(Duration.ofSeconds(featureLevelRiseDelaySeconds));
    }
    if (standbyMillis != null) {
      builder.setStandbyDuration(Duration.ofMillis(standbyMillis));
    }
    if (weight != null) {
      builder.setWeight(weight);
    }
    if (historyRetention != null) {
      builder.setHistoryRetention(historyRetention);
    }
    if (stallToleranceMillis != null) {
      builder.setStallTolerance(Duration.ofMillis(stallToleranceMillis));
    }
    if (idleTimeoutSeconds != null) {
      builder.setIdleTimeout(Duration.ofSeconds(idleTimeoutSeconds));
    }
    if (maxClockSkewSeconds != null) {
      builder.setMaxClockSkew(Duration.ofSeconds(maxClockSkewSeconds));
    }
    if (commitIntervalMillis != null) {
      builder.setCommitInterval(Duration.ofMillis(commitIntervalMillis));
    }
    if (checkpointPeriodSeconds != null) {
      builder.setCheckpointPeriod(Duration.ofSeconds(checkpointPeriodSeconds));
    }
    if (advertisedAddress != null) {
      builder.setAdvertisedAddress(advertisedAddress);
    }
    if (apiToken != null) {
      builder.setApiToken(apiToken);
    }
    if (adminToken != null) {
      builder.setAdminToken(adminToken);
    }
    if (certificateChain != null && privateKey != null) {
      builder.setTls(
          new TlsSettings(certificateChain, privateKey, trustedCertificates, serverName));
    } else if (certificateChain != null
        || privateKey != null
        || trustedCertificates != null
        || serverName != null) {
      throw new IllegalArgumentException("TLS needs both --tls-cert and --tls-key");
    }
    return builder;
  }

  ServerSettings getServerSettings() {
    return new ServerSettings(
        Flags.parseListenAddress("--http", httpAddress),
        apiToken,
        adminToken,
        certificateChain,
        privateKey,
        httpThreadCount != null
            ? httpThreadCount
            : Math.max(engineCount, Math.min(4, Runtime.getRuntime().availableProcessors() / 4)),
        Duration.ofSeconds(httpIdleTimeoutSeconds),
        metricsToken,
        tokensFile);
  }
}
