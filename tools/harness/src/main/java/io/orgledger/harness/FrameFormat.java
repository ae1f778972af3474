package io.orgledger.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;

/** The trailer size that the handshake of one peer connection has selected. */
final class FrameFormat {
  static final int CHECKSUM_BYTES = 4;

  private static final int MAC_BYTES = 16;
  private static final String MAC_MARKER = "framemac";

  private int macOfferCount;

  /** Must get the first frame of each direction, which has that side's nonce. */
  void recordFirstFrame(ByteBuf frame) {
    if (frame.toString(ISO_8859_1).contains(MAC_MARKER)) {
      macOfferCount++;
    }
  }

  /** Returns the size of each trailer after the handshake. Earlier releases offer no MAC. */
  int getTrailerBytes() {
    return macOfferCount == 2 ? MAC_BYTES : CHECKSUM_BYTES;
  }
}
