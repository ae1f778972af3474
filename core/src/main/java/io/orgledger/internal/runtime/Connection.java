package io.orgledger.internal.runtime;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated, ordered stream of messages with bounded queues. Its public methods and its
 * listener belong to the protocol thread; encoding, decoding and I/O run on the network thread.
 *
 * @param <T> the type of the received messages
 */
public final class Connection<T> implements FrameChannel {
  static final int MAX_FRAME_BYTES = 64 << 20;

  private static final long MAX_QUEUED_BYTES = 32 << 20;
  private static final long MAX_TOTAL_QUEUED_BYTES = 96 << 20;

  /** Usable whatever the other connections hold, so that a stalled peer cannot block pings. */
  private static final long RESERVED_QUEUE_BYTES = 64 << 10;

  /** Decoded messages take about five times this much heap, for each connection. */
  private static final long MAX_UNDELIVERED_BYTES = 512 << 10;

  /**
   * Received bytes after which the protocol thread turns to its other events. Otherwise a commit
   * and its answers would wait behind the whole backlog, and the thread would then idle.
   */
  private static final long MAX_DELIVERED_BYTES_PER_TURN = 32 << 10;

  /** Urgent messages beyond this many wait in order with the others. */
  private static final int MAX_URGENT_COUNT = 64;

  /** The heap that a queued message needs beyond its encoded size. */
  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  private final EventLoop loop;
  private final Listener<T> listener;
  private final AtomicLong totalQueuedBytes;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong undeliveredBytes = new AtomicLong();
  private final AtomicInteger urgentCount = new AtomicInteger();
  private final Promise<Void> closed = Promise.promise();

  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();

  // Protocol thread.
  private List<MessageLite> turnMessages = new ArrayList<>();

  // Network thread.
  private final List<MessageLite> unsentMessages = new ArrayList<>();
  private @Nullable FrameSocket socket;
  private boolean finishing;

  /** A call of the listener. {@code byteCount} is positive. */
  private record Delivery(long byteCount, Runnable call) {}

  /** Why a connection ended. Only after {@code LOST} may the other side have received a message. */
  public enum CloseCause {
    /** Nothing listens at the address. */
    REFUSED,
    /** The connection or its handshake failed or timed out. */
    UNREACHABLE,
    /** The two sides have different secrets. */
    DENIED,
    /** An authenticated connection closed or stalled. */
    LOST
  }

  /** Receives the events of one connection. */
  public interface Listener<T> {
    /** Runs on the network thread; an exception closes the connection. */
    T decodeFrame(byte[] frame) throws IOException;

    /** Returns whether {@code message} overtakes all queued work. Network thread. */
    default boolean isUrgent(T message) {
      return false;
    }

    void onMessage(T message);

    /** Called once, after the last message. */
    void onClosed(CloseCause cause, String reason);
  }

  Connection(
      EventLoop loop,
      AtomicLong totalQueuedBytes,
      Function<FrameChannel, Listener<T>> listenerFactory) {
    this.loop = loop;
    this.totalQueuedBytes = totalQueuedBytes;
    listener = listenerFactory.apply(this);
  }

  @Override
  public boolean send(MessageLite message) {
    long queued = queuedBytes.get();
    if (message.getSerializedSize() > MAX_FRAME_BYTES
        || queued > MAX_QUEUED_BYTES
        || (queued > RESERVED_QUEUE_BYTES && totalQueuedBytes.get() > MAX_TOTAL_QUEUED_BYTES)) {
      return false;
    }
    addQueuedBytes(getQueueBytes(message));
    if (turnMessages.isEmpty()) {
      loop.execute(this::flush);
    }
    turnMessages.add(message);
    return true;
  }

  @Override
  public void flush() {
    if (turnMessages.isEmpty()) {
      return;
    }
    List<MessageLite> messages = turnMessages;
    turnMessages = new ArrayList<>();
    loop.getNetworkContext()
        .runOnContext(
            unused -> {
              unsentMessages.addAll(messages);
              writeUnsentMessages();
            });
  }

  @Override
  public void close(String reason) {
    loop.getNetworkContext().runOnContext(unused -> reportClosed(CloseCause.UNREACHABLE, reason));
  }

  /** Starts the traffic on {@code authenticatedSocket}. Network thread. */
  void attachSocket(FrameSocket authenticatedSocket, int maxFrameBytes) {
    if (closed.future().isComplete()) {
      authenticatedSocket.close("closed during the handshake");
      return;
    }
    socket = authenticatedSocket;
    authenticatedSocket.setAuthenticated(maxFrameBytes);
    authenticatedSocket.setFrameHandler(frame -> deliverFrame(authenticatedSocket, frame));
    authenticatedSocket.getCloseReason().onSuccess(reason -> reportClosed(CloseCause.LOST, reason));
    writeUnsentMessages();
    if (finishing) {
      authenticatedSocket.closeOutput();
    }
  }

  /**
   * Sends what is queued and then end-of-stream, upon which the other side closes. Network thread.
   */
  void finishOutput() {
    finishing = true;
    if (socket != null) {
      socket.closeOutput();
    }
  }

  Future<Void> getClosedFuture() {
    return closed.future();
  }

  /** Ends the connection; only the first call has an effect. Network thread. */
  void reportClosed(CloseCause cause, String reason) {
    if (closed.tryComplete()) {
      CloseCause finalCause = socket == null ? cause : CloseCause.LOST;
      if (socket != null) {
        socket.close(reason);
      }
      writeUnsentMessages();
      queueDelivery(MESSAGE_OVERHEAD_BYTES, () -> listener.onClosed(finalCause, reason));
    }
  }

  private void writeUnsentMessages() {
    boolean isClosed = closed.future().isComplete();
    if (unsentMessages.isEmpty() || (socket == null && !isClosed)) {
      return;
    }
    long byteCount = sumQueueBytes(unsentMessages);
    List<MessageLite> messages = List.copyOf(unsentMessages);
    unsentMessages.clear();
    if (socket == null || isClosed) {
      addQueuedBytes(-byteCount);
    } else {
      socket.writeFrames(messages).onComplete(result -> addQueuedBytes(-byteCount));
    }
  }

  private void deliverFrame(FrameSocket source, byte[] frame) throws IOException {
    T message = listener.decodeFrame(frame);
    if (listener.isUrgent(message) && urgentCount.get() < MAX_URGENT_COUNT) {
      urgentCount.incrementAndGet();
      loop.executeUrgently(
          () -> {
            urgentCount.decrementAndGet();
            listener.onMessage(message);
          });
      return;
    }
    long byteCount = (long) frame.length + MESSAGE_OVERHEAD_BYTES;
    if (queueDelivery(byteCount, () -> listener.onMessage(message)) > MAX_UNDELIVERED_BYTES) {
      source.setPaused(true);
    }
  }

  /** Returns the undelivered bytes. One {@link #runDeliveries} is pending while there are any. */
  private long queueDelivery(long byteCount, Runnable call) {
    deliveries.add(new Delivery(byteCount, call));
    long totalBytes = undeliveredBytes.addAndGet(byteCount);
    if (totalBytes == byteCount) {
      loop.execute(this::runDeliveries);
    }
    return totalBytes;
  }

  private void runDeliveries() {
    long turnBytes = 0;
    long remainingBytes;
    do {
      Delivery delivery = deliveries.remove();
      turnBytes += delivery.byteCount();
      remainingBytes = undeliveredBytes.addAndGet(-delivery.byteCount());
      if (remainingBytes <= MAX_UNDELIVERED_BYTES
          && remainingBytes + delivery.byteCount() > MAX_UNDELIVERED_BYTES) {
        loop.getNetworkContext().runOnContext(unused -> requireNonNull(socket).setPaused(false));
      }
      delivery.call().run();
    } while (remainingBytes > 0 && turnBytes < MAX_DELIVERED_BYTES_PER_TURN && !loop.isStopped());
    if (remainingBytes > 0) {
      loop.execute(this::runDeliveries);
    }
  }

  private void addQueuedBytes(long byteCount) {
    queuedBytes.addAndGet(byteCount);
    totalQueuedBytes.addAndGet(byteCount);
  }

  private static long sumQueueBytes(List<MessageLite> messages) {
    long byteCount = 0;
    for (MessageLite message : messages) {
      byteCount += getQueueBytes(message);
    }
    return byteCount;
  }

  private static long getQueueBytes(MessageLite message) {
    return (long) message.getSerializedSize() + MESSAGE_OVERHEAD_BYTES;
  }
}
