package io.orgledger.internal.tcp;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.loop.Channels;
import io.orgledger.internal.loop.Futures;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Frames on a socket, each a big-endian 32-bit length, that many bytes, and a {@link FrameTrailer}.
 * The checksum of TCP misses some damage, which a handoff would then store. Network thread only.
 *
 * <p>TCP retransmits with exponential backoff, so a connection stays dead long after a partition
 * heals. Each side therefore answers received bytes within three ticks, by a bare length of -1 if
 * it has nothing else to send, and closes a connection whose writes stay unanswered. Time is
 * counted in ticks, so a pause of this process does not count as a timeout of the other side.
 */
final class FrameSocket {
  static final long TICK_MILLIS = 250;
  static final int ACKNOWLEDGEMENT = -1;

  private static final int STALL_TICK_COUNT = 8;

  /**
   * A side that has sent frames waits this long for another, which saves a bare acknowledgement.
   */
  private static final int ACKNOWLEDGEMENT_TICK_COUNT = 3;

  private static final int HANDSHAKE_TICK_COUNT = 20;
  private static final int MAX_HANDSHAKE_FRAME_BYTES = 256;

  /** A frame holds memory, so this much of it must arrive within each stall timeout. */
  private static final int MIN_FRAME_PROGRESS_BYTES = 16 << 10;

  /** Small messages take five times their size once decoded, and a batch of them is bounded. */
  private static final int DECODED_BATCH_FACTOR = 5;

  private final NetSocketInternal socket;
  private final InetAddress remoteIpAddress;
  private final Promise<String> closeReason = Promise.promise();
  private final ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);
  private final AtomicLong receivedBytes = new AtomicLong();
  private FrameTrailer inputTrailer = new FrameTrailer.Checksum();
  private FrameTrailer outputTrailer = new FrameTrailer.Checksum();
  private ByteBuffer trailer = ByteBuffer.allocate(inputTrailer.getByteCount());
  private @Nullable ByteBuffer frame;
  private MemoryBudget.@Nullable Account frameAccount;
  private MemoryBudget.@Nullable Reservation frameReservation;

  /** The bytes after a header whose frame waits for memory. Reading is paused meanwhile. */
  private @Nullable ByteBuf waitingBytes;

  /** The position in the pipeline from which a write bypasses {@link #startTls}. */
  private @Nullable ChannelHandlerContext outsideTls;

  private int frameProgressPosition;
  private int frameWaitTickCount;
  private FrameHandler frameHandler = unused -> close("unexpected frame");
  private int maxFrameBytes = MAX_HANDSHAKE_FRAME_BYTES;
  private Runnable onAuthenticated = () -> {};
  private boolean authenticated;
  private boolean paused;
  private boolean outputClosed;
  private boolean acknowledgementDue;
  private boolean awaitingAnswer;
  private int waitTickCount;
  private int acknowledgementWaitTickCount;

  /** Receives each frame. An exception closes the socket. */
  interface FrameHandler {
    void handleFrame(byte[] frame) throws IOException;
  }

  FrameSocket(NetSocket socket) {
    this.socket = (NetSocketInternal) socket;
    remoteIpAddress =
        NetUtil.createInetAddressFromIpAddressString(socket.remoteAddress().hostAddress());
    this.socket.messageHandler(message -> readBytes((ByteBuf) message));
    socket.exceptionHandler(error -> close(Futures.describeError(error)));
    socket.closeHandler(unused -> closeReason.tryComplete("closed by the other side"));
    closeReason.future().onSuccess(reason -> discardFrame());
  }

  /** Returns the IP address of the other side. */
  InetAddress getRemoteIpAddress() {
    return remoteIpAddress;
  }

  /** Returns a future that completes with the reason when the socket closes. */
  Future<String> getCloseReason() {
    return closeReason.future();
  }

  /** See {@link FrameChannel#getReceivedBytes}. Any thread. */
  long getReceivedBytes() {
    return receivedBytes.get();
  }

  void setFrameHandler(FrameHandler frameHandler) {
    this.frameHandler = frameHandler;
  }

  /** Returns the next frame, inside the call that reads it. A further one closes the socket. */
  <T> Future<T> readHandshakeFrame(Parser<T> parser) {
    Promise<T> message = Promise.promise();
    frameHandler =
        bytes -> {
          frameHandler = unused -> close("a frame before the end of the handshake");
          message.complete(parser.parseFrom(bytes));
        };
    return message.future();
  }

  /** Returns the outcome of {@code step}, which never completes if the socket has closed first. */
  <T> Future<T> whileOpen(Future<T> step) {
    return step.transform(
        outcome -> closeReason.future().isComplete() ? Promise.<T>promise().future() : step);
  }

  /**
   * Puts all later frames inside TLS, without trailers. The result completes after the TLS
   * handshake and before the first of those frames. A failure only closes the socket.
   */
  Future<Void> startTls(SslHandler handler) {
    // The ticks bound the handshake, and do not count a pause of this process.
    handler.setHandshakeTimeoutMillis(0);
    Promise<Void> started = Promise.promise();
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              if (!handshake.isSuccess()) {
                close("the TLS handshake failed: " + Futures.describeError(handshake.cause()));
              } else if (frame != null || header.position() > 0) {
                // Anyone on the path could have inserted that start of a frame.
                close("plaintext before the TLS handshake");
              } else {
                setTrailers(new FrameTrailer.None(), new FrameTrailer.None());
                started.complete();
              }
            });
    ChannelPipeline pipeline = socket.channelHandlerContext().pipeline();
    String readerName = socket.channelHandlerContext().name();
    var decoder = new AcknowledgementDecoder(this::recordAnswer);
    outsideTls = pipeline.addBefore(readerName, null, decoder).context(decoder);
    pipeline.addBefore(readerName, null, handler);
    return started.future();
  }

  /** Applies to all later frames. No frame may be partly read. */
  void setTrailers(FrameTrailer input, FrameTrailer output) {
    inputTrailer = input;
    outputTrailer = output;
    trailer = ByteBuffer.allocate(input.getByteCount());
  }

  void setAuthenticationListener(Runnable onAuthenticated) {
    this.onAuthenticated = onAuthenticated;
  }

  /** Ends the handshake's limits on time and frame size. */
  void setAuthenticated(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
    authenticated = true;
    receivedBytes.set(0);
    onAuthenticated.run();
    awaitingAnswer = false;
    waitTickCount = 0;
    acknowledgementWaitTickCount = 0;
  }

  /** Reserves each later frame in {@code account} before it is allocated. */
  void setFrameAccount(MemoryBudget.Account account) {
    frameAccount = account;
  }

  /** Passes the reservation of the frame that is being handled to the caller. */
  MemoryBudget.Reservation takeFrameReservation() {
    MemoryBudget.Reservation reservation = requireNonNull(frameReservation);
    frameReservation = null;
    return reservation;
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    updateReading();
  }

  private boolean isReadingPaused() {
    return paused || waitingBytes != null;
  }

  private void updateReading() {
    if (isReadingPaused()) {
      socket.pause();
    } else {
      socket.resume();
    }
  }

  /** Writes one frame for each message, with one system call. */
  ChannelFuture writeFrames(List<? extends MessageLite> messages) {
    int totalBytes = 0;
    for (MessageLite message : messages) {
      totalBytes += Integer.BYTES + message.getSerializedSize() + outputTrailer.getByteCount();
    }
    byte[] bytes = new byte[totalBytes];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      for (MessageLite message : messages) {
        output.writeFixed32NoTag(Integer.reverseBytes(message.getSerializedSize()));
        int offset = output.getTotalBytesWritten();
        message.writeTo(output);
        output.writeRawBytes(
            outputTrailer.computeTrailer(bytes, offset, message.getSerializedSize()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    acknowledgementDue = false;
    acknowledgementWaitTickCount = ACKNOWLEDGEMENT_TICK_COUNT - 1;
    awaitingAnswer = true;
    return writeBytes(Unpooled.wrappedBuffer(bytes));
  }

  /** Bypasses the queue of Vert.x, since {@link Connection} bounds the unwritten bytes itself. */
  private ChannelFuture writeBytes(ByteBuf bytes) {
    return socket.channelHandlerContext().writeAndFlush(bytes);
  }

  /** Sends end-of-stream. Unlike a close, this cannot reset the connection and lose sent bytes. */
  void closeOutput() {
    outputClosed = true;
    writeBytes(Unpooled.EMPTY_BUFFER)
        .addListener(
            result -> ((DuplexChannel) socket.channelHandlerContext().channel()).shutdownOutput());
  }

  /** Closes at once, without waiting for unsent bytes. */
  void close(String reason) {
    if (closeReason.tryComplete(reason)) {
      Channels.abortChannel(socket.channelHandlerContext().channel());
    }
  }

  /** Runs every {@link #TICK_MILLIS}. */
  void runTick() {
    if (!authenticated) {
      if (++waitTickCount > HANDSHAKE_TICK_COUNT) {
        close("no handshake within " + HANDSHAKE_TICK_COUNT * TICK_MILLIS + " ms");
      }
      return;
    }
    if (acknowledgementDue && acknowledgementWaitTickCount > 0) {
      acknowledgementWaitTickCount--;
    } else if ((acknowledgementDue || isReadingPaused()) && !outputClosed) {
      // A paused reader is alive: it keeps acknowledging, and cannot see the other side's answers.
      acknowledgementDue = false;
      writeAcknowledgement();
    }
    if (frame != null && frame.position() - frameProgressPosition >= MIN_FRAME_PROGRESS_BYTES) {
      frameProgressPosition = frame.position();
      frameWaitTickCount = 0;
    }
    if (awaitingAnswer && !isReadingPaused() && ++waitTickCount > STALL_TICK_COUNT) {
      close("no acknowledgement within " + STALL_TICK_COUNT * TICK_MILLIS + " ms");
    } else if (frame != null && !paused && ++frameWaitTickCount > STALL_TICK_COUNT) {
      close("a frame stalled for " + STALL_TICK_COUNT * TICK_MILLIS + " ms");
    }
  }

  private void writeAcknowledgement() {
    ByteBuf bytes = Unpooled.copyInt(ACKNOWLEDGEMENT);
    if (outsideTls == null) {
      writeBytes(bytes);
    } else {
      outsideTls.writeAndFlush(bytes, outsideTls.voidPromise());
    }
  }

  private void recordAnswer() {
    if (authenticated) {
      awaitingAnswer = false;
      waitTickCount = 0;
    }
  }

  private void readBytes(ByteBuf bytes) {
    try {
      recordAnswer();
      while (bytes.isReadable() && !closeReason.future().isComplete()) {
        if (frame == null && fillBuffer(header, bytes)) {
          int length = header.flip().getInt();
          header.clear();
          if (length != ACKNOWLEDGEMENT && !tryStartFrame(length)) {
            waitForMemory(length, bytes.retain());
            return;
          }
        }
        if (frame != null) {
          acknowledgementDue = true;
          receivedBytes.addAndGet(Math.min(frame.remaining(), bytes.readableBytes()));
          if (fillBuffer(frame, bytes) && fillBuffer(trailer, bytes)) {
            byte[] completeFrame = frame.array();
            frame = null;
            if (!MessageDigest.isEqual(
                trailer.array(),
                inputTrailer.computeTrailer(completeFrame, 0, completeFrame.length))) {
              throw new IOException(
                  "MAC or checksum mismatch in a frame of " + completeFrame.length + " bytes");
            }
            trailer.clear();
            frameHandler.handleFrame(completeFrame);
          }
        }
      }
    } catch (IOException e) {
      close(Futures.describeError(e));
    } finally {
      bytes.release();
    }
  }

  private boolean tryStartFrame(int length) throws IOException {
    if (length < 0 || length > maxFrameBytes) {
      throw new IOException(
          "frame length "
              + Integer.toUnsignedString(length)
              + " exceeds the limit of "
              + maxFrameBytes
              + " bytes; the other side may use another protocol or TLS setting");
    }
    if (frameAccount != null) {
      frameReservation = frameAccount.selectBySize(length).tryReserve(estimateHeapBytes(length));
      if (frameReservation == null) {
        return false;
      }
    }
    allocateFrame(length);
    return true;
  }

  private void allocateFrame(int length) {
    frame = ByteBuffer.allocate(length);
    frameProgressPosition = 0;
    frameWaitTickCount = 0;
  }

  private void waitForMemory(int length, ByteBuf remainingBytes) {
    waitingBytes = remainingBytes;
    updateReading();
    requireNonNull(frameAccount)
        .selectBySize(length)
        .reserveAsync(
            estimateHeapBytes(length),
            this::executeOnSocketThread,
            reservation -> {
              if (waitingBytes == null) {
                reservation.release();
                return;
              }
              waitingBytes = null;
              frameReservation = reservation;
              allocateFrame(length);
              readBytes(remainingBytes);
              updateReading();
            });
  }

  private void executeOnSocketThread(Runnable task) {
    try {
      socket.channelHandlerContext().executor().execute(task);
    } catch (RejectedExecutionException e) {
      // The replica has closed, and its memory budget is no longer used.
    }
  }

  private void discardFrame() {
    frame = null;
    if (frameReservation != null) {
      takeFrameReservation().release();
    }
    if (waitingBytes != null) {
      waitingBytes.release();
      waitingBytes = null;
    }
  }

  /** Returns the heap of a frame and its decoded message. */
  private static long estimateHeapBytes(int length) {
    return Math.max(
        2 * MemoryBudget.getArrayBytes(length),
        (long) DECODED_BATCH_FACTOR * Math.min(length, ClientProtocol.MAX_BATCH_BYTES));
  }

  /** Copies as many bytes as fit, and returns whether {@code target} is full. */
  private static boolean fillBuffer(ByteBuffer target, ByteBuf source) {
    int byteCount = Math.min(target.remaining(), source.readableBytes());
    source.readBytes(target.array(), target.arrayOffset() + target.position(), byteCount);
    return !target.position(target.position() + byteCount).hasRemaining();
  }
}
