package io.orgledger.internal.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;

/** A self-signed certificate and its key, as a key store and as PEM files. */
public record TestCertificate(Path keyStore, Path certificate, Path privateKey) {
  private static final String PASSWORD = "test-password";

  public static TestCertificate createCertificate(Path directory, String dnsName) throws Exception {
    return createCertificate(directory, dnsName, "secp256r1");
  }

  static TestCertificate createCertificate(Path directory, String dnsName, String curve)
      throws Exception {
    Path storePath = directory.resolve("store.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process process =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-alias",
                "test",
                "-keyalg",
                "EC",
                "-groupname",
                curve,
                "-dname",
                "CN=test",
                "-ext",
                "san=dns:" + dnsName,
                "-storepass",
                PASSWORD,
                "-keystore",
                storePath.toString())
            .start();
    assertThat(process.waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(storePath.toFile(), PASSWORD.toCharArray());
    return new TestCertificate(
        storePath,
        writePem(
            directory.resolve("certificate.pem"),
            "CERTIFICATE",
            store.getCertificate("test").getEncoded()),
        writePem(
            directory.resolve("key.pem"),
            "PRIVATE KEY",
            store.getKey("test", PASSWORD.toCharArray()).getEncoded()));
  }

  /** Returns the options that make this certificate the default trust store of a JVM. */
  public String getTrustStoreOptions() {
    return "-Djavax.net.ssl.trustStore="
        + keyStore
        + " -Djavax.net.ssl.trustStorePassword="
        + PASSWORD;
  }

  private static Path writePem(Path path, String label, byte[] bytes) throws Exception {
    String body = Base64.getMimeEncoder().encodeToString(bytes);
    return Files.writeString(
        path, "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
  }
}
