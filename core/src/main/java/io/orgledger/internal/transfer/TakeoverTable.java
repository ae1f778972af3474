package io.orgledger.internal.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.MemoryBudget.Reservation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.key.CorruptionReporter;
import io.orgledger.internal.key.HeldKey;
import io.orgledger.internal.key.KeyTable;
import io.orgledger.internal.log.LogKeyEntry;
import io.orgledger.internal.proto.ForwardResponse;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.routing.Call;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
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

  /** Covers a seal wait. A prefetch that has not started by then is dropped. */
  private static final long HINT_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /**
   * This many prefetches in each {@link #HINT_TIMEOUT_NANOS} start whatever the load. That covers a
   * failover, whose compilations alone lower the pace to its minimum, and at most doubles the reads
   * that false suspicions cause on a busy machine.
   */
  private static final int UNPACED_PREFETCH_COUNT = 128;

  interface TakeoverFactory {
    Takeover createTakeover(String key, Takeover.Host host, Reservation memory);
  }

  private final Scheduler scheduler;
  private final TransferScheduler transfers;
  private final LocalPlacement placement;
  private final KeyTable keys;
  private final ReleasedRounds releasedRounds;
  private final MemoryBudget.Account memory;
  private final OfferAcknowledger acknowledger;
  private final CorruptionReporter corruption;
  private final TakeoverFactory takeoverFactory;
  private final Consumer<HeldKey> onKeyAdded;
  private final Metrics.Counter prefetchCount;
  private final Metrics.Counter prefetchHitCount;
  private final Map<String, Takeover> takeovers = new LinkedHashMap<>();
  private final Set<String> prefetchedKeys = new HashSet<>();

  /** The keys whose takeovers have had calls since the last tick. */
  private final Set<String> awaitedKeys = new HashSet<>();

  /** The logs that hints have named, and that have answered no write as saved since. */
  private final Set<Long> suspectLogIds = new HashSet<>();

  /** Granted keys, and listed keys whose head was absent. No write may create them again. */
  private final Set<String> keyEntries = new HashSet<>();

  private final Map<Long, Long> firstOfferNanosBySealedLog = new HashMap<>();

  /** The times of the recent hints whose prefetches were not paced, oldest first. */
  private final Queue<Long> unpacedHintNanos = new ArrayDeque<>();

  TakeoverTable(
      Scheduler scheduler,
      TransferScheduler transfers,
      LocalPlacement placement,
      KeyTable keys,
      ReleasedRounds releasedRounds,
      MemoryBudget.Account memory,
      OfferAcknowledger acknowledger,
      CorruptionReporter corruption,
      TakeoverFactory takeoverFactory,
      Consumer<HeldKey> onKeyAdded,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.transfers = transfers;
    this.placement = placement;
    this.keys = keys;
    this.releasedRounds = releasedRounds;
    this.memory = memory;
    this.acknowledger = acknowledger;
    this.corruption = corruption;
    this.takeoverFactory = takeoverFactory;
    this.onKeyAdded = onKeyAdded;
    prefetchCount = metrics.getCounter("takeover_prefetches_total");
    prefetchHitCount = metrics.getCounter("takeover_prefetch_hits_total");
  }

  void addCall(Call call) {
    Takeover takeover = getOrCreateTakeover(call.getKey());
    takeover.addCall(call);
    if (takeover.hasCalls()) {
      awaitedKeys.add(call.getKey());
      transfers.setAwaitedKeyCount(awaitedKeys.size());
    }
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

  boolean isEmpty() {
    return takeovers.isEmpty();
  }

  /** After the log's close. A takeover then lasts only as long as its own timers and requests. */
  void discardTakeovers() {
    takeovers.clear();
    awaitedKeys.clear();
  }

  boolean isWritingAnyHead() {
    return takeovers.values().stream().anyMatch(Takeover::isWritingHead);
  }

  /** Notes that {@code logId} refused a call; returns whether a takeover looks for the holder. */
  boolean onHolderRefusal(String key, long logId) {
    Takeover takeover = takeovers.get(key);
    return takeover != null && takeover.onHolderRefusal(logId);
  }

  void runTick() {
    suspectLogIds.removeIf(logId -> placement.getView().findMember(logId) == null);
    firstOfferNanosBySealedLog.keySet().retainAll(placement.getView().getSealedLogIds());
    List.copyOf(takeovers.values()).forEach(Takeover::runTick);
    awaitedKeys.removeIf(key -> !requireNonNull(takeovers.get(key)).hasCalls());
    transfers.setAwaitedKeyCount(awaitedKeys.size());
  }

  /** Only a bounded number of prefetches is unpaced: an overloaded fleet has many suspicions. */
  void receiveHint(PrefetchHint hint) {
    String key = hint.getKey();
    if (placement.isDraining()
        || !placement.getView().isLive(hint.getLogId())
        || hint.getLogId() == placement.getLogId()
        || !keys.admitsKey(/* isUrgent= */ true)
        || keys.findKey(key) != null) {
      return;
    }
    Takeover takeover = tryGetOrCreateTakeover(key);
    if (takeover != null && takeover.tryAddHint(hint)) {
      long hintNanos = scheduler.getNanos();
      suspectLogIds.add(hint.getLogId());
      takeover.deferStart(
          tryBypassPace(hintNanos) ? 0 : HINT_TIMEOUT_NANOS,
          () -> suspectLogIds.contains(hint.getLogId()) && tryStartPrefetch(key, hintNanos));
    }
  }

  private boolean tryBypassPace(long hintNanos) {
    while (!unpacedHintNanos.isEmpty()
        && hintNanos - unpacedHintNanos.element() >= HINT_TIMEOUT_NANOS) {
      unpacedHintNanos.remove();
    }
    return unpacedHintNanos.size() < UNPACED_PREFETCH_COUNT && unpacedHintNanos.add(hintNanos);
  }

  /** Cancels the prefetches that have not started if their suspect saves writes again. */
  void receiveAnswers(long senderLogId, List<ForwardResponse> answers) {
    if (suspectLogIds.contains(senderLogId)
        && answers.stream()
            .anyMatch(answer -> answer.getResponse().getStatus() == Response.Status.STATUS_SAVED)) {
      suspectLogIds.remove(senderLogId);
    }
  }

  private boolean tryStartPrefetch(String key, long hintNanos) {
    if (scheduler.getNanos() - hintNanos >= HINT_TIMEOUT_NANOS) {
      return false;
    }
    prefetchCount.increment();
    prefetchedKeys.add(key);
    return true;
  }

  /** The custodian repeats an offer that is dropped for lack of memory, or as another's key. */
  void receiveOffer(Offer offer) {
    String key = offer.getKey();
    if (acknowledgeIfListed(offer)
        || offer.getPassed()
        || !(keys.admitsKey(offer.getUrgent()) || mayHaveReservedRound(offer))) {
      return;
    }
    boolean isUrgent = offer.getUrgent();
    Takeover takeover =
        isUrgent && keys.admitsKey(isUrgent, key, takeovers.size())
            ? getOrCreateTakeover(key)
            : tryGetOrCreateTakeover(key);
    if (takeover != null && takeover.addOffer(offer)) {
      takeover.deferStart(
          isUrgent ? 0 : computeIdleDelayNanos(offer),
          () ->
              !placement.isDraining()
                  && keys.admitsKey(isUrgent, key, transfers.getUsedPermitCount())
                  && (isUrgent || placement.isTarget(key)));
    }
  }

  /**
   * No other log can take a key whose round is reserved for this one (safety rule 36), so a full
   * heap must not drop its offer. This log's earlier grants bound the number of such keys. An offer
   * that was {@linkplain OfferAcknowledger#redirectOffer redirected} has no head.
   */
  private boolean mayHaveReservedRound(Offer offer) {
    return offer.getPlanned()
        && (offer.hasHead()
            ? offer.getHead().getLogId() == placement.getLogId()
            : offer.getUrgent());
  }

  /**
   * A recoverer offers further keys only as earlier ones are taken over, so the delays of a large
   * log would add up. They shrink to 0 by the time that the first keys of the log are due.
   */
  private long computeIdleDelayNanos(Offer offer) {
    long nowNanos = scheduler.getNanos();
    long firstOfferNanos =
        firstOfferNanosBySealedLog.computeIfAbsent(offer.getLogId(), unused -> nowNanos);
    long jitterNanos = Math.floorMod(Text.computeHash(offer.getKey()), IDLE_KEY_DELAY_NANOS);
    return Math.max(0, IDLE_KEY_DELAY_NANOS + jitterNanos - 2 * (nowNanos - firstOfferNanos));
  }

  /** Returns whether this log has the offered round or a later one, and so needs no takeover. */
  private boolean acknowledgeIfListed(Offer offer) {
    HeldKey held = keys.findKey(offer.getKey());
    LogKeyEntry listing =
        held != null ? held.getListing() : releasedRounds.findListing(offer.getKey());
    if (listing != null && listing.getRound() > offer.getRound()) {
      acknowledger.acknowledgeOffer(offer, listing);
      return true;
    }
    return held != null;
  }

  private Takeover getOrCreateTakeover(String key) {
    return takeovers.computeIfAbsent(
        key, unused -> takeoverFactory.createTakeover(key, this, memory.createReservation()));
  }

  /** Returns null if there is no memory for a new takeover. */
  private @Nullable Takeover tryGetOrCreateTakeover(String key) {
    Reservation reserved =
        takeovers.containsKey(key) ? null : memory.tryReserve(WorkPermit.BASE_BYTES);
    if (reserved != null) {
      takeovers.put(key, takeoverFactory.createTakeover(key, this, reserved));
    }
    return takeovers.get(key);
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
  public boolean isListed(String key) {
    return keyEntries.contains(key) || releasedRounds.findListing(key) != null;
  }

  @Override
  public void markListed(String key) {
    keyEntries.add(key);
  }

  @Override
  public void onFinished(String key, @Nullable HeldKey held) {
    takeovers.remove(key);
    awaitedKeys.remove(key);
    transfers.setAwaitedKeyCount(awaitedKeys.size());
    prefetchHitCount.add(prefetchedKeys.remove(key) && held != null ? 1 : 0);
    if (held != null) {
      keyEntries.remove(key);
      onKeyAdded.accept(held);
    }
  }
}
