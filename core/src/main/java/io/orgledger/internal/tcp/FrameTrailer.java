package io.orgledger.internal.tcp;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import javax.crypto.Mac;

/** Computes the bytes that follow each frame in one direction of a connection. */
sealed interface FrameTrailer {
  int getByteCount();

  /** Must be called once for each frame, in order. */
  byte[] computeTrailer(byte[] bytes, int offset, int length);

  /** Inside TLS, which detects a changed or replayed frame itself. */
  final class None implements FrameTrailer {
    private static final byte[] NO_BYTES = {};

    @Override
    public int getByteCount() {
      return 0;
    }

    @Override
    public byte[] computeTrailer(byte[] bytes, int offset, int length) {
      return NO_BYTES;
    }
  }

  /** A big-endian CRC-32C, for the handshake. */
  final class Checksum implements FrameTrailer {
    @Override
    public int getByteCount() {
      return Integer.BYTES;
    }

    @Override
    public byte[] computeTrailer(byte[] bytes, int offset, int length) {
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, offset, length);
      return ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array();
    }
  }

  /** A MAC of the frame's sequence number and bytes, so no frame can be changed or replayed. */
  final class SequencedMac implements FrameTrailer {
    private static final int MAC_BYTES = 16;

    private final Mac mac;
    private long sequence;

    SequencedMac(Mac mac) {
      this.mac = mac;
    }

    @Override
    public int getByteCount() {
      return MAC_BYTES;
    }

    @Override
    public byte[] computeTrailer(byte[] bytes, int offset, int length) {
      mac.update(ByteBuffer.allocate(Long.BYTES).putLong(sequence++).array());
      mac.update(bytes, offset, length);
      return Arrays.copyOf(mac.doFinal(), MAC_BYTES);
    }
  }
}
