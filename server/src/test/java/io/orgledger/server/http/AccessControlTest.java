package io.orgledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import org.junit.jupiter.api.Test;

class AccessControlTest {
  @Test
  void authenticatesConnectionOfScraper() {
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/metrics");
    request.headers().set("Authorization", "Bearer scraper");

    assertThat(new AccessControl("api", null, "scraper").isAuthenticated(request)).isTrue();
  }
}
