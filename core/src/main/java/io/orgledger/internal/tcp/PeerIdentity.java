package io.orgledger.internal.tcp;

import com.google.protobuf.ByteString;
import io.netty.handler.ssl.SslProvider;
import io.orgledger.internal.proto.PeerKeyRecord;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.X509EncodedKeySpec;
import java.util.HashMap;
import java.util.Map;
import javax.crypto.KeyAgreement;
import org.jspecify.annotations.Nullable;

/**
 * One process's keys for one epoch. The private ones never leave the process. {@link #publicKey}
 * names the published record. Below feature level 3 it is an X25519 key, which authenticates the
 * process to replicas of release 0.2.0. From that level on it is the hash of the certificate, so a
 * listing of the records pins the certificates of the whole fleet.
 */
final class PeerIdentity {
  /** The length of an X25519 key in its X.509 encoding. */
  static final int PUBLIC_KEY_BYTES = 44;

  /** Several times the largest fleet. Every deploy adds keys, so a full cache starts again. */
  static final int MAX_CACHED_KEY_COUNT = 8192;

  private static final String ALGORITHM = "X25519";

  final long epoch;
  final ByteString publicKey;
  final PeerTls tls;
  private final @Nullable KeyPair keyPair;
  private final Map<ByteString, ByteString> secretsByPeerKey = new HashMap<>();

  PeerIdentity(long epoch, SslProvider tlsProvider, boolean isTlsRequired) {
    this.epoch = epoch;
    tls = new PeerTls(tlsProvider);
    keyPair = isTlsRequired ? null : generateKeyPair();
    publicKey =
        keyPair == null
            ? PeerTls.hashCertificate(tls.certificate)
            : ByteString.copyFrom(keyPair.getPublic().getEncoded());
  }

  private static KeyPair generateKeyPair() {
    try {
      return KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("peers need a security provider for " + ALGORITHM, e);
    }
  }

  String getObjectName() {
    return ObjectNames.getPeerKeyName(epoch, publicKey);
  }

  ByteString encodeObject() {
    return ObjectFormat.PEER_KEY.encode(
        PeerKeyRecord.newBuilder().setPublicKey(publicKey).setCertificate(tls.certificate).build());
  }

  /** Returns the secret that only this process and the owner of {@code peerKey} can compute. */
  ByteString getSharedSecret(ByteString peerKey) throws IOException {
    ByteString secret = secretsByPeerKey.get(peerKey);
    if (secret == null) {
      secret = computeSharedSecret(peerKey);
      if (secretsByPeerKey.size() >= MAX_CACHED_KEY_COUNT) {
        secretsByPeerKey.clear();
      }
      secretsByPeerKey.put(peerKey, secret);
    }
    return secret;
  }

  private ByteString computeSharedSecret(ByteString peerKey) throws IOException {
    if (keyPair == null) {
      throw new IOException(PeerKeys.TLS_REQUIRED);
    }
    try {
      KeyAgreement agreement = KeyAgreement.getInstance(ALGORITHM);
      agreement.init(keyPair.getPrivate());
      agreement.doPhase(
          KeyFactory.getInstance(ALGORITHM)
              .generatePublic(new X509EncodedKeySpec(peerKey.toByteArray())),
          true);
      return ByteString.copyFrom(agreement.generateSecret());
    } catch (GeneralSecurityException e) {
      throw new IOException("the peer key is not a valid " + ALGORITHM + " public key", e);
    }
  }
}
