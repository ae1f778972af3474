package io.orgledger.harness;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Holds the messages in one direction of a peer connection. The acknowledgements pass, and each
 * held message is replaced by one, so the connection goes on carrying the other direction.
 */
final class MessageFilter extends ChannelInboundHandlerAdapter {
  private static final int ACKNOWLEDGEMENT = -1;

  // Netty's frame decoders would read on after a partial frame, although the connection is blocked.
  private final ByteBuf receivedBytes = Unpooled.buffer();
  private ByteBuf heldBytes = Unpooled.buffer();
  private final Channel destination;
  private final FrameFormat format;
  private final int handshakeFrameCount;
  private final int exemptFrameCount;
  private long frameCount;
  private boolean isHolding;
  private boolean isCloseHeld;

  /** Never holds the first {@code exemptFrameCount} messages. */
  MessageFilter(
      Channel destination, FrameFormat format, int handshakeFrameCount, int exemptFrameCount) {
    this.format = format;
    this.handshakeFrameCount = handshakeFrameCount;
    this.exemptFrameCount = exemptFrameCount;
    this.destination = destination;
  }

  void setHolding(boolean holding) {
    isHolding = holding;
    if (!holding && heldBytes.isReadable()) {
      // The pipeline of a closed channel has no handlers left.
      destination
          .writeAndFlush(heldBytes)
          .addListener(
              isCloseHeld ? ChannelFutureListener.CLOSE : ChannelFutureListener.CLOSE_ON_FAILURE);
      heldBytes = Unpooled.buffer();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isCloseHeld = heldBytes.isReadable();
    if (!isCloseHeld) {
      context.fireChannelInactive();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object data) {
    receivedBytes.writeBytes((ByteBuf) data);
    ((ByteBuf) data).release();
    ByteBuf passedBytes = Unpooled.buffer();
    while (receivedBytes.isReadable(Integer.BYTES)) {
      int length = receivedBytes.getInt(receivedBytes.readerIndex());
      int trailerBytes =
          frameCount < handshakeFrameCount ? FrameFormat.CHECKSUM_BYTES : format.getTrailerBytes();
      // A frame is its length, its message and a trailer.
      int byteCount = Integer.BYTES + (length == ACKNOWLEDGEMENT ? 0 : length + trailerBytes);
      if (!receivedBytes.isReadable(byteCount)) {
        break;
      }
      if (length != ACKNOWLEDGEMENT && frameCount == 0) {
        format.recordFirstFrame(receivedBytes.slice(receivedBytes.readerIndex(), byteCount));
      }
      if (length != ACKNOWLEDGEMENT && ++frameCount > exemptFrameCount && isHolding) {
        heldBytes.writeBytes(receivedBytes, byteCount);
        passedBytes.writeInt(ACKNOWLEDGEMENT);
      } else {
        passedBytes.writeBytes(receivedBytes, byteCount);
      }
    }
    receivedBytes.discardReadBytes();
    context.fireChannelRead(passedBytes);
  }
}
