package io.orgledger.emulator;

import static io.orgledger.emulator.HttpConnection.BUCKET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orgledger.emulator.admin.AdminClient;
import io.orgledger.emulator.signature.SignatureV4;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

class AuthenticationTest {
  private static final String SECRET_KEY = "right-secret";
  private static final byte[] BODY = "body".getBytes(UTF_8);

  @TempDir Path dataDirectory;
  private Emulator emulator;
  private HttpConnection connection;

  @BeforeEach
  void startEmulator() throws IOException {
    emulator = Emulator.start(new EmulatorOptions(dataDirectory, BUCKET).setSecretKey(SECRET_KEY));
    connection = new HttpConnection(emulator.getEndpoint());
  }

  @AfterEach
  void stopEmulator() throws IOException {
    connection.close();
    emulator.close();
  }

  @Test
  void requiresSecretKeyOffLoopback() {
    EmulatorOptions options = new EmulatorOptions(dataDirectory, BUCKET).setAddress("0.0.0.0", 0);
    assertThatThrownBy(() -> Emulator.start(options))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("secret key is required");
  }

  @Test
  void rejectsWrongSecretKeyAndUnsignedRequests() throws IOException {
    try (S3Client client =
        SdkClients.configureBuilder(S3Client.builder(), emulator, "wrong-secret").build()) {
      SdkClients.assertS3Error(
          403,
          "SignatureDoesNotMatch",
          () -> client.putObject(put -> put.bucket(BUCKET).key("a"), RequestBody.fromBytes(BODY)));
    }
    assertThat(connection.putObject("a", BODY).getText()).contains("AccessDenied");
    assertThat(emulator.createAdminClient().getStats().objectCount()).isZero();
  }

  @Test
  void authenticatesAdminRequests() {
    assertThatThrownBy(() -> new AdminClient(emulator.getEndpoint()).getStats())
        .hasMessageContaining("403");
    assertThatThrownBy(() -> new AdminClient(emulator.getEndpoint(), "wrong").clearFaults())
        .hasMessageContaining("403");
  }

  @Test
  void signatureCoversNameBodyAndTime() throws IOException {
    String[] headers = signPut(Instant.now());
    String[] oldHeaders = signPut(Instant.now().minus(Duration.ofHours(1)));

    assertThat(connection.putObject("b", BODY, headers).getText())
        .contains("SignatureDoesNotMatch");
    assertThat(connection.putObject("a", "other", headers).getText()).contains("SHA256Mismatch");
    assertThat(connection.putObject("a", BODY, oldHeaders).getText()).contains("TimeTooSkewed");
    assertThat(connection.putObject("a", BODY, headers).status()).isEqualTo(200);
  }

  private String[] signPut(Instant time) {
    var uri = emulator.getEndpoint().resolve("/" + BUCKET + "/a");
    return SignatureV4.signRequest("any-id", SECRET_KEY, "PUT", uri, BODY, time).entrySet().stream()
        .map(header -> header.getKey() + ": " + header.getValue())
        .toArray(String[]::new);
  }
}
