package io.orgledger.emulator.storage;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** The MD5 and CRC32C of a body, computed by the caller to keep them off the commit thread. */
public record BodyDigest(long md5High, long md5Low, int checksum) {
  static final BodyDigest NONE = new BodyDigest(0, 0, 0);

  public static BodyDigest compute(ByteBuf body) {
    ByteBuffer md5 = ByteBuffer.wrap(computeHash("MD5", body));
    return new BodyDigest(md5.getLong(), md5.getLong(), computeChecksum(new CRC32C(), body));
  }

  public static byte[] computeHash(String algorithm, ByteBuf body) {
    try {
      MessageDigest digest = MessageDigest.getInstance(algorithm);
      for (ByteBuffer buffer : body.nioBuffers()) {
        digest.update(buffer);
      }
      return digest.digest();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalArgumentException("unknown hash algorithm " + algorithm, e);
    }
  }

  public static int computeChecksum(Checksum checksum, ByteBuf body) {
    for (ByteBuffer buffer : body.nioBuffers()) {
      checksum.update(buffer);
    }
    return (int) checksum.getValue();
  }
}
