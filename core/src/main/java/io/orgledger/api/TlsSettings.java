package io.orgledger.api;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * TLS for the port that peers and Java clients connect to. All files are PEM.
 *
 * @param certificateChain what a replica presents; null for a client
 * @param privateKey the unencrypted key of the first certificate; null for a client
 * @param trustedCertificates authorities that sign the replicas' certificates; null for the JVM's
 *     trust store
 * @param serverName the DNS name that every replica's certificate has; null to require the host of
 *     each replica's advertised address
 */
public record TlsSettings(
    @Nullable Path certificateChain,
    @Nullable Path privateKey,
    @Nullable Path trustedCertificates,
    @Nullable String serverName) {
  /** Validates that the files are readable, and that a certificate has its key. */
  public TlsSettings {
    if ((certificateChain == null) != (privateKey == null)) {
      throw new IllegalArgumentException("certificateChain and privateKey must be set together");
    }
    Arguments.checkReadable("certificateChain", certificateChain);
    Arguments.checkReadable("privateKey", privateKey);
    Arguments.checkReadable("trustedCertificates", trustedCertificates);
  }

  /** Returns settings for a replica, which trust the JVM's authorities. */
  public static TlsSettings forReplica(Path certificateChain, Path privateKey) {
    return new TlsSettings(certificateChain, privateKey, null, null);
  }

  /** Returns settings for a client, which trust the JVM's authorities. */
  public static TlsSettings forClient() {
    return new TlsSettings(null, null, null, null);
  }

  /** Returns a copy that trusts the authorities in the PEM file {@code path}. */
  public TlsSettings withTrustedCertificates(Path path) {
    return new TlsSettings(certificateChain, privateKey, path, serverName);
  }

  /** Returns a copy that requires {@code name} in every replica's certificate. */
  public TlsSettings withServerName(String name) {
    return new TlsSettings(certificateChain, privateKey, trustedCertificates, name);
  }
}
