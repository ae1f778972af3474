package io.orgledger.internal.transfer;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogImage.KeyListing;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.RecordQuery;
import io.orgledger.internal.log.RootRegister;
import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Offer;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Offers the keys of one sealed log to their successors, those with a timer due soon first and the
 * rest at a fixed rate. Once another log lists each of them, it retires the log (safety rule 9).
 */
final class LogRecovery {
  private static final long URGENT_WITHIN_MILLIS = SECONDS.toMillis(10);

  private static final long FAILURE_PAUSE_NANOS = SECONDS.toNanos(5);
  private static final int MAX_OUTSTANDING_OFFERS = 512;

  /**
   * In a mass recovery, requests reach most keys before a paced offer would. An offer that is
   * already queued saves its takeover a lookup and the reads of the runs, and the successors pace
   * themselves. So the window then grows with the fleet (journal/scale.md).
   */
  private static final int MASS_RECOVERY_OFFERS_PER_SUCCESSOR = 64;

  /** Each batch costs a packet for every successor, so small records allow larger batches. */
  private static final long MASS_RECOVERY_BATCH_BYTES = 8 << 20;

  private static final int BASE_BATCH_SIZE = 1024;

  /** A batch costs one read of each run, so it waits for this much of the window to be free. */
  private static final int MIN_FREE_OFFERS = 64;

  /** The successor queues an offer, so repeating one that is not urgent only covers its loss. */
  private static final Backoff OFFER_TIMEOUT_NANOS =
      new Backoff(SECONDS.toNanos(3), SECONDS.toNanos(12));

  private static final int LONGEST_TIMEOUT_REPEAT_COUNT = 2;

  private final Owner owner;
  private final long logId;
  private final LogReader reader;

  /** The keys to offer, in the order of the runs, so that each batch is one range of each run. */
  private final Map<String, KeyListing> waitingKeys = new LinkedHashMap<>();

  private final PriorityQueue<KeyListing> keysWithTimers =
      new PriorityQueue<>(
          Comparator.comparingLong(KeyListing::nextDueMillis).thenComparing(KeyListing::key));
  private final Map<String, Outstanding> outstandingOffers = new LinkedHashMap<>();
  private @Nullable LogImage image;
  private View offeredView = View.EMPTY;
  private int unacknowledgedCount;
  private long lastBatchNanos;
  private long readKeyCount;
  private long readBytes;
  private boolean busy;

  private record Outstanding(
      KeyListing listing, long successorLogId, long sentNanos, int repeatCount) {}

  LogRecovery(Owner owner, long logId) {
    this.owner = owner;
    this.logId = logId;
    reader = owner.logReaders.getReader(logId);
    lastBatchNanos = owner.getNanos();
  }

  void runTick() {
    if (busy) {
      return;
    }
    if (image == null) {
      readLog(List.of(), this::listKeys);
    } else if (waitingKeys.isEmpty() && outstandingOffers.isEmpty()) {
      retireLog(image);
    } else {
      repeatOffers();
      offerBatch(selectBatch());
    }
  }

  void onAcquired(String key, long round) {
    Outstanding outstanding = outstandingOffers.get(key);
    if (outstanding != null && round > outstanding.listing().round()) {
      outstandingOffers.remove(key);
      unacknowledgedCount--;
    }
  }

  private void readLog(List<KeyListing> listings, Consumer<LogReader.Records> callback) {
    busy = true;
    reader.readRecords(
        listings.stream().map(key -> new RecordQuery(key.key(), key.round(), 0)).toList(),
        result -> {
          if (result instanceof LogReader.Records records && !records.image().isOpen()) {
            busy = false;
            callback.accept(records);
            return;
          }
          if (result instanceof LogReader.Unreadable unreadable) {
            owner.reportCorruption(unreadable.reason());
            // Each successor then reads its own records, so a damaged one fails only its key.
            sendOffers(listings, null);
          }
          owner.schedule(FAILURE_PAUSE_NANOS, () -> busy = false);
        });
  }

  private void listKeys(LogReader.Records records) {
    busy = true;
    KeyLister.listKeys(
        records.image(),
        owner,
        listings -> {
          busy = false;
          image = records.image();
          unacknowledgedCount = listings.size();
          for (KeyListing listing : listings) {
            waitingKeys.put(listing.key(), listing);
            if (listing.nextDueMillis() != 0) {
              keysWithTimers.add(listing);
            }
          }
          runTick();
        });
  }

  /** Repeats offers without records, since scattered keys would need most of the log again. */
  private void repeatOffers() {
    long nowNanos = owner.getNanos();
    boolean viewChanged = !owner.getView().equals(offeredView);
    offeredView = owner.getView();
    List<KeyListing> repeated = new ArrayList<>();
    for (Map.Entry<String, Outstanding> entry : outstandingOffers.entrySet()) {
      Outstanding offer = entry.getValue();
      KeyListing listing = offer.listing();
      long timeoutNanos = OFFER_TIMEOUT_NANOS.getDelay(isUrgent(listing) ? 0 : offer.repeatCount());
      if (nowNanos - offer.sentNanos() >= timeoutNanos
          || (viewChanged && offer.successorLogId() != getSuccessorLogId(listing))) {
        entry.setValue(
            new Outstanding(
                listing, getSuccessorLogId(listing), nowNanos, offer.repeatCount() + 1));
        repeated.add(listing);
      }
    }
    sendOffers(repeated, null);
  }

  private List<KeyListing> selectBatch() {
    long nowNanos = owner.getNanos();
    List<KeyListing> batch = new ArrayList<>();
    long aheadCount = getAheadBatchSize();
    // Urgent keys have a window of their own, so that stalled offers cannot hold them back.
    long limit =
        Math.min(
            Math.max(BASE_BATCH_SIZE, aheadCount),
            getWindowSize() + MAX_OUTSTANDING_OFFERS - outstandingOffers.size());
    while (batch.size() < limit
        && !keysWithTimers.isEmpty()
        && isUrgent(keysWithTimers.element())) {
      KeyListing listing = waitingKeys.remove(keysWithTimers.remove().key());
      if (listing != null) {
        batch.add(listing);
      }
    }
    long elapsedNanos = Math.min(nowNanos - lastBatchNanos, SECONDS.toNanos(1));
    long allowance =
        elapsedNanos * owner.context.settings().recoveryKeysPerSecond() / SECONDS.toNanos(1);
    if (allowance > 0) {
      lastBatchNanos = nowNanos;
    }
    allowance = Math.max(allowance, aheadCount);
    int freeCount = getWindowSize() - outstandingOffers.size();
    if (owner.stability.isSettled() && freeCount >= MIN_FREE_OFFERS) {
      limit = Math.min(Math.min(limit, freeCount), batch.size() + allowance);
      while (batch.size() < limit && !waitingKeys.isEmpty()) {
        KeyListing listing = waitingKeys.values().iterator().next();
        waitingKeys.remove(listing.key());
        batch.add(listing);
      }
    }
    return batch;
  }

  /** Returns the number of offers to send regardless of the rate; 0 outside a mass recovery. */
  private long getAheadBatchSize() {
    return owner.getView().isInMassRecovery()
        ? Math.max(BASE_BATCH_SIZE, MASS_RECOVERY_BATCH_BYTES * readKeyCount / (readBytes + 1))
        : 0;
  }

  private int getWindowSize() {
    View view = owner.getView();
    return view.isInMassRecovery()
        ? MASS_RECOVERY_OFFERS_PER_SUCCESSOR * view.getCandidates().size()
        : MAX_OUTSTANDING_OFFERS;
  }

  private void offerBatch(List<KeyListing> batch) {
    // Offers that are sent ahead stay queued for a long time, so they start with the longest
    // timeout.
    int repeatCount = owner.getView().isInMassRecovery() ? LONGEST_TIMEOUT_REPEAT_COUNT : 0;
    for (KeyListing listing : batch) {
      outstandingOffers.put(
          listing.key(),
          new Outstanding(listing, getSuccessorLogId(listing), owner.getNanos(), repeatCount));
    }
    readLog(
        batch,
        records -> {
          sendOffers(batch, records);
          if (!batch.isEmpty() && owner.getView().isInMassRecovery()) {
            // The ticks of a saturated replica are late.
            offerBatch(selectBatch());
          }
        });
  }

  private void sendOffers(List<KeyListing> batch, LogReader.@Nullable Records records) {
    if (records != null && records.image().getRoot().getState() == LogState.LOG_STATE_RETIRED) {
      image = records.image();
      waitingKeys.clear();
      outstandingOffers.clear();
      return;
    }
    checkInvariant(
        records == null || !records.image().isOpen(),
        "rule 3: the records of log %016x are offered before its seal",
        logId);
    for (KeyListing listing : batch) {
      Offer.Builder builder =
          Offer.newBuilder()
              .setKey(listing.key())
              .setRound(listing.round())
              .setLogId(logId)
              .setCustodianLogId(owner.getLogId())
              .setUrgent(isUrgent(listing));
      List<Delta> deltas = records == null ? List.of() : records.getDeltas(listing.key());
      long sizeBytes = deltas.stream().mapToLong(Delta::getSerializedSize).sum();
      readKeyCount += records == null ? 0 : 1;
      readBytes += sizeBytes;
      if (records != null && sizeBytes <= owner.context.settings().maxOfferBytes()) {
        builder.setHasRecords(true).addAllDeltas(deltas);
      }
      Offer offer = builder.build();
      long successorLogId = getSuccessorLogId(listing);
      if (successorLogId != 0) {
        owner.outbox.getMessage(successorLogId, offer.getSerializedSize()).addOffers(offer);
      }
    }
  }

  private long getSuccessorLogId(KeyListing listing) {
    return owner.getPreferredLogId(Text.computeHash(listing.key()));
  }

  private boolean isUrgent(KeyListing listing) {
    return listing.nextDueMillis() != 0
        && listing.nextDueMillis() - owner.context.scheduler().getWallMillis()
            <= URGENT_WITHIN_MILLIS;
  }

  private void retireLog(LogImage sealed) {
    busy = true;
    if (sealed.getRoot().getState() == LogState.LOG_STATE_RETIRED) {
      deleteRuns();
      return;
    }
    checkInvariant(
        unacknowledgedCount == 0,
        "rule 9: log %016x is retired with %d keys that no other log lists",
        logId,
        unacknowledgedCount);
    new RootRegister(owner.backgroundStore)
        .retireRoot(
            new StoredRoot(sealed.getRoot(), sealed.getEtag()),
            result -> {
              if (result instanceof StoreClient.Superseded other && !isRetired(other.current())) {
                owner.reportCorruption(
                    "object " + ObjectNames.getRootName(logId) + ": changed after its seal");
              } else {
                deleteRuns();
              }
            });
  }

  /** A late tombstone from a replica of an earlier format has other bytes than this one's. */
  private boolean isRetired(@Nullable Found root) {
    try {
      return root != null
          && ObjectFormat.decodeRoot(logId, root.body()).getState() == LogState.LOG_STATE_RETIRED;
    } catch (CorruptObjectException e) {
      return false;
    }
  }

  private void deleteRuns() {
    owner.backgroundStore.listAll(
        ObjectNames.getRunPrefix(logId),
        names ->
            owner.backgroundStore.deleteAll(
                names,
                () -> {
                  owner.context.metrics().getCounter("retired_logs_total").increment();
                  owner.context.membership().reportRetired(logId);
                }));
  }
}
