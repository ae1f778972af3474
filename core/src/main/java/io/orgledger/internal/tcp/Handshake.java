package io.orgledger.internal.tcp;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.HandshakeChallenge;
import io.orgledger.internal.proto.HandshakeProof;
import io.orgledger.internal.proto.HandshakeResult;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The three frames that start a connection: the acceptor's challenge, the initiator's proof, and
 * the acceptor's result. They select how the two sides authenticate:
 *
 * <ul>
 *   <li>Two replicas name their {@linkplain PeerKeys published} records, and then start {@link
 *       PeerTls} with the certificates in those.
 *   <li>A client and a replica exchange a {@link SecretProof} of the client's token.
 *   <li>A replica of release 0.2.0 has no certificate. Below feature level 3 the two exchange a
 *       {@link SecretProof} of the secret that they derive from their published keys.
 * </ul>
 *
 * <p>The acceptor decides by the initiator's record in the bucket, so a host that changes the three
 * frames cannot turn TLS off.
 */
final class Handshake {
  static final int PROTOCOL_VERSION = 2;

  private static final String UNKNOWN_PEER_KEY =
      "unknown peer key: the two replicas use different stores, or a rotation is in progress";
  private static final String UNSUPPORTED_RELEASE =
      "releases before 0.2.0 are not supported, since their frames have no MAC";

  /** A secret that a connection may prove, and what then receives the socket. */
  record Grant(ByteString secret, Consumer<FrameSocket> onAuthenticated) {}

  /** The secrets that are valid for one kind of connection, and the error for any other. */
  record Policy(Supplier<List<Grant>> grants, String error) {}

  /** The connecting side of a handshake. */
  interface Initiator {
    /** Returns the cluster id, or a refusal. Any other failure only closes {@code socket}. */
    Future<Long> runHandshake(FrameSocket socket);
  }

  private Handshake() {}

  static Initiator createClientInitiator(ByteString token) {
    return socket ->
        readChallenge(socket)
            .compose(
                challenge ->
                    SecretProof.sendProof(
                        socket, challenge, HandshakeProof.newBuilder().setIsClient(true), token));
  }

  static Initiator createPeerInitiator(PeerKeys keys) {
    return socket ->
        readChallenge(socket)
            .compose(
                challenge ->
                    challenge.getOffersTls()
                        ? requestTls(socket, keys, challenge)
                        : proveSharedSecret(socket, keys, challenge));
  }

  /** Runs the accepting side; {@code getClientPolicy} returns null until clients are served. */
  static void acceptHandshake(
      FrameSocket socket,
      PeerKeys keys,
      Consumer<FrameSocket> onPeer,
      Supplier<@Nullable Policy> getClientPolicy,
      Runnable onClientRefused) {
    ByteString nonce = SecretProof.createAcceptorNonce();
    socket
        .readHandshakeFrame(HandshakeProof.parser())
        .onSuccess(
            proof -> {
              if (!proof.getRequestsTls()
                  && !proof.getNonce().endsWith(SecretProof.FRAME_MAC_MARKER)) {
                refuseConnection(socket, UNSUPPORTED_RELEASE);
              } else if (proof.getIsClient()) {
                Policy policy = getClientPolicy.get();
                if (policy == null) {
                  socket.close("this replica serves no clients yet");
                } else if (!answerProof(socket, nonce, proof, policy, keys.getClusterId())) {
                  onClientRefused.run();
                }
              } else {
                // The lookup comes first, so that an unknown caller costs no key agreement.
                keys.findCertificateHash(proof.getPublicKey(), socket)
                    .onSuccess(hash -> answerPeer(socket, keys, nonce, proof, hash, onPeer));
              }
            });
    socket.writeFrames(
        List.of(
            HandshakeChallenge.newBuilder()
                .setProtocolVersion(PROTOCOL_VERSION)
                .setNonce(nonce)
                .setPublicKey(keys.getIdentity().publicKey)
                .setOffersTls(true)
                .build()));
  }

  private static Future<HandshakeChallenge> readChallenge(FrameSocket socket) {
    Future<HandshakeChallenge> challenge = socket.readHandshakeFrame(HandshakeChallenge.parser());
    return challenge.compose(
        received -> {
          if (received.getProtocolVersion() != PROTOCOL_VERSION) {
            socket.close(
                "protocol version %d, expected %d: the replica runs another release"
                    .formatted(received.getProtocolVersion(), PROTOCOL_VERSION));
          } else if (!received.getNonce().startsWith(SecretProof.FRAME_MAC_MARKER)) {
            socket.close(UNSUPPORTED_RELEASE);
          }
          return socket.whileOpen(challenge);
        });
  }

  private static Future<Long> requestTls(
      FrameSocket socket, PeerKeys keys, HandshakeChallenge challenge) {
    PeerIdentity identity = keys.getIdentity();
    // The proof does not wait for this lookup, so the GETs of the two sides overlap.
    Future<ByteString> published = findPublishedHash(socket, keys, challenge);
    HandshakeProof proof =
        HandshakeProof.newBuilder().setPublicKey(identity.publicKey).setRequestsTls(true).build();
    return SecretProof.requestResult(socket, proof)
        .compose(
            result ->
                socket
                    .whileOpen(published)
                    .compose(hash -> identity.tls.startTls(socket, /* isInitiator= */ true, hash))
                    .map(result.getClusterId()))
        .onFailure(refusal -> keys.recordRefusal());
  }

  private static Future<Long> proveSharedSecret(
      FrameSocket socket, PeerKeys keys, HandshakeChallenge challenge) {
    if (!keys.tryAdmitPlaintext(socket)) {
      return Future.failedFuture(PeerKeys.TLS_REQUIRED);
    }
    PeerIdentity identity = keys.getIdentity();
    Future<ByteString> published = findPublishedHash(socket, keys, challenge);
    try {
      return SecretProof.sendProof(
              socket,
              challenge,
              HandshakeProof.newBuilder().setPublicKey(identity.publicKey),
              identity.getSharedSecret(challenge.getPublicKey()))
          .compose(published::map)
          .onFailure(refusal -> keys.recordRefusal());
    } catch (IOException invalidKey) {
      return Future.failedFuture(invalidKey);
    }
  }

  private static Future<ByteString> findPublishedHash(
      FrameSocket socket, PeerKeys keys, HandshakeChallenge challenge) {
    return keys.findCertificateHash(challenge.getPublicKey(), socket)
        .compose(
            hash ->
                hash == null
                    ? Future.failedFuture(UNKNOWN_PEER_KEY)
                    : Future.succeededFuture(hash));
  }

  private static void answerPeer(
      FrameSocket socket,
      PeerKeys keys,
      ByteString nonce,
      HandshakeProof proof,
      @Nullable ByteString certificateHash,
      Consumer<FrameSocket> onPeer) {
    if (socket.getCloseReason().isComplete()) {
      return;
    }
    PeerIdentity identity = keys.getIdentity();
    if (certificateHash == null) {
      keys.requestRefresh();
      refuseConnection(socket, UNKNOWN_PEER_KEY);
    } else if (proof.getRequestsTls()) {
      socket.writeFrames(
          List.of(HandshakeResult.newBuilder().setClusterId(keys.getClusterId()).build()));
      identity
          .tls
          .startTls(socket, /* isInitiator= */ false, certificateHash)
          .onSuccess(unused -> onPeer.accept(socket));
    } else if (!certificateHash.isEmpty()) {
      refuseConnection(socket, "both replicas support TLS, but the offer was removed on the way");
    } else if (!keys.tryAdmitPlaintext(socket)) {
      refuseConnection(socket, PeerKeys.TLS_REQUIRED);
    } else {
      try {
        Grant grant = new Grant(identity.getSharedSecret(proof.getPublicKey()), onPeer);
        answerProof(
            socket,
            nonce,
            proof,
            new Policy(() -> List.of(grant), UNKNOWN_PEER_KEY),
            keys.getClusterId());
      } catch (IOException invalidKey) {
        refuseConnection(socket, UNKNOWN_PEER_KEY);
      }
    }
  }

  /** Returns whether {@code proof} matched a grant of {@code policy}. */
  private static boolean answerProof(
      FrameSocket socket, ByteString nonce, HandshakeProof proof, Policy policy, long clusterId) {
    for (Grant grant : policy.grants().get()) {
      if (SecretProof.tryAcceptProof(socket, nonce, proof, grant.secret(), clusterId)) {
        grant.onAuthenticated().accept(socket);
        return true;
      }
    }
    refuseConnection(socket, policy.error());
    return false;
  }

  private static void refuseConnection(FrameSocket socket, String error) {
    socket
        .writeFrames(List.of(HandshakeResult.newBuilder().setError(error).build()))
        .addListener(written -> socket.close(error));
  }
}
