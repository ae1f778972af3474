package io.orgledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.orgledger.internal.loop.WarningLog;
import io.orgledger.ledger.value.InvalidInputException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks bearer tokens, from the flags and from a file that may change. Thread-safe. */
public final class AccessControl {
  private static final String BEARER_PREFIX = "Bearer ";

  private final TokenTable flagTokens = new TokenTable();
  private final @Nullable TokenFile tokenFile;
  private final boolean isTokenRequired;
  private final boolean isAdminPossible;
  private final WarningLog warningLog = new WarningLog(AccessControl.class);
  private volatile TokenTable tokens;

  /** Throws {@link IllegalArgumentException} if {@code tokensPath} is unreadable or invalid. */
  public AccessControl(
      @Nullable String apiToken,
      @Nullable String adminToken,
      @Nullable String metricsToken,
      @Nullable Path tokensPath) {
    addFlagToken(apiToken, Grant.API);
    addFlagToken(adminToken, Grant.ADMIN);
    addFlagToken(metricsToken, Grant.METRICS);
    isTokenRequired = apiToken != null || tokensPath != null;
    isAdminPossible = adminToken != null || tokensPath != null;
    tokenFile = tokensPath == null ? null : new TokenFile(tokensPath);
    tokens =
        tokenFile == null
            ? flagTokens
            : Objects.requireNonNull(tokenFile.readIfChanged(flagTokens));
  }

  private void addFlagToken(@Nullable String token, Grant grant) {
    if (token != null) {
      flagTokens.addToken(token, grant);
    }
  }

  /** Returns the file's current admin tokens that have no {@code org_prefix}. */
  public Set<String> getFileAdminTokens() {
    return Collections.unmodifiableSet(tokens.getClientTokens());
  }

  /** Reads the file again, and blocks meanwhile. An invalid file changes nothing. */
  public synchronized void reloadTokens() {
    try {
      TokenTable changed = tokenFile == null ? null : tokenFile.readIfChanged(flagTokens);
      if (changed != null) {
        tokens = changed;
      }
    } catch (IllegalArgumentException e) {
      warningLog.logWarning("{}; the previous tokens stay valid", String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns the prefix of the organizations that {@code request} may use, or throws a {@link
   * Problem}.
   *
   * @param org the organization in the request's path, if it has one
   */
  String authorizeRequest(HttpRequest request, Route route, @Nullable String org) {
    if (route.access == Access.PUBLIC) {
      return "";
    }
    Grant grant = findGrant(request);
    if (!isTokenRequired && !Grant.ADMIN.equals(grant)) {
      // Any web page can make a browser post to loopback. Browsers mark such requests with Origin.
      if (!request.method().equals(HttpMethod.GET)
          && request.headers().contains(HttpHeaderNames.ORIGIN)) {
        throw new Problem(403, "forbidden", "a write with an Origin header requires --api-token");
      }
      grant = Grant.API;
    }
    // For other routes, the metrics token counts as no token.
    if (grant == null || (grant.equals(Grant.METRICS) && route.access != Access.METRICS)) {
      warningLog.logWarning("refused an HTTP request with a wrong or missing API token");
      throw new Problem(401, "unauthorized", "send the API token as 'Authorization: Bearer TOKEN'");
    }
    if (!grant.includesScope(route.access)) {
      throw newScopeRefusal(route.access);
    }
    String prefix = grant.orgPrefix();
    if (org == null ? !prefix.isEmpty() && !route.hasOrgsInBody() : !org.startsWith(prefix)) {
      warningLog.logWarning("refused an HTTP request outside the org_prefix of its token");
      throw new Problem(403, "forbidden", describePrefix(prefix));
    }
    return prefix;
  }

  static String describePrefix(String prefix) {
    return "the token permits only the organizations that start with "
        + InvalidInputException.quoteText(prefix);
  }

  /** Returns whether {@code request} has a valid token, or needs none. */
  boolean isAuthenticated(HttpRequest request) {
    return !isTokenRequired || findGrant(request) != null;
  }

  private Problem newScopeRefusal(Access access) {
    String scope = access.name().toLowerCase(Locale.ROOT);
    warningLog.logWarning("refused an HTTP request whose token lacks the scope {}", scope);
    String detail;
    if (access != Access.ADMIN) {
      detail = "the token lacks the scope " + scope;
    } else if (isAdminPossible) {
      detail = "send the admin token as 'Authorization: Bearer TOKEN'";
    } else {
      detail = "this operation is disabled because the replica has no --admin-token";
    }
    return new Problem(403, "forbidden", detail);
  }

  private @Nullable Grant findGrant(HttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION);
    return header != null && header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        ? tokens.findGrant(header.substring(BEARER_PREFIX.length()).strip().getBytes(ISO_8859_1))
        : null;
  }
}
