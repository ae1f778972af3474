package io.orgledger.cli;

import static io.orgledger.cli.ReleaseFixture.CURRENT;
import static io.orgledger.cli.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.WriteResult;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The peer port of a replica process whose only tokens are those of {@code --tokens-file}. */
@Tag("slow")
@Timeout(180)
class PeerPortTokensTest {
  private static final String ADMIN = "admin-token-0123456789";
  private static final String PREFIXED = "prefixed-token-0123456789";
  private static final String READER = "reader-token-0123456789";

  @TempDir Path directory;

  @Test
  void acceptsOnlyCurrentAdminTokensWithoutPrefix() throws Exception {
    Path tokensFile = writeTokens("admin");
    try (var fixture = new ReleaseFixture(directory)) {
      fixture.startReplica(CURRENT, "a", "--tokens-file=" + tokensFile);

      for (String token : new String[] {null, PREFIXED, READER}) {
        try (OrgledgerClient client = openClient(fixture, token)) {
          assertThat(submitEvent(client).errorCode()).as(token).isEqualTo("unauthenticated");
        }
      }
      try (OrgledgerClient client = openClient(fixture, ADMIN)) {
        assertThat(submitEvent(client).status()).isEqualTo(WriteResult.Status.SAVED);
        assertThat(submitEvent(client).status()).isEqualTo(WriteResult.Status.SAVED);
        fixture.expectSuccess(
            CURRENT, "restore", "--at-version=1", "--admin-token=" + ADMIN, "acme");

        writeTokens("read");

        waitUntil(() -> submitEvent(client).errorCode().equals("unauthenticated"));
      }
    }
  }

  private Path writeTokens(String scopeOfAdmin) throws IOException {
    return Files.writeString(
        directory.resolve("tokens.json"),
        """
        {"tokens": [{"token": "%s", "scope": "%s"}, {"token": "%s", "scope": "read"},
                    {"token": "%s", "scope": "admin", "org_prefix": "a"}]}
        """
            .formatted(ADMIN, scopeOfAdmin, READER, PREFIXED));
  }

  private static OrgledgerClient openClient(ReleaseFixture fixture, String token)
      throws IOException {
    return new PeerOptions().openClient(fixture.getLocation(), token, null);
  }

  private static WriteResult<?> submitEvent(OrgledgerClient client) {
    var event = UsageEvent.of("m", 1, Instant.now());
    return client
        .submit(Usage.newWrite("acme", UUID.randomUUID().toString(), event), Duration.ofSeconds(30))
        .join();
  }
}
