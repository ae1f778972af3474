package io.orgledger.internal.tcp;

import io.orgledger.internal.proto.Request;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The tokens that Java clients authenticate with, and what each token permits. */
public final class ClientAccess {
  private static final int MIN_TOKEN_LENGTH = 16;
  private static final int MIN_DISTINCT_CHARACTER_COUNT = 5;

  final @Nullable String apiToken;
  final @Nullable String adminToken;
  public final Function<Request, Level> requiredLevel;
  volatile @Nullable Supplier<Set<String>> adminTokenSource;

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
    // A token from a file or a Kubernetes secret often ends with a line feed.
    this.apiToken = apiToken == null ? null : apiToken.strip();
    this.adminToken = adminToken == null ? null : adminToken.strip();
    if ("".equals(this.apiToken) || "".equals(this.adminToken)) {
      throw new IllegalArgumentException("apiToken and adminToken must not be empty");
    }
    if (this.adminToken != null && this.adminToken.equals(this.apiToken)) {
      throw new IllegalArgumentException("adminToken must differ from apiToken");
    }
    this.requiredLevel = requiredLevel;
  }

  /**
   * Grants {@code ADMIN} to each token while {@code source} returns it, and refuses clients without
   * a token. {@code source} must be thread-safe and must not block.
   */
  public void setAdminTokenSource(Supplier<Set<String>> source) {
    adminTokenSource = source;
  }

  /** Refuses tokens that are too weak for a port that is not on loopback. */
  public void checkStrength() {
    checkTokenStrength("the API token", apiToken);
    checkTokenStrength("the admin token", adminToken);
  }

  /**
   * Like {@link #checkStrength}, for the optional {@code token} with the name {@code parameter}.
   */
  public static void checkTokenStrength(String parameter, @Nullable String token) {
    if (token != null
        && (token.length() < MIN_TOKEN_LENGTH
            || token.chars().distinct().count() < MIN_DISTINCT_CHARACTER_COUNT)) {
      throw new IllegalArgumentException(
          "off loopback, %s must have at least %d characters, and %d distinct ones; create one with 'openssl rand -hex 32'"
              .formatted(parameter, MIN_TOKEN_LENGTH, MIN_DISTINCT_CHARACTER_COUNT));
    }
  }
}
