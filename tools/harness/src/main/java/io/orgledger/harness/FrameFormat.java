package io.orgledger.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;

/**
 * What the handshake of one peer connection has selected. After it, each direction has frames with
 * trailers or TLS records, and bare acknowledgements between those.
 */
final class FrameFormat {
  static final int CHECKSUM_BYTES = 4;

  private static final int MAC_BYTES = 16;
  private static final String MAC_MARKER = "framemac";

  // The types of TLS records. The first byte of a frame's length is at most 4.
  private static final int CHANGE_CIPHER_SPEC = 20;
  private static final int APPLICATION_DATA = 23;

  private static final int RECORD_HEADER_BYTES = 5;
  private static final int RECORD_LENGTH_OFFSET = 3;

  private int macOfferCount;
  private boolean hasInitiatorEncrypted;

  /** Returns whether the next bytes of {@code bytes} start a TLS record. */
  static boolean isTlsRecord(ByteBuf bytes) {
    int type = bytes.getUnsignedByte(bytes.readerIndex());
    return type >= CHANGE_CIPHER_SPEC && type <= APPLICATION_DATA;
  }

  /**
   * Returns the size of the TLS record in {@code bytes}, or of its header if that is incomplete.
   */
  static int getTlsRecordBytes(ByteBuf bytes) {
    return bytes.isReadable(RECORD_HEADER_BYTES)
        ? RECORD_HEADER_BYTES + bytes.getUnsignedShort(bytes.readerIndex() + RECORD_LENGTH_OFFSET)
        : RECORD_HEADER_BYTES;
  }

  /** Must get the first frame of each direction, which has that side's nonce. */
  void recordFirstFrame(ByteBuf frame) {
    if (frame.toString(ISO_8859_1).contains(MAC_MARKER)) {
      macOfferCount++;
    }
  }

  /** Must get each TLS record of the side that opened the connection. */
  void recordInitiatorRecord(ByteBuf record) {
    hasInitiatorEncrypted |= record.getUnsignedByte(record.readerIndex()) == APPLICATION_DATA;
  }

  /**
   * Returns whether the acceptor's TLS records may have messages. In TLS 1.3 the initiator's first
   * encrypted record follows the acceptor's last handshake record, and precedes its first message.
   */
  boolean hasAcceptorFinishedTlsHandshake() {
    return hasInitiatorEncrypted;
  }

  /** Returns the size of each trailer after the handshake. Earlier releases offer no MAC. */
  int getTrailerBytes() {
    return macOfferCount == 2 ? MAC_BYTES : CHECKSUM_BYTES;
  }
}
