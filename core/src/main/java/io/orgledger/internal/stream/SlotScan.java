package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.AttachmentId;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.SegmentPart;
import io.orgledger.internal.proto.Slot;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the batches of one root's attachment in the slots from its start slot on, for a reader
 * (rule 17) or a sealer (rule 16). The result counts only if that root is still stored afterwards,
 * since the slots may otherwise have been deleted. Runs one call at a time, and reads no segment
 * twice.
 */
public final class SlotScan {
  /** More would save round trips, but the reads past the last segment cost a sealer its CPU. */
  private static final int MAX_PARALLEL_READ_COUNT = 2 * StreamFormat.WINDOW;

  /** A killed writer's last puts land after the listing, and each moves the end of the fence. */
  private static final int LATE_SEGMENT_COUNT = 4;

  private static final long LISTING_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  private final StoreClient store;
  private final SlotSource source;
  private final boolean requiresListing;
  private final SharedSlotRequests requests;
  private final AttachmentId attachment;
  private final Root root;
  private final Set<Long> segmentSlots = new HashSet<>();
  private final TreeSet<Long> tombstoneSlots = new TreeSet<>();
  private final TreeMap<Long, StreamBatch> batches = new TreeMap<>();

  /** For each segment with a part of the attachment, the last batch of that part. */
  private final TreeMap<Long, Long> lastBatchesBySlot = new TreeMap<>();

  /** The first slot that is not known to hold, or to have held, a segment. */
  private long gapSlot;

  private int pendingCount;
  private @Nullable String damage;

  /**
   * Gets the batches in ascending order, or the reason why a slot is unreadable.
   *
   * @param onUnavailable ends a read that has waited too long for zonal buckets; a fence waits on
   */
  public record Callback(
      Consumer<List<StreamBatch>> onBatches,
      Consumer<String> onDamage,
      Consumer<String> onUnavailable) {
    public Callback(Consumer<List<StreamBatch>> onBatches, Consumer<String> onDamage) {
      this(onBatches, onDamage, onDamage);
    }
  }

  /**
   * Unless {@code requiresListing}, a read continues if its first listing times out. It then misses
   * the segments behind a whole window that was deleted from outside. That only delays a takeover,
   * which uses an open log once it has found the release of its round.
   */
  SlotScan(
      StoreClient store,
      Root root,
      SlotSource source,
      boolean requiresListing,
      SharedSlotRequests requests) {
    this.store = store;
    this.source = source;
    this.requests = requests;
    this.requiresListing = requiresListing;
    attachment = root.getAttachment();
    this.root = root;
    gapSlot = root.getStartSlot();
  }

  /** Reads the slots up to {@code WINDOW - 1} past the first one without a segment. */
  void readSlots(Callback callback) {
    readListedSlots(
        requiresListing,
        callback,
        () -> readSlots(gapSlot, gapSlot + StreamFormat.WINDOW, callback));
  }

  /** Only a listing shows the segments behind deleted ones. */
  private void readListedSlots(boolean isRequired, Callback callback, Runnable next) {
    Consumer<List<String>> onListed =
        names -> requestSlots(parseSlotNumbers(names), this::getSlot, callback, next);
    if (isRequired) {
      source.listSlots(store, getStreamPrefix(), onListed);
    } else {
      source.listSlotsWithin(store, getStreamPrefix(), LISTING_TIMEOUT_NANOS, onListed, next);
    }
  }

  private String getStreamPrefix() {
    return ObjectNames.getStreamPrefix(attachment.getWriterLogId(), attachment.getStreamNumber());
  }

  /** Returns the slots among {@code names} from the start slot on. */
  private LongStream parseSlotNumbers(List<String> names) {
    return names.stream()
        .map(ObjectNames::parseSlotName)
        .filter(Objects::nonNull)
        .mapToLong(ObjectNames.SlotName::slotNumber)
        .filter(slot -> slot >= root.getStartSlot());
  }

  /**
   * A segment omits only batches that were saved before it (rule 14). So a gap that a later read
   * does not fill is a deleted segment.
   */
  private void checkForGap(Callback callback, Runnable onIntact) {
    long lastBatch = batches.isEmpty() ? 0 : batches.lastKey();
    Runnable checkGap =
        () -> {
          long missingBatch = findFirstMissingBatch();
          if (missingBatch > lastBatch || source.isLossDeclared()) {
            onIntact.run();
            return;
          }
          callback
              .onDamage()
              .accept(
                  "objects %s*: batch %d is stored, but the segment with batch %d is absent"
                      .formatted(getStreamPrefix(), lastBatch, missingBatch));
        };
    if (findFirstMissingBatch() > lastBatch && !hasSkippedSlot()) {
      checkGap.run();
    } else {
      readListedSlots(/* isRequired= */ true, callback, checkGap);
    }
  }

  /**
   * A listing is no snapshot, so it can show a segment and omit one from a window earlier. The next
   * listing has that segment, unless it was deleted.
   */
  private boolean hasSkippedSlot() {
    return segmentSlots.stream().filter(slot -> slot < gapSlot).count()
        < gapSlot - root.getStartSlot();
  }

  /** Reports the batches up to the highest one, at most {@code lastBatch}, that is saved. */
  private void reportSavedBatches(long lastBatch, Callback callback) {
    if (lastBatch <= root.getLastBatch()) {
      callback.onBatches().accept(List.of());
      return;
    }
    List<String> names =
        lastBatchesBySlot.entrySet().stream()
            .filter(entry -> entry.getValue() >= lastBatch)
            .map(entry -> getSlotName(entry.getKey()))
            .toList();
    source.checkAnySaved(
        store,
        names,
        isSaved -> {
          if (reportFailure(callback)) {
            return;
          }
          if (isSaved) {
            callback.onBatches().accept(List.copyOf(batches.headMap(lastBatch, true).values()));
          } else {
            long earlierBatch =
                lastBatchesBySlot.values().stream()
                    .filter(batch -> batch < lastBatch)
                    .reduce(0L, Math::max);
            reportSavedBatches(earlierBatch, callback);
          }
        });
  }

  /** A replaced root needs no batches: its seal is rejected, and its reader starts over. */
  private boolean reportFailure(Callback callback) {
    SlotSource.Failure failure = source.takeFailure();
    if (failure == null) {
      return false;
    }
    if (failure.damage() == null) {
      callback.onBatches().accept(List.of());
    } else if (failure.isTransient()) {
      callback.onUnavailable().accept(failure.damage());
    } else {
      callback.onDamage().accept(failure.damage());
    }
    return true;
  }

  private long findFirstMissingBatch() {
    long batchNumber = root.getLastBatch() + 1;
    while (batches.containsKey(batchNumber)) {
      batchNumber++;
    }
    return batchNumber;
  }

  private void readSlots(long firstSlot, long endSlot, Callback callback) {
    requestSlots(
        LongStream.range(firstSlot, endSlot),
        this::getSlot,
        callback,
        () -> {
          long requiredEndSlot = gapSlot + StreamFormat.WINDOW;
          if (endSlot >= requiredEndSlot) {
            long lastBatch = findFirstMissingBatch() - 1;
            checkForGap(callback, () -> reportSavedBatches(lastBatch, callback));
          } else {
            readSlots(
                endSlot,
                gapSlot >= endSlot ? gapSlot + MAX_PARALLEL_READ_COUNT : requiredEndSlot,
                callback);
          }
        });
  }

  /**
   * Puts tombstones until every slot from the start slot to {@code WINDOW - 1} past a tombstone is
   * occupied. They go a window at a time, which overtakes a writer that is still running.
   */
  void fenceSlots(Callback callback) {
    readListedSlots(/* isRequired= */ true, callback, () -> fillSlots(gapSlot, callback));
  }

  /**
   * Like {@link #fenceSlots}, in two round trips: it takes the listed slots for segments, and sends
   * each tombstone twice, beside their reads. That only adds tombstones, which is always safe, and
   * {@link #fillSlots} still decides when the fence is complete. After an earlier fence it adds a
   * window of needless ones, so it must not be repeated without bound.
   */
  void fenceUrgently(Callback callback) {
    source.listSlots(
        store,
        getStreamPrefix(),
        names -> {
          Set<Long> listedSlots = new HashSet<>();
          parseSlotNumbers(names).forEach(listedSlots::add);
          long emptySlot = gapSlot;
          while (listedSlots.contains(emptySlot)) {
            emptySlot++;
          }
          // The puts take longer, so they go first.
          requestSlots(
              LongStream.concat(
                      LongStream.range(
                          emptySlot, emptySlot + StreamFormat.WINDOW + LATE_SEGMENT_COUNT),
                      parseSlotNumbers(names))
                  .distinct(),
              (slot, onFound) -> {
                if (listedSlots.contains(slot)) {
                  getSlot(slot, onFound);
                } else {
                  putTombstone(slot, /* isDoubled= */ true, onFound);
                }
              },
              callback,
              () -> fillSlots(gapSlot, callback));
        });
  }

  /** Continues a fence in which all slots before {@code firstSlot} are occupied. */
  private void fillSlots(long firstSlot, Callback callback) {
    // The window counts from a tombstone: a slot that was empty may have received a segment since.
    long endSlot =
        Math.min(firstSlot, tombstoneSlots.isEmpty() ? firstSlot : tombstoneSlots.first())
            + StreamFormat.WINDOW;
    if (firstSlot >= endSlot) {
      finishFence(callback);
    } else {
      requestSlots(
          LongStream.range(firstSlot, endSlot),
          (slot, onFound) -> putTombstone(slot, /* isDoubled= */ false, onFound),
          callback,
          () -> fillSlots(endSlot, callback));
    }
  }

  /** The segments of a replaced root may have been collected, and its seal will be rejected. */
  private void finishFence(Callback callback) {
    Runnable reportBatches = () -> callback.onBatches().accept(List.copyOf(batches.values()));
    Consumer<String> onDamage =
        reason ->
            StreamFormat.readRoot(
                store,
                root.getLogId(),
                storedRoot -> {
                  if (root.equals(storedRoot)) {
                    callback.onDamage().accept(reason);
                  } else {
                    reportBatches.run();
                  }
                });
    checkForGap(new Callback(callback.onBatches(), onDamage), reportBatches);
  }

  /** Runs {@code request} for those {@code slots} whose contents are unknown. */
  private void requestSlots(
      LongStream slots,
      BiConsumer<Long, Consumer<@Nullable Found>> request,
      Callback callback,
      Runnable next) {
    damage = null;
    pendingCount = 1;
    Runnable onResponse =
        () -> {
          if (--pendingCount > 0 || reportFailure(callback)) {
            return;
          }
          if (damage != null) {
            callback.onDamage().accept(damage);
          } else {
            next.run();
          }
        };
    slots
        .filter(slot -> !segmentSlots.contains(slot) && !tombstoneSlots.contains(slot))
        .forEach(
            slot -> {
              pendingCount++;
              request.accept(
                  slot,
                  found -> {
                    if (found != null) {
                      recordSlot(slot, found.body());
                    }
                    onResponse.run();
                  });
            });
    onResponse.run();
  }

  private String getSlotName(long slot) {
    return ObjectNames.getSlotName(attachment.getWriterLogId(), attachment.getStreamNumber(), slot);
  }

  private void getSlot(long slot, Consumer<@Nullable Found> callback) {
    String name = getSlotName(slot);
    requests.requestSlot(
        name, store, (client, onFound) -> source.getSlot(client, name, onFound), callback);
  }

  private void putTombstone(long slot, boolean isDoubled, Consumer<@Nullable Found> callback) {
    String name = getSlotName(slot);
    requests.requestSlot(
        name,
        store,
        (client, onFound) -> source.putTombstone(client, name, isDoubled, onFound),
        callback);
  }

  private void recordSlot(long slotNumber, ByteString body) {
    Slot slot;
    try {
      slot = StreamFormat.decodeSlot(getSlotName(slotNumber), body);
    } catch (CorruptObjectException e) {
      damage = String.valueOf(e.getMessage());
      return;
    }
    (slot.getTombstone() ? tombstoneSlots : segmentSlots).add(slotNumber);
    if (!slot.getTombstone()) {
      gapSlot = Math.max(gapSlot, slotNumber - StreamFormat.WINDOW + 1);
    }
    while (segmentSlots.contains(gapSlot)) {
      gapSlot++;
    }
    tombstoneSlots.headSet(gapSlot).clear();
    for (SegmentPart part : slot.getPartsList()) {
      if (part.getAttachmentNumber() == attachment.getNumber()) {
        for (StreamBatch batch : part.getBatchesList()) {
          batches.put(batch.getNumber(), batch);
          lastBatchesBySlot.put(slotNumber, batch.getNumber());
        }
      }
    }
  }
}
