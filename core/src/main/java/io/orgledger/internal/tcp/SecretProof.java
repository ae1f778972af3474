package io.orgledger.internal.tcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.HandshakeChallenge;
import io.orgledger.internal.proto.HandshakeProof;
import io.orgledger.internal.proto.HandshakeResult;
import io.vertx.core.Future;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Mutual proof of a shared secret, by HMAC-SHA256 over a fresh nonce from each side. The side that
 * connects proves first, so an unauthenticated caller gets no MAC for an offline search of a token.
 *
 * <p>Later frames have a MAC, with a key for each connection and direction, so a host that relays
 * the handshake cannot change them.
 */
final class SecretProof {
  /**
   * Starts the acceptor's nonce and ends the initiator's. Release 0.2.0 uses frame MACs only if
   * both have it, and earlier releases lack it.
   */
  static final ByteString FRAME_MAC_MARKER = ByteString.copyFromUtf8("framemac");

  private static final int NONCE_BYTES = 16;
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  private SecretProof() {}

  static ByteString createAcceptorNonce() {
    return FRAME_MAC_MARKER.concat(createNonce());
  }

  /** Runs the connecting side. Returns the cluster id, or a refusal. */
  static Future<Long> sendProof(
      FrameSocket socket,
      HandshakeChallenge challenge,
      HandshakeProof.Builder proof,
      ByteString secret) {
    ByteString nonce = createNonce().concat(FRAME_MAC_MARKER);
    ByteString nonces = challenge.getNonce().concat(nonce);
    proof.setNonce(nonce).setMac(computeMac(secret, getLabel(proof.getIsClient()), nonces));
    return requestResult(socket, proof.build())
        .compose(
            result -> {
              if (!isEqualMac(result.getMac(), computeMac(secret, "acceptor", nonces))) {
                return Future.failedFuture("the other side did not prove that it has the secret");
              }
              enableFrameMacs(socket, secret, nonces, "acceptor frames", "initiator frames");
              return Future.succeededFuture(result.getClusterId());
            });
  }

  /** Sends {@code proof}, and returns the acceptor's result, or its error as a failure. */
  static Future<HandshakeResult> requestResult(FrameSocket socket, HandshakeProof proof) {
    Future<HandshakeResult> answer = socket.readHandshakeFrame(HandshakeResult.parser());
    socket.writeFrames(List.of(proof));
    return answer.compose(
        result ->
            result.getError().isEmpty()
                ? Future.succeededFuture(result)
                : Future.failedFuture(result.getError()));
  }

  /** Answers {@code proof} and returns true if it proves {@code secret}. */
  static boolean tryAcceptProof(
      FrameSocket socket,
      ByteString acceptorNonce,
      HandshakeProof proof,
      ByteString secret,
      long clusterId) {
    ByteString nonces = acceptorNonce.concat(proof.getNonce());
    if (!isEqualMac(proof.getMac(), computeMac(secret, getLabel(proof.getIsClient()), nonces))) {
      return false;
    }
    socket.writeFrames(
        List.of(
            HandshakeResult.newBuilder()
                .setMac(computeMac(secret, "acceptor", nonces))
                .setClusterId(clusterId)
                .build()));
    enableFrameMacs(socket, secret, nonces, "initiator frames", "acceptor frames");
    return true;
  }

  private static void enableFrameMacs(
      FrameSocket socket,
      ByteString secret,
      ByteString nonces,
      String inputLabel,
      String outputLabel) {
    socket.setTrailers(
        new FrameTrailer.SequencedMac(createMac(computeMac(secret, inputLabel, nonces))),
        new FrameTrailer.SequencedMac(createMac(computeMac(secret, outputLabel, nonces))));
  }

  private static String getLabel(boolean isClient) {
    return isClient ? "client" : "peer";
  }

  private static ByteString createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return ByteString.copyFrom(nonce);
  }

  private static boolean isEqualMac(ByteString actual, ByteString expected) {
    return MessageDigest.isEqual(actual.toByteArray(), expected.toByteArray());
  }

  /** The label separates the uses of one secret, and makes the key of an empty token non-empty. */
  private static ByteString computeMac(ByteString secret, String label, ByteString nonces) {
    ByteString key = ByteString.copyFrom("orgledger " + label + ":", UTF_8).concat(secret);
    return ByteString.copyFrom(createMac(key).doFinal(nonces.toByteArray()));
  }

  private static Mac createMac(ByteString key) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(key.toByteArray(), MAC_ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JVM must provide " + MAC_ALGORITHM, e);
    }
  }
}
