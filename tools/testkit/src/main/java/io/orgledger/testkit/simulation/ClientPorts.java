package io.orgledger.testkit.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.proto.ClientFrame;
import io.orgledger.internal.proto.ReplicaFrame;
import io.orgledger.internal.tcp.Connection.CloseCause;
import io.orgledger.internal.tcp.Connection.Listener;
import io.orgledger.internal.tcp.FrameChannel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The ports on which processes accept Java clients, with the timeouts of the real transport. */
public final class ClientPorts {
  /** An address whose connections go to a random process that is alive and accepts clients. */
  public static final String LOAD_BALANCER_ADDRESS = "load-balancer";

  private static final long CONNECT_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long HANDSHAKE_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final SimulatedWorld world;
  private final Map<String, Port> portsByAddress = new LinkedHashMap<>();

  private record Port(
      SimulatedProcess process, Function<FrameChannel, Listener<ClientFrame>> sessionFactory) {}

  ClientPorts(SimulatedWorld world) {
    this.world = world;
  }

  /** Makes {@code process} accept clients until it stops. */
  public void openPort(
      SimulatedProcess process, Function<FrameChannel, Listener<ClientFrame>> sessionFactory) {
    portsByAddress.put(process.getAddress(), new Port(process, sessionFactory));
  }

  /** Starts to connect. The channel queues frames until the handshake is complete. */
  public FrameChannel connect(
      SimulatedProcess client, String address, Listener<ReplicaFrame> listener) {
    var clientEnd = new ConnectionEnd<>(world, client, ReplicaFrame.class, unused -> listener);
    world.schedule(
        world.getNetwork().sampleLatencyNanos(client),
        () -> {
          Port port = findPort(address);
          if (port == null || port.process().getState() == SimulatedProcess.State.CRASHED) {
            clientEnd.failHandshake(CloseCause.REFUSED, "connection refused");
          } else if (world.getNetwork().canConnect(client, port.process())) {
            acceptConnection(port, clientEnd);
            scheduleTimeout(clientEnd, HANDSHAKE_TIMEOUT_NANOS);
          } else {
            scheduleTimeout(clientEnd, CONNECT_TIMEOUT_NANOS);
          }
        });
    return clientEnd;
  }

  private @Nullable Port findPort(String address) {
    if (!address.equals(LOAD_BALANCER_ADDRESS)) {
      return portsByAddress.get(address);
    }
    List<Port> ports =
        portsByAddress.values().stream().filter(port -> port.process().isAlive()).toList();
    return ports.isEmpty() ? null : ports.get(world.getRandom().nextInt(ports.size()));
  }

  private void acceptConnection(Port port, ConnectionEnd<ReplicaFrame> clientEnd) {
    SimulatedProcess server = port.process();
    server.receiveInput(
        server.getCosts().connectionNanos(),
        /* urgent= */ true,
        () -> {
          var serverEnd =
              new ConnectionEnd<>(world, server, ClientFrame.class, port.sessionFactory());
          serverEnd.attachPeer(clientEnd);
          long handshakeNanos =
              (SimulatedNetwork.HANDSHAKE_TRIP_COUNT - 1)
                  * world.getNetwork().sampleLatencyNanos(server);
          world.schedule(
              server.getLeadNanos() + handshakeNanos, () -> clientEnd.attachPeer(serverEnd));
        });
  }

  private void scheduleTimeout(ConnectionEnd<?> end, long timeoutNanos) {
    world.schedule(timeoutNanos, () -> end.failHandshake(CloseCause.UNREACHABLE, "timeout"));
  }
}
