package io.orgledger.testkit.simulation;

import com.google.protobuf.TextFormat;
import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.PeerMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The peer network. Without faults each link delivers in order, like TCP. Links are cut by address,
 * so a cut also applies to a restarted process, and a cut link drops messages silently.
 */
public final class SimulatedNetwork {
  /** Probabilities per message. A delayed message is overtaken by later ones. */
  public record Faults(double loss, double duplication, double delay, Duration maxDelay) {
    public static final Faults NONE = new Faults(0, 0, 0, Duration.ofSeconds(1));
  }

  /** Selects messages. */
  public interface MessageFilter {
    boolean matches(String sourceAddress, String targetAddress, PeerMessage message);
  }

  private record Link(String sourceAddress, String targetAddress) {}

  /** The one-way trips of the TCP and authentication handshakes, before the first message. */
  static final int HANDSHAKE_TRIP_COUNT = 4;

  /** The share of a client's lost frames that TCP fails to retransmit in time. */
  private static final double UNRECOVERED_LOSS_FRACTION = 0.1;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final Map<String, SimulatedProcess> processesByAddress = new LinkedHashMap<>();
  private final Set<Link> cutLinks = new HashSet<>();
  private final LongAdder messageCount = new LongAdder();
  private final List<Consumer<PeerMessage>> sendObservers = new ArrayList<>();
  private Lognormal latency = new Lognormal(0.3, 2);
  private long maxLatencyNanos = Long.MAX_VALUE;
  private Faults faults = Faults.NONE;
  private MessageFilter dropFilter = (source, target, message) -> false;

  SimulatedNetwork(SimulatedWorld world, RandomGenerator random) {
    this.world = world;
    this.random = random;
  }

  public void setLatency(Lognormal latency) {
    this.latency = latency;
  }

  /** Truncates the latency distribution. One late message delays all later ones of its link. */
  public void setMaxLatency(Duration maxLatency) {
    maxLatencyNanos = maxLatency.toNanos();
  }

  public void setFaults(Faults faults) {
    world.traceEvent(() -> "network " + faults);
    this.faults = faults;
  }

  /** Drops the messages that match. The filter sees every message as it is sent. */
  /** Has {@code observer} see each message when it is sent, even if it is lost. */
  public void addSendObserver(Consumer<PeerMessage> observer) {
    sendObservers.add(observer);
  }

  public void setDropFilter(MessageFilter dropFilter) {
    this.dropFilter = dropFilter;
  }

  /** Cuts one direction of one link. */
  public void cutLink(String sourceAddress, String targetAddress) {
    world.traceEvent(() -> "network cuts " + sourceAddress + " -> " + targetAddress);
    cutLinks.add(new Link(sourceAddress, targetAddress));
  }

  public void partitionOneWay(Collection<String> sources, Collection<String> targets) {
    sources.forEach(source -> targets.forEach(target -> cutLink(source, target)));
  }

  /** Cuts both directions between the sides. An address on neither side is a bridge. */
  public void partition(Collection<String> side, Collection<String> otherSide) {
    partitionOneWay(side, otherSide);
    partitionOneWay(otherSide, side);
  }

  /** Restores all links. */
  public void heal() {
    world.traceEvent(() -> "network heals");
    cutLinks.clear();
  }

  /** Returns the number of messages sent. */
  public long getMessageCount() {
    return messageCount.sum();
  }

  /** Returns the number of connections to peers that {@code process} has opened and still has. */
  public int countOutboundConnections(SimulatedProcess process) {
    return process.getEndpoint().outboundAddresses.size();
  }

  Endpoint createEndpoint(SimulatedProcess process) {
    return new Endpoint(process);
  }

  void bindAddress(SimulatedProcess process) {
    SimulatedProcess previous = processesByAddress.get(process.getAddress());
    if (previous != null && previous.isAlive()) {
      throw new IllegalStateException("address " + process.getAddress() + " is in use");
    }
    processesByAddress.put(process.getAddress(), process);
  }

  void closeConnections(SimulatedProcess crashed) {
    String address = crashed.getAddress();
    for (SimulatedProcess peer : processesByAddress.values()) {
      peer.getEndpoint().outboundAddresses.remove(address);
      peer.getEndpoint().ownershipSenders.remove(address);
      if (peer.getEndpoint().lastArrivalNanos.remove(address) != null) {
        peer.getEndpoint().reportFailure(address, /* refused= */ false);
      }
    }
  }

  private boolean isCut(String sourceAddress, String targetAddress) {
    return !cutLinks.isEmpty() && cutLinks.contains(new Link(sourceAddress, targetAddress));
  }

  long sampleLatencyNanos(SimulatedProcess sender) {
    // Turns that run in parallel cannot share a generator.
    double latencyMillis = latency.sampleMillis(sender.hasMachine() ? sender.getRandom() : random);
    return Math.min(maxLatencyNanos, (long) (1e6 * latencyMillis));
  }

  /** Returns whether both processes have power, and both directions of their link work. */
  boolean canConnect(SimulatedProcess source, SimulatedProcess target) {
    return source.getState() != SimulatedProcess.State.POWERED_OFF
        && target.getState() != SimulatedProcess.State.POWERED_OFF
        && !isCut(source.getAddress(), target.getAddress())
        && !isCut(target.getAddress(), source.getAddress());
  }

  long sampleFrameDelayNanos(SimulatedProcess sender) {
    return sampleLatencyNanos(sender)
        + (sampleFault(faults.delay()) ? random.nextLong(faults.maxDelay().toNanos()) : 0);
  }

  boolean sampleConnectionLoss() {
    return sampleFault(faults.loss() * UNRECOVERED_LOSS_FRACTION);
  }

  /** Counts by reflection, so that a new kind of item has a cost too. */
  private static int countItems(PeerMessage message) {
    int itemCount = 0;
    if (message.hasOwnership()) {
      for (Object value : message.getOwnership().getAllFields().values()) {
        itemCount += value instanceof Collection<?> items ? items.size() : 1;
      }
    }
    return itemCount;
  }

  private static long computeCost(SimulatedProcess process, PeerMessage message, boolean connects) {
    if (!process.hasMachine()) {
      return 0;
    }
    CpuCosts costs = process.getCosts();
    return costs.packetNanos()
        + costs.itemNanos() * countItems(message)
        + (connects ? costs.connectionNanos() : 0);
  }

  private boolean sampleFault(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** The network as one process sees it. */
  final class Endpoint implements Network {
    private final SimulatedProcess process;

    /** Has an entry for each open connection. */
    private final Map<String, Long> lastArrivalNanos = new HashMap<>();

    /** The connections that this process has opened. */
    private final Set<String> outboundAddresses = new HashSet<>();

    /** The peers whose connections also carry this process's ownership messages. */
    private final Set<String> ownershipSenders = new HashSet<>();

    private @Nullable Listener listener;

    private Endpoint(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public void setListener(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void send(String address, PeerMessage message) {
      if (!process.isAlive()) {
        return;
      }
      messageCount.increment();
      sendObservers.forEach(observer -> observer.accept(message));
      boolean connects =
          !(message.hasOwnership() && ownershipSenders.contains(address))
              && outboundAddresses.add(address);
      process.chargeCpu(computeCost(process, message, connects));
      boolean lost =
          dropFilter.matches(process.getAddress(), address, message)
              || isCut(process.getAddress(), address)
              || sampleFault(faults.loss());
      world.traceEvent(
          () ->
              process.getAddress()
                  + (lost ? " -x " : " -> ")
                  + address
                  + " "
                  + TextFormat.printer().emittingSingleLine(true).printToString(message));
      if (!lost) {
        transmitMessage(address, message, connects);
        if (sampleFault(faults.duplication())) {
          transmitMessage(address, message, /* connects= */ false);
        }
      }
    }

    private void transmitMessage(String address, PeerMessage message, boolean connects) {
      int tripCount = connects && process.hasMachine() ? 1 + HANDSHAKE_TRIP_COUNT : 1;
      long delayNanos = process.getLeadNanos() + tripCount * sampleLatencyNanos(process);
      long arrivalNanos = lastArrivalNanos.merge(address, world.getNanos() + delayNanos, Math::max);
      if (sampleFault(faults.delay())) {
        arrivalNanos += random.nextLong(faults.maxDelay().toNanos());
      }
      world.schedule(
          arrivalNanos - world.getNanos(), () -> deliverMessage(address, message, connects));
    }

    private void deliverMessage(String address, PeerMessage message, boolean connects) {
      SimulatedProcess target = processesByAddress.get(address);
      if (target == null || target.getState() == SimulatedProcess.State.CRASHED) {
        lastArrivalNanos.remove(address);
        outboundAddresses.remove(address);
        reportFailure(address, /* refused= */ true);
      } else {
        if (message.hasOwnership()) {
          target.getEndpoint().ownershipSenders.add(process.getAddress());
        }
        target
            .getEndpoint()
            .notifyListener(
                computeCost(target, message, connects),
                Network.isUrgent(message),
                receiver -> receiver.onMessage(message));
      }
    }

    private void reportFailure(String address, boolean refused) {
      if (!isCut(address, process.getAddress())) {
        world.schedule(
            sampleLatencyNanos(process),
            () ->
                notifyListener(
                    process.getCosts().packetNanos(),
                    /* urgent= */ false,
                    receiver -> receiver.onConnectionFailure(address, refused)));
      }
    }

    private void notifyListener(long costNanos, boolean urgent, Consumer<Listener> notification) {
      Listener receiver = listener;
      if (receiver != null) {
        process.receiveInput(costNanos, urgent, () -> notification.accept(receiver));
      }
    }
  }
}
