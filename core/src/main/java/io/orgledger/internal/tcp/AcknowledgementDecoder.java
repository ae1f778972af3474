package io.orgledger.internal.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/**
 * Removes the bare acknowledgements of {@link FrameSocket} from between TLS records. They show that
 * the path works, as those of TCP do, and have no content. Outside TLS they cost no record, and a
 * fault test's proxy can hold one direction's records while the other direction keeps working.
 */
final class AcknowledgementDecoder extends ByteToMessageDecoder {
  /** A record starts with its type, which is never 0xff, two bytes of version and two of length. */
  private static final int RECORD_HEADER_BYTES = 5;

  private static final int RECORD_LENGTH_OFFSET = 3;

  private final Runnable onAcknowledgement;

  /** The bytes of the current record that have not been passed on. */
  private int remainingRecordBytes;

  AcknowledgementDecoder(Runnable onAcknowledgement) {
    this.onAcknowledgement = onAcknowledgement;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (remainingRecordBytes == 0) {
      int offset = input.readerIndex();
      if (input.isReadable(Integer.BYTES) && input.getInt(offset) == FrameSocket.ACKNOWLEDGEMENT) {
        input.skipBytes(Integer.BYTES);
        onAcknowledgement.run();
        return;
      }
      if (!input.isReadable(RECORD_HEADER_BYTES)) {
        return;
      }
      remainingRecordBytes =
          RECORD_HEADER_BYTES + input.getUnsignedShort(offset + RECORD_LENGTH_OFFSET);
    }
    int byteCount = Math.min(remainingRecordBytes, input.readableBytes());
    remainingRecordBytes -= byteCount;
    output.add(input.readRetainedSlice(byteCount));
  }
}
