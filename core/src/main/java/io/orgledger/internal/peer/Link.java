package io.orgledger.internal.peer;

import static io.orgledger.internal.peer.TickClock.NEVER;

import io.orgledger.internal.proto.LoadReport;
import org.jspecify.annotations.Nullable;

/** The route to one log, and what pings have shown about it. {@link PeerLinks} updates it. */
public final class Link {
  /** The relay address that stands for no relay. */
  static final String DIRECT = "";

  public final long logId;
  String address;
  String relayAddress = DIRECT;
  long nextSequence;
  long lastUseTick;
  boolean mayHaveMessagesInFlight;

  long lastPingTick = NEVER;
  long lastFailureTick = NEVER;
  public long lastAckTick = NEVER;
  long lastDirectAckTick = NEVER;
  public long lastNeighborPingTick = NEVER;
  public long lastCorrectionTick = NEVER;

  /** Counts all acks of this replica, to order an ack and another event within one tick. */
  public long lastAckNumber;

  /** The tick of the oldest ping since the last ack on any path. */
  long silenceStartTick = NEVER;

  /** The tick of the oldest ping since the last ack on the current route. */
  long routeSilenceStartTick = NEVER;

  /** A relay that answered while the current route did not. */
  @Nullable String alternativeRoute;

  /** The relay of the member's last relayed ping, which probably works in both directions. */
  String inboundRelay = DIRECT;

  /** A message on the current route has been unanswered since that route's last ack. */
  boolean isRouteSuspected;

  /** The size of the largest ownership message since a padded ping was last answered. */
  int maxMessageBytes;

  /** Whether direct pings are padded to that size, since a path can lose only large packets. */
  boolean padsPings;

  long paddingStartTick = NEVER;
  long alternativeRouteTick;
  long lastRelaySearchTick = NEVER;
  int relayCursor;
  int connectionFailureCount;

  /** Since the last ack, nothing listened at the address, or another process answered there. */
  public boolean refused;

  /** The address has refused a connection since the last direct ack. */
  boolean directRefused;

  public boolean storeLost;
  public boolean hasPreciseClock;
  public @Nullable LoadReport load;
  public long sealWaitExtensionTicks;

  Link(long logId, String address, long firstSequence) {
    this.logId = logId;
    this.address = address;
    nextSequence = firstSequence;
  }

  boolean isRelayed() {
    return !relayAddress.isEmpty();
  }

  /** Returns whether the member answers through a relay, although its address refuses. */
  public boolean isFirewalled() {
    return directRefused && isRelayed() && !refused;
  }

  boolean needsRoute() {
    return isRouteSuspected || routeSilenceStartTick != NEVER;
  }

  public boolean isSilent(TickClock clock) {
    return refused || getSilentTicks(clock.getTick()) >= clock.suspicionTicks;
  }

  public long getSilentTicks(long tick) {
    return silenceStartTick == NEVER ? 0 : tick - silenceStartTick;
  }

  long getRouteSilentTicks(long tick) {
    return routeSilenceStartTick == NEVER ? 0 : tick - routeSilenceStartTick;
  }
}
