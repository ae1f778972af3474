package io.orgledger.internal.runtime;

import io.orgledger.internal.proto.Request;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The tokens that Java clients authenticate with, and what each token permits. */
public final class ClientAccess {
  final @Nullable String apiToken;
  final @Nullable String adminToken;
  final Function<Request, Level> requiredLevel;

  /**
   * In increasing order of privilege. No client has {@code INTERNAL}, which covers unknown names.
   */
  public enum Level {
    API,
    ADMIN,
    INTERNAL
  }

  /**
   * Creates the settings.
   *
   * @param apiToken null accepts clients without a token, but only on a loopback address
   * @param adminToken null grants {@code ADMIN} to nobody
   * @param requiredLevel runs on the protocol thread for every request
   */
  public ClientAccess(
      @Nullable String apiToken,
      @Nullable String adminToken,
      Function<Request, Level> requiredLevel) {
    if ("".equals(apiToken) || "".equals(adminToken)) {
      throw new IllegalArgumentException("apiToken and adminToken must not be empty");
    }
    if (adminToken != null && adminToken.equals(apiToken)) {
      throw new IllegalArgumentException("adminToken must differ from apiToken");
    }
    this.apiToken = apiToken;
    this.adminToken = adminToken;
    this.requiredLevel = requiredLevel;
  }
}
