package io.orgledger.acceptance.fault;

import io.orgledger.acceptance.workload.Tasks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One direction of a peer connection, whose messages can be held and delivered late. The receiver
 * gets a bare acknowledgement for each held message, so that it keeps using the other direction.
 *
 * <p>A frame is a 32-bit length, that many bytes and a 32-bit checksum. An acknowledgement is only
 * a length of -1.
 */
final class MessageHoldingStream extends OutputStream {
  private static final byte[] ACKNOWLEDGEMENT = {-1, -1, -1, -1};
  private static final long POLL_MILLIS = 10;

  private final OutputStream receiver;
  private final BooleanSupplier isHeld;
  private final ByteArrayOutputStream heldFrames = new ByteArrayOutputStream();
  private CompletableFuture<Void> release = CompletableFuture.completedFuture(null);
  private ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES);
  private int exemptFrameCount;

  /** Holds frames while {@code isHeld} is true, except for the first {@code exemptFrameCount}. */
  MessageHoldingStream(OutputStream receiver, int exemptFrameCount, BooleanSupplier isHeld) {
    this.receiver = receiver;
    this.exemptFrameCount = exemptFrameCount;
    this.isHeld = isHeld;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int index = offset; index < offset + length; index++) {
      if (frame.put(bytes[index]).hasRemaining()) {
        continue;
      }
      if (frame.capacity() == Integer.BYTES && frame.getInt(0) >= 0) {
        frame = ByteBuffer.allocate(frame.getInt(0) + 2 * Integer.BYTES).put(frame.array());
      } else {
        writeFrame(frame.array());
        frame = ByteBuffer.allocate(Integer.BYTES);
      }
    }
  }

  private synchronized void writeFrame(byte[] bytes) throws IOException {
    if (bytes.length == ACKNOWLEDGEMENT.length) {
      receiver.write(bytes);
    } else if (exemptFrameCount > 0) {
      exemptFrameCount--;
      receiver.write(bytes);
    } else if (heldFrames.size() == 0 && !isHeld.getAsBoolean()) {
      receiver.write(bytes);
    } else {
      if (heldFrames.size() == 0) {
        release = Tasks.startTask(this::releaseFrames);
      }
      heldFrames.write(bytes);
      receiver.write(ACKNOWLEDGEMENT);
    }
  }

  private void releaseFrames() {
    while (isHeld.getAsBoolean()) {
      Tasks.sleepMillis(POLL_MILLIS);
    }
    synchronized (this) {
      try {
        heldFrames.writeTo(receiver);
      } catch (IOException e) {
        // The receiver has closed the connection, so the next write fails too.
      }
      heldFrames.reset();
    }
  }

  /** Blocks until the held frames are delivered. */
  @Override
  public void close() throws IOException {
    release.join();
    receiver.close();
  }
}
