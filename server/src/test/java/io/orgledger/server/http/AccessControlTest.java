package io.orgledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessControlTest {
  private static HttpRequest createRequest(String token) {
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/metrics");
    request.headers().set("Authorization", "Bearer " + token);
    return request;
  }

  @Test
  void authenticatesConnectionOfScraper() {
    assertThat(
            new AccessControl("api", null, "scraper", null)
                .isAuthenticated(createRequest("scraper")))
        .isTrue();
  }

  @Test
  void keepsTokensWhileTheFileIsInvalidOrMissing(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("tokens.json");
    Files.writeString(
        file, "{\"tokens\": [{\"token\": \"0123456789abcdef\", \"scope\": \"read\"}]}");
    var control = new AccessControl(null, null, null, file);
    HttpRequest request = createRequest("0123456789abcdef");

    Files.writeString(file, "{\"tokens\": [");
    control.reloadTokens();
    assertThat(control.isAuthenticated(request)).isTrue();
    Files.delete(file);
    control.reloadTokens();
    assertThat(control.isAuthenticated(request)).isTrue();
    Files.writeString(file, "{\"tokens\": []}");
    control.reloadTokens();
    assertThat(control.isAuthenticated(request)).isFalse();
  }
}
