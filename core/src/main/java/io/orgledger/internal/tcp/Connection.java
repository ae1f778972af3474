package io.orgledger.internal.tcp;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.MessageLite;
import io.netty.channel.ChannelFuture;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.loop.EventLoop;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated stream of messages, whose queues reserve from a memory budget. Messages arrive
 * in order, except that a small one may overtake large ones that are still queued. Its public
 * methods and its listener belong to the protocol thread; encoding, decoding and I/O run on the
 * network thread.
 *
 * @param <T> the type of the received messages
 */
public final class Connection<T> implements FrameChannel {
  static final int MAX_FRAME_BYTES = 64 << 20;

  /** Of small messages, which bounds their delay and what one stalled receiver can hold. */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  /** Above any batch of small items. */
  private static final int LARGE_MESSAGE_BYTES = 2 * ClientProtocol.MAX_BATCH_BYTES;

  /** Reading pauses beyond this, which leaves a backlog with its sender. */
  private static final long MAX_UNDELIVERED_BYTES = 512 << 10;

  /**
   * Received bytes after which the protocol thread turns to its other events. Otherwise a commit
   * and its answers would wait behind the whole backlog, and the thread would then idle.
   */
  private static final long MAX_DELIVERED_BYTES_PER_TURN = 32 << 10;

  /** A receiver that reads nothing for this long is disconnected, which frees its queue. */
  private static final long WRITE_TIMEOUT_SECONDS = 30;

  /** Urgent messages beyond this many wait in order with the others. */
  private static final int MAX_URGENT_COUNT = 64;

  /** The heap that a queued message needs beyond its encoded size. */
  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  private final EventLoop loop;
  private final Listener<T> listener;
  private final Accounts accounts;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong undeliveredBytes = new AtomicLong();
  private final AtomicInteger urgentCount = new AtomicInteger();
  private final Promise<Void> closed = Promise.promise();

  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  private final Set<Object> unwrittenResendKeys = ConcurrentHashMap.newKeySet();

  // Protocol thread.
  private List<Outgoing> turnMessages = new ArrayList<>();

  // Network thread.
  private final List<Outgoing> unsentMessages = new ArrayList<>();
  private final Queue<Outgoing> unsentLargeMessages = new ArrayDeque<>();
  private boolean writingLargeMessage;
  private boolean finishing;

  /** Volatile for {@link #getReceivedBytes} and {@link #hasConnected}. */
  private volatile @Nullable FrameSocket socket;

  /**
   * The memory of the connections to peers, or to clients. Input is needed to finish requests, so
   * one frame can always arrive.
   *
   * @param minOutputBytes what an output account may hold even if the budget is exhausted: the
   *     contents of a message already exist, and dropping it only causes a resend
   */
  record Accounts(
      MemoryBudget.Account input,
      MemoryBudget.Account output,
      MemoryBudget.Account largeOutput,
      long minOutputBytes) {
    static Accounts create(MemoryBudget memory, String prefix) {
      return new Accounts(
          memory.getAccount(prefix + "_input", MemoryBudget.Priority.RECLAIM),
          memory.getAccount(prefix + "_output", MemoryBudget.Priority.REQUEST),
          memory.getAccount("large_" + prefix + "_output", MemoryBudget.Priority.REQUEST),
          memory.getWorkLimitBytes() / 4);
    }
  }

  private record Outgoing(
      MessageLite message,
      MemoryBudget.Reservation reservation,
      boolean large,
      @Nullable Object resendKey) {}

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
      EventLoop loop, Accounts accounts, Function<FrameChannel, Listener<T>> listenerFactory) {
    this.loop = loop;
    this.accounts = accounts;
    listener = listenerFactory.apply(this);
  }

  @Override
  public boolean send(MessageLite message) {
    return send(message, null);
  }

  /** Also drops {@code message} while one with an equal {@code resendKey} is not fully written. */
  boolean send(MessageLite message, @Nullable Object resendKey) {
    if (resendKey != null && unwrittenResendKeys.contains(resendKey)) {
      return false;
    }
    int sizeBytes = message.getSerializedSize();
    boolean isLarge = sizeBytes > LARGE_MESSAGE_BYTES;
    if (sizeBytes > MAX_FRAME_BYTES || queuedBytes.get() > MAX_QUEUED_BYTES) {
      return false;
    }
    long heapBytes = MemoryBudget.getArrayBytes(sizeBytes) + MESSAGE_OVERHEAD_BYTES;
    MemoryBudget.Account account = isLarge ? accounts.largeOutput() : accounts.output();
    MemoryBudget.Reservation reservation = account.createReservation();
    if (account.getHeldBytes() == 0
        || account.getHeldBytes() + heapBytes <= accounts.minOutputBytes()) {
      reservation.resize(heapBytes);
    } else if (!reservation.tryResize(heapBytes)) {
      return false;
    }
    queuedBytes.addAndGet(isLarge ? 0 : heapBytes);
    if (turnMessages.isEmpty()) {
      loop.execute(this::flush);
    }
    if (resendKey != null) {
      unwrittenResendKeys.add(resendKey);
    }
    turnMessages.add(new Outgoing(message, reservation, isLarge, resendKey));
    return true;
  }

  @Override
  public void flush() {
    if (turnMessages.isEmpty()) {
      return;
    }
    List<Outgoing> messages = turnMessages;
    turnMessages = new ArrayList<>();
    loop.runOnNetworkThread(
        () -> {
          for (Outgoing outgoing : messages) {
            (outgoing.large() ? unsentLargeMessages : unsentMessages).add(outgoing);
          }
          writeUnsentMessages();
        });
  }

  @Override
  public long getReceivedBytes() {
    FrameSocket source = socket;
    return source == null ? 0 : source.getReceivedBytes();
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
    authenticatedSocket.setFrameAccount(accounts.input());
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
      writeUnsentMessages();
      socket.closeOutput();
    }
  }

  /** Returns whether the handshake has succeeded. Any thread. */
  boolean hasConnected() {
    return socket != null;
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

  /** Writes one large message at a time, so only that one is copied, and delays the small ones. */
  private void writeUnsentMessages() {
    if (closed.future().isComplete()) {
      unsentMessages.forEach(this::releaseMessage);
      unsentMessages.clear();
      unsentLargeMessages.forEach(this::releaseMessage);
      unsentLargeMessages.clear();
    }
    FrameSocket target = socket;
    if (target == null) {
      return;
    }
    if (!unsentMessages.isEmpty()) {
      List<Outgoing> messages = List.copyOf(unsentMessages);
      unsentMessages.clear();
      writeMessages(target, messages, () -> {});
    }
    while (!unsentLargeMessages.isEmpty() && (!writingLargeMessage || finishing)) {
      writingLargeMessage = true;
      writeMessages(
          target,
          List.of(unsentLargeMessages.remove()),
          () ->
              loop.getNetworkContext()
                  .runOnContext(
                      unused -> {
                        writingLargeMessage = false;
                        writeUnsentMessages();
                      }));
    }
  }

  private void writeMessages(FrameSocket target, List<Outgoing> messages, Runnable onWritten) {
    List<MessageLite> frames = new ArrayList<>(messages.size());
    List<MemoryBudget.Reservation> reservations = new ArrayList<>(messages.size());
    List<Object> resendKeys = new ArrayList<>();
    long smallBytes = 0;
    for (Outgoing outgoing : messages) {
      frames.add(outgoing.message());
      reservations.add(outgoing.reservation());
      if (outgoing.resendKey() != null) {
        resendKeys.add(outgoing.resendKey());
      }
      smallBytes += outgoing.large() ? 0 : outgoing.reservation().getByteCount();
    }
    long releasedBytes = smallBytes;
    // The reservations now cover the socket's direct buffer.
    ChannelFuture written = target.writeFrames(frames);
    Runnable completion =
        () -> {
          queuedBytes.addAndGet(-releasedBytes);
          reservations.forEach(MemoryBudget.Reservation::release);
          resendKeys.forEach(unwrittenResendKeys::remove);
          onWritten.run();
        };
    if (written.isDone()) {
      completion.run();
      return;
    }
    var timer =
        loop.getNetworkContext()
            .nettyEventLoop()
            .schedule(
                () -> target.close("a write stalled for " + WRITE_TIMEOUT_SECONDS + " s"),
                WRITE_TIMEOUT_SECONDS,
                SECONDS);
    written.addListener(
        result -> {
          timer.cancel(false);
          completion.run();
        });
  }

  private void releaseMessage(Outgoing outgoing) {
    queuedBytes.addAndGet(outgoing.large() ? 0 : -outgoing.reservation().getByteCount());
    outgoing.reservation().release();
  }

  private void deliverFrame(FrameSocket source, byte[] frame) throws IOException {
    T message = listener.decodeFrame(frame);
    MemoryBudget.Reservation reservation = source.takeFrameReservation();
    // The listener reserves what it keeps.
    Runnable delivery =
        () -> {
          reservation.release();
          listener.onMessage(message);
        };
    if (listener.isUrgent(message) && urgentCount.get() < MAX_URGENT_COUNT) {
      urgentCount.incrementAndGet();
      loop.executeUrgently(
          () -> {
            urgentCount.decrementAndGet();
            delivery.run();
          });
      return;
    }
    long byteCount = (long) frame.length + MESSAGE_OVERHEAD_BYTES;
    if (queueDelivery(byteCount, delivery) > MAX_UNDELIVERED_BYTES) {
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
}
