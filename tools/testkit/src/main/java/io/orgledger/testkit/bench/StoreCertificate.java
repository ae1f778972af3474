package io.orgledger.testkit.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** A self-signed certificate for emulators on 127.0.0.1, with an RSA key as S3 has. */
public record StoreCertificate(Path certificate, Path privateKey) {
  private static final String ALIAS = "emulator";
  private static final String PASSWORD = "temporary";

  /** Writes new PEM files into {@code directory}. */
  public static StoreCertificate createCertificate(Path directory)
      throws IOException, InterruptedException {
    Path keyStorePath = directory.resolve("store.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "RSA", "-keysize", "2048", "-alias", ALIAS));
    command.addAll(List.of("-dname", "CN=" + ALIAS, "-ext", "san=ip:127.0.0.1"));
    command.addAll(List.of("-storepass", PASSWORD, "-keystore", keyStorePath.toString()));
    Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
      if (keytool.waitFor() != 0) {
        throw new IOException("keytool failed: " + output);
      }
      KeyStore store = KeyStore.getInstance(keyStorePath.toFile(), PASSWORD.toCharArray());
      return new StoreCertificate(
          writePem(
              directory.resolve("store-certificate.pem"),
              "CERTIFICATE",
              store.getCertificate(ALIAS).getEncoded()),
          writePem(
              directory.resolve("store-key.pem"),
              "PRIVATE KEY",
              store.getKey(ALIAS, PASSWORD.toCharArray()).getEncoded()));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read " + keyStorePath, e);
    } finally {
      Files.deleteIfExists(keyStorePath);
    }
  }

  public List<String> getEmulatorFlags() {
    return List.of("--tls-cert", certificate.toString(), "--tls-key", privateKey.toString());
  }

  /** Returns a replica's {@code storeFlags} with TLS for every endpoint. */
  List<String> secureFlags(List<String> storeFlags) {
    List<String> flags = new ArrayList<>(storeFlags);
    flags.replaceAll(flag -> flag.replaceFirst("^http://", "https://"));
    flags.addAll(List.of("--store-ca", certificate.toString()));
    return flags;
  }

  private static Path writePem(Path path, String label, byte[] bytes) throws IOException {
    String body = Base64.getMimeEncoder().encodeToString(bytes);
    return Files.writeString(
        path, "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
  }
}
