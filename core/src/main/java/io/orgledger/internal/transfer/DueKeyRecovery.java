package io.orgledger.internal.transfer;

import static io.orgledger.internal.transfer.RecoveryOfferSender.URGENT_WITHIN_MILLIS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.key.CorruptionReporter;
import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogImage.KeyListing;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.log.RecordQuery;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.LogState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Offers the keys with due timers of a sealed log whose {@link LogRecovery} waits for memory. It
 * has the log's indexes only during a scan, and otherwise only the unacknowledged offers. It does
 * not know the other keys, so it never trims or retires the log.
 */
final class DueKeyRecovery {
  /** A listing with the longest name, and its node in a map. */
  private static final int KEY_HEAP_BYTES = 700;

  private static final int SLICE_KEY_COUNT = 1024;

  /** While further keys are due, the timeout of the offers doubles only this many times. */
  private static final int MAX_DUE_BACKOFF_COUNT = 1;

  private static final long RETRY_NANOS = SECONDS.toNanos(5);
  private static final Backoff OFFER_TIMEOUT_NANOS =
      new Backoff(SECONDS.toNanos(3), SECONDS.toNanos(60));
  private static final Comparator<KeyListing> DUE_ORDER =
      Comparator.comparingLong(KeyListing::nextDueMillis).thenComparing(KeyListing::key);

  private final long logId;
  private final Scheduler scheduler;
  private final LocalPlacement placement;
  private final LogReaderCache readers;
  private final RecoveryOfferSender sender;
  private final CorruptionReporter corruption;

  /** The keys that a scan has selected, and that no other log is known to list. */
  private final Map<String, KeyListing> listingsByKey = new LinkedHashMap<>();

  /**
   * The keys whose offers the previous scan has repeated. If still unacknowledged, they yield to
   * other due keys, even while some of those are taken over.
   */
  private Set<String> repeatedKeys = Set.of();

  /** The next scan selects the keys after this one in {@link #DUE_ORDER}. */
  private @Nullable KeyListing lastSelected;

  /** The earliest timer of the keys that no scan has selected, or 0 before the first scan. */
  private long nextDueMillis;

  /** Whether unacknowledged keys were dropped, so that the selection must start over at its end. */
  private boolean hasDroppedKeys;

  private long nextScanNanos;
  private int scanCountWithoutProgress;
  private View previousView = View.EMPTY;
  private @Nullable Scan scan;

  DueKeyRecovery(
      long logId,
      Scheduler scheduler,
      LocalPlacement placement,
      LogReaderCache readers,
      RecoveryOfferSender sender,
      CorruptionReporter corruption) {
    this.logId = logId;
    this.scheduler = scheduler;
    this.placement = placement;
    this.readers = readers;
    this.sender = sender;
    this.corruption = corruption;
    nextScanNanos = scheduler.getNanos();
  }

  long getMemoryBytes() {
    return getKeyBytes() + (scan == null ? 0 : scan.imageBytes);
  }

  private long getKeyBytes() {
    return (long) KEY_HEAP_BYTES * listingsByKey.size();
  }

  boolean isScanning() {
    return scan != null;
  }

  /** Returns the time since a further scan was allowed, which is negative after a failure. */
  long getScanWaitNanos() {
    return scheduler.getNanos() - nextScanNanos;
  }

  /** Each scan reads all indexes, so it waits until it can select many keys or 5 s of timers. */
  boolean needsScan(long maxKeyBytes, long nowMillis) {
    boolean hasDueKeys = hasDueKeys(nowMillis);
    int repeatCount =
        hasDueKeys
            ? Math.min(scanCountWithoutProgress, MAX_DUE_BACKOFF_COUNT)
            : scanCountWithoutProgress;
    return (hasDueKeys && getKeyBytes() <= maxKeyBytes / 2)
        ? getScanWaitNanos() >= 0
        : !listingsByKey.isEmpty()
            && getScanWaitNanos() >= OFFER_TIMEOUT_NANOS.getDelay(repeatCount);
  }

  private boolean hasDueKeys(long nowMillis) {
    return nextDueMillis <= nowMillis + URGENT_WITHIN_MILLIS / 2;
  }

  /** Repeats the unacknowledged offers, and adds further ones up to {@code maxKeyBytes}. */
  void startScan(long maxKeyBytes, long nowMillis) {
    if (hasDueKeys(nowMillis) && getKeyBytes() > maxKeyBytes / 2) {
      hasDroppedKeys |= listingsByKey.keySet().removeAll(repeatedKeys);
    }
    repeatedKeys = Set.copyOf(listingsByKey.keySet());
    scanCountWithoutProgress = listingsByKey.isEmpty() ? 0 : scanCountWithoutProgress + 1;
    scan = new Scan(maxKeyBytes, nowMillis + URGENT_WITHIN_MILLIS);
    scan.start();
  }

  /** Ends a scan whose read keeps failing, which frees the indexes for another log's scan. */
  void runTick() {
    if (!placement.getView().equals(previousView)) {
      previousView = placement.getView();
      repeatedKeys = Set.of();
      scanCountWithoutProgress = 0;
    }
    if (scan != null
        && scheduler.getNanos() - scan.readStartNanos >= RETRY_NANOS
        && scan.reader.isFailing()) {
      scan.fail();
    }
  }

  void onAcquired(String key, long round) {
    KeyListing listing = listingsByKey.get(key);
    if (listing != null && round > listing.round()) {
      listingsByKey.remove(key);
      scanCountWithoutProgress = 0;
    }
  }

  void stopScan() {
    if (scan != null) {
      scan.lifetime.close();
      scan = null;
    }
  }

  private void sendOffer(KeyListing listing, @Nullable List<Delta> deltas) {
    long successorLogId = placement.findTargetLogId(Text.computeHash(listing.key()));
    sender.sendOffer(
        successorLogId, logId, listing.key(), listing.round(), /* isUrgent= */ true, deltas);
  }

  /** Reads the indexes, selects the next due keys, and offers them with their records. */
  private final class Scan {
    final Lifetime lifetime = new Lifetime();
    final LogReader reader = readers.getTemporaryReader(logId, lifetime::isActive);
    long imageBytes;
    long readStartNanos;

    private final Queue<KeyListing> remaining = new ArrayDeque<>();
    private final List<KeyListing> batch = new ArrayList<>();
    private final long maxKeyBytes;
    private final long untilMillis;

    /** The earliest keys: more than can be selected, so one tells when to scan again. */
    private final TreeSet<KeyListing> candidates = new TreeSet<>(DUE_ORDER);

    Scan(long maxKeyBytes, long untilMillis) {
      this.maxKeyBytes = maxKeyBytes;
      this.untilMillis = untilMillis;
    }

    void start() {
      readLog(
          records ->
              collectCandidates(records.image(), records.image().getEncodedKeysWithTimers()));
    }

    private void readLog(Consumer<LogReader.Records> callback) {
      readStartNanos = scheduler.getNanos();
      reader.readRecordsWhile(
          lifetime::isActive,
          batch.stream()
              .map(listing -> new RecordQuery(listing.key(), listing.round(), 0))
              .toList(),
          Long.MAX_VALUE,
          result -> {
            if (!lifetime.isActive()) {
              return;
            }
            // Safety rule 3: only the records of a sealed log are final.
            if (result instanceof LogReader.Records records
                && records.image().getRoot().getState() == LogState.LOG_STATE_SEALED) {
              imageBytes = records.image().getMemoryBytes();
              scheduleStep(() -> callback.accept(records));
              return;
            }
            if (result instanceof LogReader.Unreadable unreadable) {
              corruption.reportCorruption(unreadable.reason());
            }
            fail();
          });
    }

    private void scheduleStep(Runnable step) {
      scheduler.execute(lifetime.bindTask(step));
    }

    private void collectCandidates(LogImage image, List<ByteString> keys) {
      List<String> slice =
          keys.stream().limit(SLICE_KEY_COUNT).map(ByteString::toStringUtf8).toList();
      for (KeyListing listing : image.getListings(slice)) {
        if (listing.nextDueMillis() != 0
            && (lastSelected == null || DUE_ORDER.compare(listing, lastSelected) > 0)) {
          candidates.add(listing);
          if (candidates.size() > maxKeyBytes / KEY_HEAP_BYTES + 2) {
            candidates.pollLast();
          }
        }
      }
      if (slice.size() < keys.size()) {
        scheduleStep(() -> collectCandidates(image, keys.subList(slice.size(), keys.size())));
      } else {
        selectKeys();
        offerBatches();
      }
    }

    /** Adds the due candidates, and queues all keys in the order of the runs. */
    private void selectKeys() {
      nextDueMillis = Long.MAX_VALUE;
      for (KeyListing listing : candidates) {
        if (getKeyBytes() >= maxKeyBytes || listing.nextDueMillis() > untilMillis) {
          nextDueMillis = listing.nextDueMillis();
          break;
        }
        listingsByKey.put(listing.key(), listing);
        lastSelected = listing;
      }
      if (hasDroppedKeys && nextDueMillis > untilMillis) {
        hasDroppedKeys = false;
        lastSelected = null;
        nextDueMillis = 0;
      }
      listingsByKey.values().stream()
          .sorted(Comparator.comparingLong(listing -> Text.computeHash(listing.key())))
          .forEach(remaining::add);
    }

    /** The successors then read their own records, so only the keys in a failing run wait. */
    void fail() {
      batch.forEach(listing -> sendOffer(listing, null));
      remaining.forEach(listing -> sendOffer(listing, null));
      stopScan();
      nextScanNanos = scheduler.getNanos() + RETRY_NANOS;
    }

    /** Each batch is small enough to need no reservation. */
    private void offerBatches() {
      batch.clear();
      for (long batchBytes = 0; !remaining.isEmpty(); ) {
        long runBytes = remaining.element().runBytes();
        if (runBytes > ReadReservation.MAX_UNRESERVED_BYTES) {
          sendOffer(remaining.remove(), null);
        } else if (batchBytes + runBytes <= ReadReservation.MAX_UNRESERVED_BYTES
            && batch.size() < SLICE_KEY_COUNT) {
          batch.add(remaining.remove());
          batchBytes += runBytes;
        } else {
          break;
        }
      }
      if (batch.isEmpty()) {
        stopScan();
        nextScanNanos = scheduler.getNanos();
        return;
      }
      readLog(
          records -> {
            batch.forEach(listing -> sendOffer(listing, records.getDeltas(listing.key())));
            offerBatches();
          });
    }
  }
}
