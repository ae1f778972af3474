package io.orgledger.internal.transfer;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget.Reservation;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.key.CorruptionReporter;
import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogImage.KeyListing;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogTrim;
import io.orgledger.internal.log.RecordQuery;
import io.orgledger.internal.placement.TargetChanges;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.LogState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Offers the keys of one sealed log to their successors, with their records, in batches that each
 * cost one read of every run. The successors decide when to take the keys. Once another log lists
 * each of them, the log is retired (safety rule 9).
 */
final class LogRecovery {
  /** An inherited, overdue or awaited log is stalled once no key was acquired for this long. */
  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private static final long FAILURE_PAUSE_NANOS = SECONDS.toNanos(5);

  /** A trim copies all remaining keys, so each takeover must not cause another one at once. */
  private static final long TRIM_PAUSE_NANOS_PER_KEY = MILLISECONDS.toNanos(2);

  /**
   * An erasure waits this long for the other keys' takeovers, which saves most logs a trim. It also
   * separates the trims for successive erasures.
   */
  private static final long ERASURE_WAIT_NANOS = SECONDS.toNanos(15);

  /** Each batch costs a packet for every successor, so it is as large as its records allow. */
  private static final long MAX_BATCH_BYTES = 8 << 20;

  /** Bounds the length of one event. */
  private static final int SLICE_KEY_COUNT = 1024;

  /** On a saturated core each further event takes 20 to 70 ms, and all successors wait for it. */
  private static final int AWAITED_SLICE_KEY_COUNT = 4096;

  /** An entry with its key, and its nodes in a map and a set. */
  private static final int ENTRY_HEAP_BYTES = 200;

  /** A log whose indexes take longer to read does not delay the recovery of further logs. */
  private static final long LISTING_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Just after a seal, the takeovers that writes wait for need the CPU more than the history. */
  private static final long ARCHIVE_DELAY_NANOS = SECONDS.toNanos(2);

  /** Bounds the time for which the first offers yield to the takeovers that requests wait for. */
  private static final long MAX_YIELD_NANOS = SECONDS.toNanos(1);

  private final long logId;

  /** Whether the age of the seal is unknown, so that the offers may be overdue already. */
  private final boolean isInherited;

  private final Scheduler scheduler;
  private final LocalPlacement placement;
  private final LogReader reader;
  private final LogRetirer retirer;
  private final AwaitedLogs awaitedLogs;
  private final RecoveryOfferSender sender;
  private final OfferRetransmitter<Entry> retransmitter;
  private final CorruptionReporter corruption;
  private final Reservation batchMemory;

  /** The budget grants one item of any size, which would leave no memory for the batch's offers. */
  private final long maxBatchHeapBytes;

  private final long startNanos;
  private final Runnable onStepDone;

  /** Tests the heap that this recovery needs. It closes the recovery if that does not fit. */
  private final LongPredicate admission;

  /** The keys to offer, in the order of the runs, so that a batch is one range of each run. */
  private final TreeSet<Entry> waitingEntries = new TreeSet<>(Entry::compareByRunOrder);

  /** The keys that no other log is known to list. */
  private final Map<ByteString, Entry> entriesByKey = new LinkedHashMap<>();

  private Phase phase = Phase.UNLISTED;
  private @Nullable LogImage image;
  private long imageBytes;
  private int unlistedKeyCount;
  private boolean isAdmitted;
  private boolean isArchiveStarted;
  private boolean closed;
  private boolean areOffersAwaited;

  /** The view in which each outstanding offer's successor is the target of its key. */
  private View offeredView = View.EMPTY;

  private int overdueCount;
  private int initialRepeatCount;
  private long lastProgressNanos;
  private long nextTrimNanos;
  private long urgentUntilMillis;
  private int trimmedKeyCount = Integer.MAX_VALUE;

  /** The time of the trim that an erasure needs, or null if none does. */
  private @Nullable Long erasureTrimNanos;

  private boolean isTrimming;

  /** Whether the ended trim has swapped the root, until no batch is being read. */
  private @Nullable Boolean trimResult;

  private enum Phase {
    UNLISTED,
    OFFERING,
    /** Waits for the store or a timer, and then returns to the phase before. */
    BUSY,
    RETIRING
  }

  private static final class Entry extends OfferRetransmitter.TrackedOffer {
    /** Shares the bytes of the log's index. */
    final ByteString encodedKey;

    final long round;
    final long nextDueMillis;
    final long runBytes;
    final long keyHash;

    /** The receiver of the outstanding offer; 0 if the view had none. */
    long successorLogId;

    Entry(ByteString encodedKey, KeyListing listing, int repeatCount) {
      super(repeatCount);
      this.encodedKey = encodedKey;
      round = listing.round();
      nextDueMillis = listing.nextDueMillis();
      runBytes = listing.runBytes();
      keyHash = Text.computeHash(listing.key());
    }

    String getKey() {
      return encodedKey.toStringUtf8();
    }

    int compareByRunOrder(Entry other) {
      return keyHash != other.keyHash || equals(other)
          ? Long.compare(keyHash, other.keyHash)
          : getKey().compareTo(other.getKey());
    }

    RecordQuery createQuery() {
      return new RecordQuery(getKey(), round, 0);
    }
  }

  LogRecovery(
      long logId,
      boolean isInherited,
      Scheduler scheduler,
      LocalPlacement placement,
      LogReader reader,
      LogRetirer retirer,
      AwaitedLogs awaitedLogs,
      RecoveryOfferSender sender,
      CorruptionReporter corruption,
      Reservation batchMemory,
      long maxBatchHeapBytes,
      LongPredicate admission,
      Runnable onStepDone) {
    this.logId = logId;
    this.isInherited = isInherited;
    this.scheduler = scheduler;
    this.placement = placement;
    this.reader = reader;
    this.retirer = retirer;
    this.awaitedLogs = awaitedLogs;
    this.sender = sender;
    this.corruption = corruption;
    this.batchMemory = batchMemory;
    this.maxBatchHeapBytes = maxBatchHeapBytes;
    startNanos = scheduler.getNanos();
    lastProgressNanos = startNanos;
    nextTrimNanos = startNanos;
    this.admission = admission;
    this.onStepDone = onStepDone;
    retransmitter =
        new OfferRetransmitter<>(
            scheduler,
            OfferRetransmitter.QUEUED_OFFER_TIMEOUT_NANOS,
            this::isUrgent,
            this::sendWithoutRecords);
  }

  /**
   * Returns whether this recovery is about to read its log's indexes, and to reserve their heap.
   */
  boolean isStarting() {
    return image == null && scheduler.getNanos() - startNanos < LISTING_TIMEOUT_NANOS;
  }

  /** Sets whether takeovers wait for the offers, because they read no log themselves. */
  void setOffersAwaited(boolean areOffersAwaited) {
    this.areOffersAwaited = areOffersAwaited;
  }

  /** Returns whether the offers without a due timer may still wait for more urgent work. */
  boolean mayYield() {
    return !isInherited && !areOffersAwaited && scheduler.getNanos() - startNanos < MAX_YIELD_NANOS;
  }

  boolean hasWaitingKeys() {
    return !waitingEntries.isEmpty();
  }

  /** Returns the heap of the log's indexes and of the remaining keys, or 0 before they are read. */
  long getMemoryBytes() {
    return imageBytes + getEntryBytes();
  }

  /** Returns the heap of the entries of the keys that no other log lists yet. */
  long getEntryBytes() {
    return (long) ENTRY_HEAP_BYTES * (entriesByKey.size() + unlistedKeyCount);
  }

  void close() {
    closed = true;
    batchMemory.release();
  }

  /** Returns the number of offers that delay further ones. Those of a stalled log do not. */
  int getOutstandingCount() {
    if (phase == Phase.OFFERING && isStalled()) {
      return 0;
    }
    return Math.max(0, entriesByKey.size() - waitingEntries.size() - overdueCount);
  }

  /**
   * Takes the next step, and returns the number of keys that it offers. Those with a timer due soon
   * are offered even beyond {@code freeCount}.
   */
  int runNextStep(int freeCount, long nowMillis) {
    urgentUntilMillis = nowMillis + RecoveryOfferSender.URGENT_WITHIN_MILLIS;
    if (phase != Phase.BUSY) {
      batchMemory.release();
    }
    archiveChangesIfDue();
    if (phase == Phase.UNLISTED) {
      readLog(List.of(), records -> listKeys(records.image()));
    } else if (phase == Phase.OFFERING && trimResult != null) {
      finishTrim(trimResult);
    } else if (phase == Phase.OFFERING && isTrimming) {
      // Timers must not wait for the copy of a large log.
      repeatOffers();
      return offerBatch(selectBatch(/* freeCount= */ 0));
    } else if (phase == Phase.OFFERING && entriesByKey.isEmpty()) {
      retireLog(requireNonNull(image));
    } else if (phase == Phase.OFFERING && isTrimDue()) {
      trimLog();
    } else if (phase == Phase.OFFERING) {
      repeatOffers();
      return offerBatch(selectBatch(freeCount));
    }
    return 0;
  }

  /** The history cannot close any later time before this. A trim or retirement includes it. */
  private void archiveChangesIfDue() {
    if (!isArchiveStarted
        && retirer.isArchiveActive()
        && image != null
        && phase != Phase.RETIRING
        && (isInherited || scheduler.getNanos() - startNanos >= ARCHIVE_DELAY_NANOS)) {
      isArchiveStarted = true;
      retirer.archiveChanges(image, () -> {});
    }
  }

  void onAcquired(String key, long round) {
    Entry entry = entriesByKey.get(ByteString.copyFromUtf8(key));
    if (entry != null && round > entry.round) {
      lastProgressNanos = scheduler.getNanos();
      entriesByKey.remove(entry.encodedKey);
      waitingEntries.remove(entry);
    }
  }

  /** Like {@link #onAcquired}, and schedules a trim if the erasure of {@code key} needs one. */
  void onErasureWaiting(String key, long round) {
    onAcquired(key, round);
    if (erasureTrimNanos == null
        && image != null
        && unlistedKeyCount == 0
        && !entriesByKey.containsKey(ByteString.copyFromUtf8(key))
        && (!LogTrim.isTrimmed(image.getRoot()) || image.findListing(key) != null)) {
      erasureTrimNanos = scheduler.getNanos() + ERASURE_WAIT_NANOS;
    }
  }

  private void readLog(List<Entry> batch, Consumer<LogReader.Records> callback) {
    Phase previousPhase = phase;
    phase = Phase.BUSY;
    Lifetime read = new Lifetime();
    if (!batch.isEmpty()) {
      abandonReadIfFailing(batch, read);
    }
    reader.readRecordsWhile(
        read::isActive,
        batch.stream().filter(this::offersRecords).map(Entry::createQuery).toList(),
        Long.MAX_VALUE,
        result -> {
          if (!read.isActive()) {
            return;
          }
          read.close();
          if (result instanceof LogReader.Records records && !records.image().isOpen()) {
            callback.accept(records);
            return;
          }
          if (result instanceof LogReader.Unreadable unreadable) {
            corruption.reportCorruption(unreadable.reason());
            if (image == null) {
              retirer.archiveDamagedLog(logId);
            }
            // Each successor then reads its own records, so a damaged one fails only its key.
            batch.forEach(this::sendWithoutRecords);
          }
          scheduler.schedule(FAILURE_PAUSE_NANOS, () -> phase = previousPhase);
        });
  }

  /** Each successor then reads its own records, so a failing run delays only the keys in it. */
  private void abandonReadIfFailing(List<Entry> batch, Lifetime read) {
    scheduler.schedule(
        FAILURE_PAUSE_NANOS,
        read.bindTask(
            () -> {
              if (reader.isFailing()) {
                read.close();
                finishStepInSlices(batch, slice -> slice.forEach(this::sendWithoutRecords));
              } else {
                abandonReadIfFailing(batch, read);
              }
            }));
  }

  private boolean offersRecords(Entry entry) {
    return sender.fitsOffer(entry.runBytes);
  }

  private void listKeys(LogImage sealed) {
    if (closed) {
      return;
    }
    List<ByteString> encodedKeys = sealed.getEncodedKeys();
    // A listing after a trim replaces the previous one, whose heap is still counted.
    if (!isAdmitted
        && !admission.test(
            sealed.getMemoryBytes() + (long) ENTRY_HEAP_BYTES * encodedKeys.size())) {
      // The history cannot close any later time before this, and the heap may stay full for long.
      retirer.archiveWaitingLog(sealed);
      return;
    }
    isAdmitted = true;
    setImage(sealed);
    unlistedKeyCount = encodedKeys.size();
    finishStepInSlices(encodedKeys, slice -> slice.forEach(key -> listKey(sealed, key)));
  }

  private void setImage(LogImage sealed) {
    image = sealed;
    imageBytes = sealed.getMemoryBytes();
  }

  private void listKey(LogImage sealed, ByteString encodedKey) {
    unlistedKeyCount--;
    for (KeyListing listing : sealed.getListings(List.of(encodedKey.toStringUtf8()))) {
      Entry entry = new Entry(encodedKey, listing, initialRepeatCount);
      entriesByKey.put(encodedKey, entry);
      waitingEntries.add(entry);
    }
  }

  private <T> void finishStepInSlices(List<T> items, Consumer<List<T>> sliceHandler) {
    int sliceSize =
        Math.min(items.size(), areOffersAwaited ? AWAITED_SLICE_KEY_COUNT : SLICE_KEY_COUNT);
    sliceHandler.accept(items.subList(0, sliceSize));
    if (sliceSize < items.size()) {
      scheduler.scheduleUrgently(
          0, () -> finishStepInSlices(items.subList(sliceSize, items.size()), sliceHandler));
    } else {
      phase = Phase.OFFERING;
      onStepDone.run();
    }
  }

  private void repeatOffers() {
    requeueMovedKeys();
    overdueCount = retransmitter.repeatOffers(entriesByKey.values());
  }

  /** A key whose successor has changed waits again, since the new one needs its records. */
  private void requeueMovedKeys() {
    View view = placement.getView();
    if (view.equals(offeredView)) {
      return;
    }
    TargetChanges changes = view.compareTargets(offeredView);
    offeredView = view;
    for (Entry entry : entriesByKey.values()) {
      if (entry.isOutstanding() && changes.hasOtherTarget(entry.keyHash, entry.successorLogId)) {
        retransmitter.stopRepeats(entry);
        waitingEntries.add(entry);
      }
    }
  }

  private List<Entry> selectBatch(int freeCount) {
    List<Entry> batch = new ArrayList<>();
    long batchBytes = 0;
    long readBytes = 0;
    for (Entry entry : waitingEntries) {
      if (batchBytes < MAX_BATCH_BYTES && (batch.size() < freeCount || isUrgent(entry))) {
        readBytes += offersRecords(entry) ? entry.runBytes : 0;
        if (!tryReserveBatch(readBytes, batch.isEmpty())) {
          break;
        }
        batch.add(entry);
        batchBytes += entry.runBytes;
      }
    }
    return batch;
  }

  /** A batch of few bytes or of one key is never refused, so a recovery needs no free memory. */
  private boolean tryReserveBatch(long readBytes, boolean isFirstKey) {
    if (readBytes <= ReadReservation.MAX_UNRESERVED_BYTES) {
      return true;
    }
    long heapBytes = ReadReservation.estimateHeapBytes(readBytes);
    if (isFirstKey) {
      batchMemory.resize(heapBytes);
      return true;
    }
    return heapBytes <= maxBatchHeapBytes && batchMemory.tryResize(heapBytes);
  }

  private int offerBatch(List<Entry> batch) {
    if (batch.isEmpty()) {
      return 0;
    }
    batch.forEach(waitingEntries::remove);
    readLog(batch, records -> sendBatch(batch, records));
    return batch.size();
  }

  private void sendBatch(List<Entry> batch, LogReader.Records records) {
    checkInvariant(
        !records.image().isOpen(),
        "rule 3: the records of log %016x are offered before its seal",
        logId);
    if (records.image().getRoot().getState() == LogState.LOG_STATE_RETIRED) {
      retireLog(records.image());
    } else {
      // Each successor then gets its offers in one message.
      View sortedView = placement.getView();
      batch.forEach(entry -> entry.successorLogId = placement.findTargetLogId(entry.keyHash));
      batch.sort((first, second) -> Long.compare(first.successorLogId, second.successorLogId));
      finishStepInSlices(batch, slice -> sendSlice(slice, sortedView, records));
    }
  }

  /** The successors of {@code slice} are their targets in {@code sortedView}. */
  private void sendSlice(List<Entry> slice, View sortedView, LogReader.Records records) {
    requeueMovedKeys();
    TargetChanges changes = placement.getView().compareTargets(sortedView);
    for (Entry entry : slice) {
      if (changes.hasOtherTarget(entry.keyHash, entry.successorLogId)) {
        entry.successorLogId = placement.findTargetLogId(entry.keyHash);
      }
      sendOffer(entry, offersRecords(entry) ? records.getDeltas(entry.getKey()) : null);
    }
  }

  private void sendWithoutRecords(Entry entry) {
    requeueMovedKeys();
    entry.successorLogId = placement.findTargetLogId(entry.keyHash);
    sendOffer(entry, null);
  }

  private void sendOffer(Entry entry, @Nullable List<Delta> deltas) {
    retransmitter.startRepeats(entry);
    sender.sendOffer(
        entry.successorLogId, logId, entry.getKey(), entry.round, isUrgent(entry), deltas);
  }

  private boolean isUrgent(Entry entry) {
    long dueMillis = entry.nextDueMillis;
    return dueMillis != 0 && dueMillis <= urgentUntilMillis;
  }

  private void retireLog(LogImage ended) {
    checkInvariant(
        entriesByKey.isEmpty() || ended.getRoot().getState() == LogState.LOG_STATE_RETIRED,
        "rule 9: log %016x is retired with %d keys that no other log lists",
        logId,
        entriesByKey.size());
    phase = Phase.RETIRING;
    retirer.retireLog(ended, this::reloadImage);
  }

  /** Keys that nobody has taken over must not keep the other keys' erased records in the log. */
  private boolean isTrimDue() {
    long nowNanos = scheduler.getNanos();
    return entriesByKey.size() < trimmedKeyCount
        && ((erasureTrimNanos != null && nowNanos - erasureTrimNanos >= 0)
            || (nowNanos - nextTrimNanos >= 0 && areAllOffersStalled()))
        && requireNonNull(image).getRoot().getState() == LogState.LOG_STATE_SEALED;
  }

  private boolean areAllOffersStalled() {
    return overdueCount == entriesByKey.size() || (waitingEntries.isEmpty() && isStalled());
  }

  private boolean isStalled() {
    return (isInherited || overdueCount > 0 || awaitedLogs.isAwaited(logId))
        && scheduler.getNanos() - lastProgressNanos >= STALL_TIMEOUT_NANOS
        && entriesByKey.values().stream()
            .allMatch(entry -> !entry.isOutstanding() || entry.getRepeatCount() > 0);
  }

  private void trimLog() {
    isTrimming = true;
    trimmedKeyCount = entriesByKey.size();
    retirer.trimLog(
        requireNonNull(image),
        entriesByKey.values().stream()
            .sorted(Comparator.comparingLong(entry -> entry.keyHash))
            .map(entry -> entry.encodedKey)
            .toList(),
        batchMemory.getAccount(),
        () -> !closed,
        isTrimmed -> {
          trimResult = isTrimmed;
          onStepDone.run();
        });
  }

  private void finishTrim(boolean isTrimmed) {
    isTrimming = false;
    trimResult = null;
    erasureTrimNanos = null;
    if (!isTrimmed) {
      scheduler.schedule(FAILURE_PAUSE_NANOS, () -> trimmedKeyCount = Integer.MAX_VALUE);
    }
    // Without the store, a reload would stop the offers.
    if (reader.isFailing()) {
      return;
    }
    if (isTrimmed) {
      restartListing();
    } else {
      reloadImage();
    }
  }

  private void reloadImage() {
    phase = Phase.OFFERING;
    reader.discardImage();
    readLog(
        List.of(),
        records -> {
          setImage(records.image());
          // Another recoverer has dropped these keys, so other logs list them.
          entriesByKey
              .values()
              .removeIf(entry -> records.image().findListing(entry.getKey()) == null);
          waitingEntries.removeIf(entry -> !entriesByKey.containsKey(entry.encodedKey));
          phase = Phase.OFFERING;
        });
  }

  /**
   * Lists the keys anew after a trim. The entries share the bytes of the previous indexes, and the
   * heap may not fit those beside the new ones.
   */
  private void restartListing() {
    initialRepeatCount =
        entriesByKey.values().stream().mapToInt(Entry::getRepeatCount).min().orElse(0);
    unlistedKeyCount = entriesByKey.size();
    nextTrimNanos = scheduler.getNanos() + TRIM_PAUSE_NANOS_PER_KEY * unlistedKeyCount;
    entriesByKey.clear();
    waitingEntries.clear();
    overdueCount = 0;
    image = null;
    reader.discardImage();
    phase = Phase.UNLISTED;
  }
}
