package io.orgledger.internal.transfer;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.log.ListedKey;
import io.orgledger.internal.proto.Acquired;
import io.orgledger.internal.proto.Offer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes over the keys that other logs offer: a planned handoff at once, then keys with a timer due
 * soon, then the rest at the pace that the CPU allows. A key that gets a request leaves the queue
 * at once.
 */
final class OfferQueue {
  private static final int URGENT_CONCURRENCY = 96;
  private static final int BACKGROUND_CONCURRENCY = 32;

  /** Beyond this, offers are dropped; their custodians repeat them. */
  private static final int MAX_QUEUED_OFFERS = 8192;

  /** In a mass recovery this lets the acknowledgements to one recoverer share a message. */
  private static final long ACKNOWLEDGEMENT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The delay repeats while offers are queued. A recoverer repeats an offer after 12 s. */
  private static final int MAX_ACKNOWLEDGEMENT_DELAY_COUNT = 3;

  private final Owner owner;
  private final List<Acknowledgement> delayedAcknowledgements = new ArrayList<>();
  private final Map<String, Offer> urgentOffers = new LinkedHashMap<>();
  private final Map<String, Offer> backgroundOffers = new LinkedHashMap<>();
  private int runningCount;
  private long queuedBytes;

  private record Acknowledgement(long custodianLogId, Acquired acquired) {}

  OfferQueue(Owner owner) {
    this.owner = owner;
  }

  void receiveOffer(Offer offer) {
    String key = offer.getKey();
    Runnable onSettled = offer.getPlanned() ? () -> owner.credits.returnCredit(key) : () -> {};
    Takeover takeover = owner.findTakeover(key);
    if (acknowledgeIfListed(offer) || offer.getPassed()) {
      onSettled.run();
    } else if (offer.getPlanned() || (takeover != null && takeover.isRunning())) {
      owner.getOrCreateTakeover(key).addOffer(offer, onSettled);
    } else {
      Map<String, Offer> queue = offer.getUrgent() ? urgentOffers : backgroundOffers;
      if (queue.size() < MAX_QUEUED_OFFERS) {
        enqueueOffer(queue, offer);
        startTakeovers();
      }
    }
  }

  private void enqueueOffer(Map<String, Offer> queue, Offer offer) {
    // Without records in its offer, a takeover reads them from the store.
    boolean fits =
        queuedBytes + offer.getSerializedSize() <= owner.context.settings().maxLogBytes();
    Offer received = fits ? offer : offer.toBuilder().clearHasRecords().clearDeltas().build();
    Offer queued = queue.get(offer.getKey());
    Offer selected = queued == null ? received : selectOffer(queued, received);
    queuedBytes += selected.getSerializedSize() - (queued == null ? 0 : queued.getSerializedSize());
    queue.put(offer.getKey(), selected);
  }

  private @Nullable Offer dequeueOffer(Map<String, Offer> queue, String key) {
    Offer offer = queue.remove(key);
    queuedBytes -= offer == null ? 0 : offer.getSerializedSize();
    return offer;
  }

  /** A repeated offer may lack the records that the queued one has. */
  private static Offer selectOffer(Offer queued, Offer received) {
    boolean isRepeat =
        queued.getLogId() == received.getLogId()
            && queued.getRound() == received.getRound()
            && queued.getCustodianLogId() == received.getCustodianLogId();
    return isRepeat && queued.getHasRecords() ? queued : received;
  }

  /** Returns whether this log has the offered round or a later one, and so needs no takeover. */
  private boolean acknowledgeIfListed(Offer offer) {
    HeldKey held = owner.findHeldKey(offer.getKey());
    if (held != null) {
      if (held.getRound() > offer.getRound()) {
        acknowledgeOffer(offer, held.getListing());
      }
      return true;
    }
    ListedKey released = owner.custody.findListing(offer.getKey());
    if (released != null && released.getRound() > offer.getRound()) {
      acknowledgeOffer(offer, released);
      return true;
    }
    return false;
  }

  /** Tells the custodian of {@code offer} once the acquire of {@code laterRound} is saved. */
  void acknowledgeOffer(Offer offer, ListedKey laterRound) {
    laterRound.runAfterAcquire(() -> sendAcknowledgement(offer, laterRound));
  }

  private void sendAcknowledgement(Offer offer, ListedKey laterRound) {
    checkInvariant(
        laterRound.isAcquireSaved(),
        "rule 9: key=%s round=%d is acknowledged before its acquire is saved",
        laterRound.getKey(),
        laterRound.getRound());
    Acquired acquired =
        Acquired.newBuilder()
            .setKey(offer.getKey())
            .setRound(laterRound.getRound())
            .setOfferedLogId(offer.getLogId())
            .build();
    Acknowledgement acknowledgement = new Acknowledgement(offer.getCustodianLogId(), acquired);
    if (offer.getUrgent() || !owner.getView().isInMassRecovery()) {
      transmitAcknowledgement(acknowledgement);
      return;
    }
    if (delayedAcknowledgements.isEmpty()) {
      delayAcknowledgements(MAX_ACKNOWLEDGEMENT_DELAY_COUNT);
    }
    delayedAcknowledgements.add(acknowledgement);
  }

  private void delayAcknowledgements(int maxDelayCount) {
    owner.schedule(
        ACKNOWLEDGEMENT_DELAY_NANOS,
        () -> {
          if (maxDelayCount > 1 && !backgroundOffers.isEmpty()) {
            delayAcknowledgements(maxDelayCount - 1);
          } else {
            delayedAcknowledgements.forEach(this::transmitAcknowledgement);
            delayedAcknowledgements.clear();
          }
        });
  }

  private void transmitAcknowledgement(Acknowledgement acknowledgement) {
    Acquired acquired = acknowledgement.acquired();
    owner
        .outbox
        .getMessage(acknowledgement.custodianLogId(), acquired.getKey().length())
        .addAcquired(acquired);
  }

  /** Sends {@code offer}, without its state, to the holder of a later round to acknowledge. */
  void passOffer(Offer offer, long holderLogId) {
    owner
        .outbox
        .getMessage(holderLogId, offer.getKey().length())
        .addOffers(
            Offer.newBuilder()
                .setKey(offer.getKey())
                .setRound(offer.getRound())
                .setLogId(offer.getLogId())
                .setCustodianLogId(offer.getCustodianLogId())
                .setPassed(true));
  }

  @Nullable Offer removeOffer(String key) {
    Offer urgent = dequeueOffer(urgentOffers, key);
    Offer background = dequeueOffer(backgroundOffers, key);
    return urgent != null ? urgent : background;
  }

  void startTakeovers() {
    while (runningCount < URGENT_CONCURRENCY && !urgentOffers.isEmpty()) {
      startFirstTakeover(urgentOffers);
    }
    while (runningCount < BACKGROUND_CONCURRENCY
        && !backgroundOffers.isEmpty()
        && !owner.takeoverSlots.isCongested()
        && owner.pacer.tryAcquirePermit(MovePacer.Cause.RECOVERY)) {
      startFirstTakeover(backgroundOffers);
    }
  }

  private void startFirstTakeover(Map<String, Offer> queue) {
    Offer offer = queue.values().iterator().next();
    dequeueOffer(queue, offer.getKey());
    if (!acknowledgeIfListed(offer) && !owner.isDraining()) {
      runningCount++;
      owner
          .getOrCreateTakeover(offer.getKey())
          .addOffer(
              offer,
              () -> {
                runningCount--;
                startTakeovers();
              });
    }
  }
}
