package io.orgledger.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.MessageLite;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import io.orgledger.internal.proto.ClientFrame;
import io.orgledger.internal.tcp.Connection.CloseCause;
import io.orgledger.internal.tcp.Connection.Listener;
import io.orgledger.internal.tcp.FrameChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of a client's connection to a replica. Frames arrive in order, and none arrives after one
 * that was lost.
 *
 * @param <T> the type of the received frames
 */
final class ConnectionEnd<T> implements FrameChannel {
  private static final long NEVER = Long.MIN_VALUE;

  /**
   * The time after which the production transport closes a connection that acknowledges nothing.
   */
  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** The longest time for which the production transport delays an acknowledgement. */
  private static final long ACKNOWLEDGEMENT_DELAY_NANOS = MILLISECONDS.toNanos(750);

  private final SimulatedWorld world;
  private final SimulatedProcess process;
  private final Class<T> frameType;
  private final Listener<T> listener;
  private final List<MessageLite> framesBeforeHandshake = new ArrayList<>();
  private @Nullable ConnectionEnd<?> peer;
  private long lastArrivalNanos;

  private long unacknowledgedSinceNanos = NEVER;
  private boolean hasDeliveredFrame;
  private boolean checkPending;
  private boolean stalled;
  private boolean closed;

  ConnectionEnd(
      SimulatedWorld world,
      SimulatedProcess process,
      Class<T> frameType,
      Function<FrameChannel, Listener<T>> listenerFactory) {
    this.world = world;
    this.process = process;
    this.frameType = frameType;
    listener = listenerFactory.apply(this);
    process.getConnectionEnds().add(this);
  }

  /** Completes the handshake at this end. */
  void attachPeer(ConnectionEnd<?> newPeer) {
    peer = newPeer;
    if (closed) {
      sendClose();
    } else {
      framesBeforeHandshake.forEach(this::send);
    }
    framesBeforeHandshake.clear();
  }

  /** Closes this end unless its handshake is complete. */
  void failHandshake(CloseCause cause, String reason) {
    if (peer == null) {
      reportClosed(cause, reason);
    }
  }

  @Override
  public boolean send(MessageLite frame) {
    if (peer == null) {
      framesBeforeHandshake.add(frame);
    } else if (!closed) {
      process.chargeCpu(process.getCosts().packetNanos());
      SimulatedProcess target = peer.process;
      world.traceEvent(
          () ->
              process.getAddress()
                  + " => "
                  + target.getAddress()
                  + " "
                  + TextFormat.printer()
                      .emittingSingleLine(true)
                      .printToString((MessageOrBuilder) frame));
      awaitAcknowledgement();
      scheduleArrival(() -> deliverFrame(frame));
    }
    return true;
  }

  @Override
  public void flush() {}

  @Override
  public void close(String reason) {
    if (peer == null) {
      reportClosed(CloseCause.UNREACHABLE, reason);
    } else if (!closed) {
      reportClosed(CloseCause.LOST, reason);
      sendClose();
    }
  }

  private void awaitAcknowledgement() {
    if (unacknowledgedSinceNanos == NEVER) {
      unacknowledgedSinceNanos = world.getNanos();
      hasDeliveredFrame = false;
    }
    if (!checkPending) {
      checkPending = true;
      world.schedule(ACKNOWLEDGEMENT_DELAY_NANOS, this::checkAcknowledgement);
    }
  }

  /** Acknowledgements are not sent as frames; one counts as received if it could have been. */
  private void checkAcknowledgement() {
    checkPending = false;
    if (closed || unacknowledgedSinceNanos == NEVER) {
      return;
    }
    ConnectionEnd<?> target = requireNonNull(peer);
    long waitNanos = world.getNanos() - unacknowledgedSinceNanos;
    if (waitNanos >= ACKNOWLEDGEMENT_DELAY_NANOS
        && hasDeliveredFrame
        && !stalled
        && target.canAcknowledge(this)) {
      unacknowledgedSinceNanos = NEVER;
    } else if (waitNanos >= STALL_TIMEOUT_NANOS) {
      close("no acknowledgement");
    } else {
      awaitAcknowledgement();
    }
  }

  private boolean canAcknowledge(ConnectionEnd<?> sender) {
    return !closed
        && !stalled
        && process.getState() == SimulatedProcess.State.RUNNING
        && canReach(sender);
  }

  private void scheduleArrival(Runnable arrival) {
    long delayNanos = process.getLeadNanos() + world.getNetwork().sampleFrameDelayNanos(process);
    lastArrivalNanos = Math.max(lastArrivalNanos, world.getNanos() + delayNanos);
    world.schedule(lastArrivalNanos - world.getNanos(), arrival);
  }

  private void deliverFrame(MessageLite frame) {
    ConnectionEnd<?> target = requireNonNull(peer);
    stalled = stalled || !canReach(target) || world.getNetwork().sampleConnectionLoss();
    if (stalled) {
      return;
    }
    if (target.closed) {
      target.sendClose();
    } else {
      hasDeliveredFrame = true;
      target.receiveFrame(frame);
    }
  }

  private void receiveFrame(MessageLite frame) {
    unacknowledgedSinceNanos = NEVER;
    process.receiveInput(
        process.getCosts().packetNanos(),
        /* urgent= */ false,
        () -> {
          if (frame instanceof ClientFrame requests) {
            process.chargeCpu(process.getCosts().requestNanos() * requests.getRequestsCount());
          }
          listener.onMessage(frameType.cast(frame));
        });
  }

  private void sendClose() {
    ConnectionEnd<?> target = peer;
    if (target != null) {
      scheduleArrival(
          () -> {
            if (canReach(target)) {
              target.reportClosed(CloseCause.LOST, "closed by the other side");
            }
          });
    }
  }

  private void reportClosed(CloseCause cause, String reason) {
    if (!closed) {
      closed = true;
      process.getConnectionEnds().remove(this);
      world.traceEvent(() -> process.getAddress() + " loses a client connection: " + reason);
      world.schedule(
          0,
          () ->
              process.receiveInput(
                  process.getCosts().packetNanos(),
                  /* urgent= */ false,
                  () -> listener.onClosed(cause, reason)));
    }
  }

  private boolean canReach(ConnectionEnd<?> target) {
    return world.getNetwork().canConnect(process, target.process);
  }
}
