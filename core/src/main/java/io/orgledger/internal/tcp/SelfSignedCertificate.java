package io.orgledger.internal.tcp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.util.HexFormat;
import java.util.List;

/**
 * A new ECDSA P-256 key and its X.509 certificate. Peers compare the whole certificate with a
 * published one, so its name and validity are constants.
 *
 * <p>The JDK generates, signs and parses, but has no public API that builds a certificate. This
 * class therefore lists the fields of RFC 5280, section 4.1.
 */
record SelfSignedCertificate(PrivateKey privateKey, X509Certificate certificate) {
  private static final int INTEGER = 0x02;
  private static final int BIT_STRING = 0x03;
  private static final int OBJECT_IDENTIFIER = 0x06;
  private static final int UTF8_STRING = 0x0c;
  private static final int UTC_TIME = 0x17;
  private static final int GENERALIZED_TIME = 0x18;
  private static final int SEQUENCE = 0x30;
  private static final int SET = 0x31;

  /** DER sets this bit in a length byte that gives the size of the length. */
  private static final int LONG_LENGTH_FLAG = 0x80;

  /** 1.2.840.10045.4.3.2. */
  private static final ByteString ECDSA_WITH_SHA256 = parseHex("2a8648ce3d040302");

  /** 2.5.4.3. */
  private static final ByteString COMMON_NAME = parseHex("550403");

  static SelfSignedCertificate generate() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    KeyPair keyPair = generator.generateKeyPair();

    ByteString algorithm = encode(SEQUENCE, encode(OBJECT_IDENTIFIER, ECDSA_WITH_SHA256));
    ByteString commonName =
        encode(
            SEQUENCE,
            encode(OBJECT_IDENTIFIER, COMMON_NAME),
            encodeText(UTF8_STRING, "orgledger peer"));
    ByteString name = encode(SEQUENCE, encode(SET, commonName));
    ByteString serialNumber = encode(INTEGER, parseHex("01"));
    ByteString validity =
        encode(
            SEQUENCE,
            encodeText(UTC_TIME, "700101000000Z"),
            encodeText(GENERALIZED_TIME, "99991231235959Z"));
    ByteString publicKey = ByteString.copyFrom(keyPair.getPublic().getEncoded());
    ByteString signedFields =
        encode(SEQUENCE, serialNumber, algorithm, name, validity, name, publicKey);

    Signature signer = Signature.getInstance("SHA256withECDSA");
    signer.initSign(keyPair.getPrivate());
    signer.update(signedFields.toByteArray());
    ByteString unusedBitCount = parseHex("00");
    ByteString signature = encode(BIT_STRING, unusedBitCount, ByteString.copyFrom(signer.sign()));
    ByteString encoded = encode(SEQUENCE, signedFields, algorithm, signature);
    return new SelfSignedCertificate(
        keyPair.getPrivate(),
        (X509Certificate)
            CertificateFactory.getInstance("X.509").generateCertificate(encoded.newInput()));
  }

  /** Returns the DER value of type {@code tag} whose content is the concatenated {@code parts}. */
  private static ByteString encode(int tag, ByteString... parts) {
    ByteString content = ByteString.copyFrom(List.of(parts));
    ByteString.Output header = ByteString.newOutput();
    header.write(tag);
    int length = content.size();
    if (length < LONG_LENGTH_FLAG) {
      header.write(length);
    } else {
      int byteCount = (BigInteger.valueOf(length).bitLength() + Byte.SIZE - 1) / Byte.SIZE;
      header.write(LONG_LENGTH_FLAG | byteCount);
      for (int index = byteCount - 1; index >= 0; index--) {
        header.write(length >>> (index * Byte.SIZE));
      }
    }
    return header.toByteString().concat(content);
  }

  private static ByteString encodeText(int tag, String text) {
    return encode(tag, ByteString.copyFrom(text, US_ASCII));
  }

  private static ByteString parseHex(String hex) {
    return ByteString.copyFrom(HexFormat.of().parseHex(hex));
  }
}
