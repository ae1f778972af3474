package io.orgledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Grants by token. The keys are digests, so the duration of a lookup reveals nothing about a token.
 * Not thread-safe while tokens are added.
 */
final class TokenTable {
  private final Map<ByteBuffer, Grant> grantsByDigest = new HashMap<>();

  /** The handshake of a Java client proves a token without sending it, so it needs the text. */
  private final Set<String> clientTokens = new HashSet<>();

  /** Returns false if {@code token} is already present. */
  boolean addToken(String token, Grant grant) {
    return grantsByDigest.putIfAbsent(computeDigest(token.getBytes(UTF_8)), grant) == null;
  }

  void addClientToken(String token) {
    clientTokens.add(token);
  }

  Set<String> getClientTokens() {
    return clientTokens;
  }

  TokenTable copyTable() {
    TokenTable copy = new TokenTable();
    copy.grantsByDigest.putAll(grantsByDigest);
    copy.clientTokens.addAll(clientTokens);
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
