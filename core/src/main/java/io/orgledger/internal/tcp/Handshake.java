package io.orgledger.internal.tcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.HandshakeChallenge;
import io.orgledger.internal.proto.HandshakeProof;
import io.orgledger.internal.proto.HandshakeResult;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Mutual proof of a shared secret, by HMAC-SHA256 over a fresh nonce from each side. A client's
 * secret is its token. Two replicas derive theirs from their key pairs, and each checks that the
 * other's public key is {@linkplain PeerKeys published}. The side that connects proves first, so an
 * unauthenticated caller gets no MAC for an offline search of the token.
 *
 * <p>Later frames have a MAC, with a key for each connection and direction, so a host that relays
 * the handshake cannot change them.
 */
final class Handshake {
  static final int PROTOCOL_VERSION = 2;

  /**
   * Offers frame MACs, at the start of the acceptor's nonce and at the end of the initiator's. The
   * proofs of every release cover the concatenated nonces, so no interceptor can remove or move it.
   */
  static final ByteString FRAME_MAC_MARKER = ByteString.copyFromUtf8("framemac");

  private static final int NONCE_BYTES = 16;
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final String UNKNOWN_PEER_KEY =
      "unknown peer key: the two replicas use different stores, or a rotation is in progress";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A secret that a connection may prove, and what then receives the socket. */
  record Grant(ByteString secret, Consumer<FrameSocket> onAuthenticated) {}

  /** The secrets that are valid for one kind of connection, and the error for any other. */
  record Policy(List<Grant> grants, String error) {}

  /** The connecting side of a handshake. */
  interface Initiator {
    /** Returns the cluster id, or a refusal. Any other failure only closes {@code socket}. */
    Future<Long> runHandshake(FrameSocket socket);
  }

  private Handshake() {}

  static Initiator createClientInitiator(ByteString token) {
    return socket -> {
      Promise<Long> result = Promise.promise();
      socket.setFrameHandler(
          frame ->
              sendProof(
                      socket,
                      parseChallenge(frame),
                      HandshakeProof.newBuilder().setIsClient(true),
                      token)
                  .onComplete(result));
      return result.future();
    };
  }

  static Initiator createPeerInitiator(PeerKeys keys) {
    return socket -> {
      Promise<Long> result = Promise.promise();
      socket.setFrameHandler(
          frame -> {
            HandshakeChallenge challenge = parseChallenge(frame);
            // The proof does not wait for this lookup, so the GETs of the two sides overlap.
            Future<Boolean> published = keys.verifyKey(challenge.getPublicKey(), socket);
            PeerIdentity identity = keys.getIdentity();
            sendProof(
                    socket,
                    challenge,
                    HandshakeProof.newBuilder().setPublicKey(identity.publicKey),
                    identity.getSharedSecret(challenge.getPublicKey()))
                .compose(
                    clusterId ->
                        published.compose(
                            isPublished ->
                                isPublished
                                    ? Future.succeededFuture(clusterId)
                                    : Future.failedFuture(UNKNOWN_PEER_KEY)))
                .onFailure(refusal -> keys.recordRefusal())
                .onComplete(result);
          });
      return result.future();
    };
  }

  /** Runs the accepting side; {@code getClientPolicy} returns null until clients are served. */
  static void acceptHandshake(
      FrameSocket socket,
      PeerKeys keys,
      Consumer<FrameSocket> onPeer,
      Supplier<@Nullable Policy> getClientPolicy,
      Runnable onClientRefused) {
    ByteString nonce = FRAME_MAC_MARKER.concat(createNonce());
    socket.setFrameHandler(
        proofFrame -> {
          rejectFrames(socket);
          HandshakeProof proof = HandshakeProof.parseFrom(proofFrame);
          Consumer<Policy> answer =
              policy ->
                  answerProof(socket, nonce, proof, policy, keys.getClusterId(), onClientRefused);
          if (proof.getIsClient()) {
            Policy policy = getClientPolicy.get();
            if (policy == null) {
              throw new IOException("this replica serves no clients yet");
            }
            answer.accept(policy);
          } else {
            findPeerGrants(socket, keys, proof.getPublicKey(), onPeer)
                .onSuccess(grants -> answer.accept(new Policy(grants, UNKNOWN_PEER_KEY)));
          }
        });
    socket.writeFrames(
        List.of(
            HandshakeChallenge.newBuilder()
                .setProtocolVersion(PROTOCOL_VERSION)
                .setNonce(nonce)
                .setPublicKey(keys.getIdentity().publicKey)
                .build()));
  }

  /** The lookup comes first, so that an unauthenticated caller costs no key agreement. */
  private static Future<List<Grant>> findPeerGrants(
      FrameSocket socket, PeerKeys keys, ByteString peerKey, Consumer<FrameSocket> onPeer) {
    return keys.verifyKey(peerKey, socket)
        .map(
            isPublished -> {
              if (!isPublished) {
                keys.requestRefresh();
                return List.of();
              }
              try {
                return List.of(new Grant(keys.getIdentity().getSharedSecret(peerKey), onPeer));
              } catch (IOException invalidKey) {
                return List.of();
              }
            });
  }

  private static HandshakeChallenge parseChallenge(byte[] frame) throws IOException {
    HandshakeChallenge challenge = HandshakeChallenge.parseFrom(frame);
    if (challenge.getProtocolVersion() != PROTOCOL_VERSION) {
      throw new IOException(
          "protocol version "
              + challenge.getProtocolVersion()
              + ", expected "
              + PROTOCOL_VERSION
              + ": the replica runs another release");
    }
    return challenge;
  }

  static Future<Long> sendProof(
      FrameSocket socket,
      HandshakeChallenge challenge,
      HandshakeProof.Builder proof,
      ByteString secret) {
    Promise<Long> clusterId = Promise.promise();
    ByteString nonce = createNonce().concat(FRAME_MAC_MARKER);
    ByteString nonces = challenge.getNonce().concat(nonce);
    socket.setFrameHandler(
        resultFrame -> {
          rejectFrames(socket);
          HandshakeResult result = HandshakeResult.parseFrom(resultFrame);
          if (!result.getError().isEmpty()) {
            clusterId.fail(result.getError());
          } else if (isEqualMac(result.getMac(), computeMac(secret, "acceptor", nonces))) {
            enableFrameMacs(socket, secret, nonces, "acceptor frames", "initiator frames");
            clusterId.complete(result.getClusterId());
          } else {
            clusterId.fail("the other side did not prove that it has the secret");
          }
        });
    proof.setNonce(nonce).setMac(computeMac(secret, getLabel(proof.getIsClient()), nonces));
    socket.writeFrames(List.of(proof.build()));
    return clusterId.future();
  }

  private static void answerProof(
      FrameSocket socket,
      ByteString nonce,
      HandshakeProof proof,
      Policy policy,
      long clusterId,
      Runnable onClientRefused) {
    if (socket.getCloseReason().isComplete()) {
      return;
    }
    ByteString nonces = nonce.concat(proof.getNonce());
    HandshakeResult.Builder result = HandshakeResult.newBuilder();
    for (Grant grant : policy.grants()) {
      if (isEqualMac(
          proof.getMac(), computeMac(grant.secret(), getLabel(proof.getIsClient()), nonces))) {
        result.setMac(computeMac(grant.secret(), "acceptor", nonces)).setClusterId(clusterId);
        socket.writeFrames(List.of(result.build()));
        enableFrameMacs(socket, grant.secret(), nonces, "initiator frames", "acceptor frames");
        grant.onAuthenticated().accept(socket);
        return;
      }
    }
    if (proof.getIsClient()) {
      onClientRefused.run();
    }
    socket
        .writeFrames(List.of(result.setError(policy.error()).build()))
        .onComplete(written -> socket.close(policy.error()));
  }

  /** Has no effect unless both sides have offered MACs in {@code nonces}. */
  private static void enableFrameMacs(
      FrameSocket socket,
      ByteString secret,
      ByteString nonces,
      String inputLabel,
      String outputLabel) {
    if (nonces.startsWith(FRAME_MAC_MARKER) && nonces.endsWith(FRAME_MAC_MARKER)) {
      socket.setTrailers(
          new FrameTrailer.SequencedMac(createMac(computeMac(secret, inputLabel, nonces))),
          new FrameTrailer.SequencedMac(createMac(computeMac(secret, outputLabel, nonces))));
    }
  }

  private static void rejectFrames(FrameSocket socket) {
    socket.setFrameHandler(unused -> socket.close("a frame before the end of the handshake"));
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
