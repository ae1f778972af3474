package io.orgledger.internal.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.HandshakeChallenge;
import io.orgledger.internal.proto.HandshakeProof;
import io.orgledger.internal.proto.HandshakeResult;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Mutual proof of a shared secret, by HMAC-SHA256 over a fresh nonce from each side. The side that
 * connects proves first, so an unauthenticated caller gets no MAC for an offline search of the
 * token.
 */
final class Handshake {
  private static final int PROTOCOL_VERSION = 1;
  private static final int NONCE_BYTES = 16;
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A secret that a connection may prove, and what then receives the socket. */
  record Grant(ByteString secret, Consumer<FrameSocket> onAuthenticated) {}

  /** The secrets that are valid for one kind of connection, and the error for any other. */
  record Policy(List<Grant> grants, String error) {}

  private Handshake() {}

  static long computeClusterTag(ByteString peerSecret) {
    return computeMac(peerSecret, "cluster", ByteString.EMPTY).asReadOnlyByteBuffer().getLong();
  }

  /** Runs the connecting side; {@code onAuthenticated} receives the cluster tag. */
  static void initiateHandshake(
      FrameSocket socket,
      boolean isClient,
      ByteString secret,
      LongConsumer onAuthenticated,
      Consumer<String> onDenied) {
    socket.setFrameHandler(
        challengeFrame -> {
          HandshakeChallenge challenge = HandshakeChallenge.parseFrom(challengeFrame);
          if (challenge.getProtocolVersion() != PROTOCOL_VERSION) {
            throw new IOException(
                "protocol version "
                    + challenge.getProtocolVersion()
                    + ", expected "
                    + PROTOCOL_VERSION);
          }
          ByteString nonce = createNonce();
          ByteString nonces = challenge.getNonce().concat(nonce);
          socket.setFrameHandler(
              resultFrame -> {
                HandshakeResult result = HandshakeResult.parseFrom(resultFrame);
                if (!result.getError().isEmpty()) {
                  onDenied.accept(result.getError());
                } else if (isEqualMac(result.getMac(), computeMac(secret, "acceptor", nonces))) {
                  onAuthenticated.accept(result.getClusterTag());
                } else {
                  onDenied.accept("the other side did not prove that it has the secret");
                }
              });
          socket.writeFrames(
              List.of(
                  HandshakeProof.newBuilder()
                      .setIsClient(isClient)
                      .setNonce(nonce)
                      .setMac(computeMac(secret, getLabel(isClient), nonces))
                      .build()));
        });
  }

  /** Runs the accepting side; {@code getPolicy} receives whether the other side is a client. */
  static void acceptHandshake(
      FrameSocket socket, long clusterTag, Function<Boolean, @Nullable Policy> getPolicy) {
    ByteString nonce = createNonce();
    socket.setFrameHandler(
        proofFrame -> {
          HandshakeProof proof = HandshakeProof.parseFrom(proofFrame);
          ByteString nonces = nonce.concat(proof.getNonce());
          Policy policy = getPolicy.apply(proof.getIsClient());
          if (policy == null) {
            throw new IOException("this replica serves no clients yet");
          }
          HandshakeResult.Builder result = HandshakeResult.newBuilder();
          for (Grant grant : policy.grants()) {
            if (isEqualMac(
                proof.getMac(),
                computeMac(grant.secret(), getLabel(proof.getIsClient()), nonces))) {
              result
                  .setMac(computeMac(grant.secret(), "acceptor", nonces))
                  .setClusterTag(clusterTag);
              socket.writeFrames(List.of(result.build()));
              grant.onAuthenticated().accept(socket);
              return;
            }
          }
          socket.setFrameHandler(unused -> socket.close(policy.error()));
          socket
              .writeFrames(List.of(result.setError(policy.error()).build()))
              .onComplete(written -> socket.close(policy.error()));
        });
    socket.writeFrames(
        List.of(
            HandshakeChallenge.newBuilder()
                .setProtocolVersion(PROTOCOL_VERSION)
                .setNonce(nonce)
                .build()));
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
    byte[] key =
        ByteString.copyFrom("orgledger " + label + ":", UTF_8).concat(secret).toByteArray();
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(key, MAC_ALGORITHM));
      return ByteString.copyFrom(mac.doFinal(nonces.toByteArray()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JVM must provide " + MAC_ALGORITHM, e);
    }
  }
}
