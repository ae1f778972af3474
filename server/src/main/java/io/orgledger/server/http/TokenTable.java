package io.orgledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Grants by token. The keys are digests, so the duration of a lookup reveals nothing about a token.
 * Not thread-safe while tokens are added.
 */
final class TokenTable {
  private final Map<ByteBuffer, Grant> grantsByDigest = new HashMap<>();

  /** Returns false if {@code token} is already present. */
  boolean addToken(String token, Grant grant) {
    return grantsByDigest.putIfAbsent(computeDigest(token.getBytes(UTF_8)), grant) == null;
  }

  TokenTable copyTable() {
    TokenTable copy = new TokenTable();
    copy.grantsByDigest.putAll(grantsByDigest);
    return copy;
  }

  @Nullable Grant findGrant(byte[] token) {
    return grantsByDigest.get(computeDigest(token));
  }

  private static ByteBuffer computeDigest(byte[] token) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(token));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
