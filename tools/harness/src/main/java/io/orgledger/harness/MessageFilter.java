package io.orgledger.harness;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Holds the messages in one direction of a peer connection. The acknowledgements pass, and each
 * held frame or TLS record is replaced by one, so the connection goes on carrying the other
 * direction.
 */
final class MessageFilter extends ChannelInboundHandlerAdapter {
  private static final int ACKNOWLEDGEMENT = -1;

  /** The challenge and the result. */
  private static final int HANDSHAKE_REPLY_COUNT = 2;

  private static final int HANDSHAKE_REQUEST_COUNT = 1;

  // Netty's frame decoders would read on after a partial frame, although the connection is blocked.
  private final ByteBuf receivedBytes = Unpooled.buffer();
  private ByteBuf heldBytes = Unpooled.buffer();
  private final Channel destination;
  private final FrameFormat format;
  private final boolean isFromInitiator;
  private long frameCount;
  private boolean isHolding;
  private boolean isCloseHeld;

  /** Never holds the acceptor's handshake, without which the initiator could not connect. */
  MessageFilter(Channel destination, FrameFormat format, boolean isFromInitiator) {
    this.format = format;
    this.isFromInitiator = isFromInitiator;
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
      int byteCount = getNextByteCount();
      if (!receivedBytes.isReadable(byteCount)) {
        break;
      }
      if (recordMessage(receivedBytes.slice(receivedBytes.readerIndex(), byteCount)) && isHolding) {
        heldBytes.writeBytes(receivedBytes, byteCount);
        passedBytes.writeInt(ACKNOWLEDGEMENT);
      } else {
        passedBytes.writeBytes(receivedBytes, byteCount);
      }
    }
    receivedBytes.discardReadBytes();
    context.fireChannelRead(passedBytes);
  }

  /** Returns the size of the next acknowledgement, TLS record or frame. */
  private int getNextByteCount() {
    int length = receivedBytes.getInt(receivedBytes.readerIndex());
    if (length == ACKNOWLEDGEMENT) {
      return Integer.BYTES;
    }
    if (FrameFormat.isTlsRecord(receivedBytes)) {
      return FrameFormat.getTlsRecordBytes(receivedBytes);
    }
    int handshakeFrameCount = isFromInitiator ? HANDSHAKE_REQUEST_COUNT : HANDSHAKE_REPLY_COUNT;
    // A frame is its length, its message and a trailer.
    return Integer.BYTES
        + length
        + (frameCount < handshakeFrameCount
            ? FrameFormat.CHECKSUM_BYTES
            : format.getTrailerBytes());
  }

  /** Follows the handshake, and returns whether a cut holds {@code bytes}. */
  private boolean recordMessage(ByteBuf bytes) {
    if (bytes.getInt(0) == ACKNOWLEDGEMENT) {
      return false;
    }
    if (FrameFormat.isTlsRecord(bytes)) {
      if (isFromInitiator) {
        format.recordInitiatorRecord(bytes);
      }
      return isFromInitiator || format.hasAcceptorFinishedTlsHandshake();
    }
    if (frameCount++ == 0) {
      format.recordFirstFrame(bytes);
    }
    return isFromInitiator || frameCount > HANDSHAKE_REPLY_COUNT;
  }
}
