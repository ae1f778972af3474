package io.orgledger.emulator;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.orgledger.emulator.admin.LatencyModel;
import io.orgledger.emulator.admin.ServiceLimits;
import io.orgledger.emulator.admin.Zone;
import io.orgledger.emulator.server.ServerOptions;
import io.orgledger.emulator.storage.StorageOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The settings of an {@link Emulator}. {@link Emulator#start} copies them. */
public final class EmulatorOptions {
  private static final Pattern BUCKET_NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

  private final Path dataDirectory;
  private final String bucket;
  private InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private @Nullable String secretKey;
  private LatencyModel latencyModel = LatencyModel.NONE;
  private ServiceLimits limits = ServiceLimits.NONE;
  private @Nullable SslContext tls;
  private @Nullable Zone zone;
  private Duration sessionLifetime = Duration.ofMinutes(5);
  private boolean auditEnabled;
  private @Nullable Pattern auditBodyPattern;
  private String statsPrefix = "";
  private int segmentBytes = 64 << 20;
  private int threadCount = Math.min(8, (Runtime.getRuntime().availableProcessors() + 1) / 2);

  /** A {@code bucket} of the form {@code BASE--ZONE--x-s3} is a directory bucket. */
  public EmulatorOptions(Path dataDirectory, String bucket) {
    if (!BUCKET_NAME.matcher(bucket).matches()) {
      throw new IllegalArgumentException(
          "bucket must be 3 to 63 lowercase letters, digits, dots or hyphens, got " + bucket);
    }
    this.dataDirectory = dataDirectory;
    this.bucket = bucket;
  }

  /** Default: a free port on 127.0.0.1. Any address but loopback requires a secret key. */
  public EmulatorOptions setAddress(String host, int port) {
    InetSocketAddress resolved = new InetSocketAddress(host, port);
    if (resolved.isUnresolved()) {
      throw new IllegalArgumentException("cannot resolve the listen host " + host);
    }
    address = resolved;
    return this;
  }

  /** Requires every request to be signed with this key, under any access key id. */
  public EmulatorOptions setSecretKey(String secretKey) {
    if (secretKey.isEmpty()) {
      throw new IllegalArgumentException("secretKey must not be empty");
    }
    this.secretKey = secretKey;
    return this;
  }

  /** Default: {@link LatencyModel#NONE}. */
  public EmulatorOptions setLatencyModel(LatencyModel latencyModel) {
    this.latencyModel = latencyModel;
    return this;
  }

  /** Default: {@link ServiceLimits#NONE}. */
  public EmulatorOptions setLimits(ServiceLimits limits) {
    this.limits = limits;
    return this;
  }

  /** Adds the latency between zones to the requests of clients outside {@code zone}. */
  public EmulatorOptions setZone(Zone zone) {
    this.zone = zone;
    return this;
  }

  /** Sets the time after which a session of a directory bucket expires. Default: 5 minutes. */
  public EmulatorOptions setSessionLifetime(Duration sessionLifetime) {
    this.sessionLifetime = sessionLifetime;
    return this;
  }

  /** Accepts TLS beside plain HTTP on the same port. Both files are PEM, the key in PKCS #8. */
  public EmulatorOptions enableTls(Path certificate, Path privateKey) {
    try {
      tls = SslContextBuilder.forServer(certificate.toFile(), privateKey.toFile()).build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("cannot use the certificate " + certificate + ": " + e, e);
    }
    return this;
  }

  /**
   * Records accepted puts and deletes, for {@link io.orgledger.emulator.storage.AuditReader}.
   *
   * @param bodyPattern found in the names whose bodies are recorded too; null for none
   */
  public EmulatorOptions enableAudit(@Nullable Pattern bodyPattern) {
    auditEnabled = true;
    auditBodyPattern = bodyPattern;
    return this;
  }

  /** Counts requests by the first directory below this one. Default: the root of the bucket. */
  public EmulatorOptions setStatsPrefix(String statsPrefix) {
    this.statsPrefix = statsPrefix;
    return this;
  }

  /** Sets the size of a segment file, which is the unit of compaction. Default: 64 MiB. */
  public EmulatorOptions setSegmentBytes(int segmentBytes) {
    if (segmentBytes < 4096 || segmentBytes > 1 << 30) {
      throw new IllegalArgumentException(
          "segmentBytes must be 4 KiB to 1 GiB, got " + segmentBytes);
    }
    this.segmentBytes = segmentBytes;
    return this;
  }

  /** Sets the number of HTTP threads. Default: half of the processors, at most 8. */
  public EmulatorOptions setThreadCount(int threadCount) {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount must be positive, got " + threadCount);
    }
    this.threadCount = threadCount;
    return this;
  }

  public boolean isLoopback() {
    return address.getAddress().isLoopbackAddress();
  }

  ServerOptions toServerOptions() {
    if (secretKey == null && !isLoopback()) {
      throw new IllegalArgumentException(
          "a secret key is required to listen on "
              + address.getHostString()
              + ", which is not loopback");
    }
    return new ServerOptions(
        address,
        bucket,
        secretKey,
        tls,
        latencyModel,
        limits,
        zone,
        sessionLifetime,
        statsPrefix,
        threadCount);
  }

  StorageOptions toStorageOptions() {
    return new StorageOptions(dataDirectory, segmentBytes, auditEnabled, auditBodyPattern);
  }
}
