package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Text;
import io.orgledger.internal.key.CorruptionReporter;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.log.ListedKey;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Call;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the calls and offers for keys that this log does not hold into one takeover for each key.
 */
final class TakeoverTable implements Takeover.Host {
  /**
   * The deadlines of a sealed log's idle keys lie between one and two times this. Every erasure
   * waits for the log's retirement, and is promised within 2 minutes also on a busy machine.
   */
  private static final long IDLE_KEY_DELAY_NANOS = SECONDS.toNanos(30);

  private final TransferScheduler transfers;
  private final LocalPlacement placement;
  private final KeyTable keys;
  private final Custody custody;
  private final OfferQueue offers;
  private final OfferAcknowledger acknowledger;
  private final CorruptionReporter corruption;
  private final BiFunction<String, Takeover.Host, Takeover> takeoverFactory;
  private final Consumer<HeldKey> onKeyAdded;
  private final Map<String, Takeover> takeovers = new LinkedHashMap<>();

  TakeoverTable(
      TransferScheduler transfers,
      LocalPlacement placement,
      KeyTable keys,
      Custody custody,
      OfferQueue offers,
      OfferAcknowledger acknowledger,
      CorruptionReporter corruption,
      BiFunction<String, Takeover.Host, Takeover> takeoverFactory,
      Consumer<HeldKey> onKeyAdded) {
    this.transfers = transfers;
    this.placement = placement;
    this.keys = keys;
    this.custody = custody;
    this.offers = offers;
    this.acknowledger = acknowledger;
    this.corruption = corruption;
    this.takeoverFactory = takeoverFactory;
    this.onKeyAdded = onKeyAdded;
  }

  /** Returns false, and ignores {@code call}, if its takeover would only be refused in the end. */
  boolean tryAddCall(Call call) {
    if (transfers.hasRequestBacklog()
        && keys.wasMemoryRecentlyFull()
        && !takeovers.containsKey(call.getKey())) {
      return false;
    }
    getOrCreateTakeover(call.getKey()).addCall(call);
    return true;
  }

  /** Takes {@code call} if this log will hold its key unless a head put is rejected. */
  boolean acceptIfWritingHead(Call call) {
    Takeover takeover = takeovers.get(call.getKey());
    if (takeover == null || !takeover.isWritingHead()) {
      return false;
    }
    takeover.addCall(call);
    return true;
  }

  boolean isWritingAnyHead() {
    return takeovers.values().stream().anyMatch(Takeover::isWritingHead);
  }

  /** Notes that {@code logId} refused a call; returns whether a takeover looks for the holder. */
  boolean onHolderRefusal(String key, long logId) {
    Takeover takeover = takeovers.get(key);
    return takeover != null && takeover.onHolderRefusal(logId);
  }

  void expireIdleTakeovers() {
    List.copyOf(takeovers.values()).forEach(Takeover::expireIfIdle);
  }

  void receiveOffer(Offer offer) {
    String key = offer.getKey();
    if (acknowledgeIfListed(offer) || offer.getPassed()) {
      return;
    }
    Takeover takeover = takeovers.get(key);
    if (offer.getPlanned() || (takeover != null && takeover.isRunning())) {
      getOrCreateTakeover(key).addOffer(offer);
    } else if (offers.addOffer(offer)) {
      long delayNanos =
          offer.getUrgent()
              ? 0
              : IDLE_KEY_DELAY_NANOS + Math.floorMod(Text.computeHash(key), IDLE_KEY_DELAY_NANOS);
      transfers.submitWithDeadline(delayNanos, () -> startQueuedOffer(key));
    }
  }

  /** The custodian offers an idle key again if a later member has become its target. */
  private int startQueuedOffer(String key) {
    Offer offer = offers.removeOffer(key);
    if (offer == null
        || acknowledgeIfListed(offer)
        || placement.isDraining()
        || !(offer.getUrgent() || placement.isTarget(key))) {
      return 0;
    }
    getOrCreateTakeover(key).addOffer(offer);
    return 1;
  }

  /** Returns whether this log has the offered round or a later one, and so needs no takeover. */
  private boolean acknowledgeIfListed(Offer offer) {
    HeldKey held = keys.findKey(offer.getKey());
    ListedKey listing = held != null ? held.getListing() : custody.findListing(offer.getKey());
    if (listing != null && listing.getRound() > offer.getRound()) {
      acknowledger.acknowledgeOffer(offer, listing);
      return true;
    }
    return held != null;
  }

  private Takeover getOrCreateTakeover(String key) {
    return takeovers.computeIfAbsent(key, unused -> takeoverFactory.apply(key, this));
  }

  @Override
  public @Nullable Offer takeQueuedOffer(String key) {
    return offers.removeOffer(key);
  }

  @Override
  public Response readAbsentKey(Request request) {
    return keys.readAbsentKey(request);
  }

  @Override
  public Response reportCorruption(String reason) {
    return corruption.reportCorruption(reason);
  }

  @Override
  public void onFinished(String key, @Nullable HeldKey held) {
    takeovers.remove(key);
    if (held != null) {
      onKeyAdded.accept(held);
    }
  }
}
