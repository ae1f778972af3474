package io.orgledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.orgledger.internal.loop.WarningLog;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens. The admin token also grants everything that the API token does. */
public final class AccessControl {
  private static final String BEARER_PREFIX = "Bearer ";

  private final byte @Nullable [] apiToken;
  private final byte @Nullable [] adminToken;
  private final byte @Nullable [] metricsToken;
  private final WarningLog warningLog = new WarningLog(AccessControl.class);

  public AccessControl(
      @Nullable String apiToken, @Nullable String adminToken, @Nullable String metricsToken) {
    this.metricsToken = metricsToken == null ? null : metricsToken.getBytes(UTF_8);
    this.apiToken = apiToken == null ? null : apiToken.getBytes(UTF_8);
    this.adminToken = adminToken == null ? null : adminToken.getBytes(UTF_8);
  }

  /** Throws a {@link Problem} unless {@code request} has the credential for {@code access}. */
  void checkAccess(HttpRequest request, Access access) {
    if (access == Access.API_TOKEN
        || (access == Access.METRICS_TOKEN && !hasToken(request, metricsToken))) {
      checkApiAccess(request);
    } else if (access == Access.ADMIN_TOKEN) {
      checkAdminAccess(request);
    }
  }

  /** Returns whether {@code request} has a valid token, or needs none. */
  boolean isAuthenticated(HttpRequest request) {
    return hasApiAccess(request) || hasToken(request, metricsToken);
  }

  private boolean hasApiAccess(HttpRequest request) {
    return apiToken == null || hasToken(request, apiToken) || hasToken(request, adminToken);
  }

  private void checkApiAccess(HttpRequest request) {
    if (apiToken == null) {
      // Any web page can make a browser post to loopback. Browsers mark such requests with Origin.
      if (!request.method().equals(HttpMethod.GET)
          && request.headers().contains(HttpHeaderNames.ORIGIN)) {
        throw new Problem(403, "forbidden", "a write with an Origin header requires --api-token");
      }
    } else if (!hasApiAccess(request)) {
      warningLog.logWarning("refused an HTTP request with a wrong or missing API token");
      throw new Problem(401, "unauthorized", "send the API token as 'Authorization: Bearer TOKEN'");
    }
  }

  private void checkAdminAccess(HttpRequest request) {
    if (!hasToken(request, adminToken)) {
      checkApiAccess(request);
      warningLog.logWarning("refused an HTTP request that needs the admin token");
      throw new Problem(
          403,
          "forbidden",
          adminToken == null
              ? "this operation is disabled because the replica has no --admin-token"
              : "send the admin token as 'Authorization: Bearer TOKEN'");
    }
  }

  private static boolean hasToken(HttpRequest request, byte @Nullable [] expected) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION);
    return expected != null
        && header != null
        && header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        && MessageDigest.isEqual(
            header.substring(BEARER_PREFIX.length()).strip().getBytes(ISO_8859_1), expected);
  }
}
