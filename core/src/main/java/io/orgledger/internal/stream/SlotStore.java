package io.orgledger.internal.stream;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The slots of one bucket. With the {@link SlotScan} that it creates, it is the only code that
 * puts, reads or deletes a slot. The bucket of a scan must be the regional one, also for a zonal
 * stream.
 */
public final class SlotStore {
  private final StoreClient store;

  /** The slots that were read as tombstones, which never change. */
  private final Set<String> tombstoneNames = new HashSet<>();

  /** The outcome of {@link #appendSegment}. */
  enum AppendResult {
    /** The slot holds the segment. */
    SAVED,
    /** The slot holds a tombstone. */
    FENCED,
    /** The size is refused, or no quorum is awaited. An earlier attempt may still land. */
    ABANDONED
  }

  /** An {@link #appendSegment} that may still be running. */
  interface PendingAppend {
    /** Returns whether an attempt has an unknown outcome, and may yet reach the store. */
    boolean hasUnresolvedAttempt();

    /** Returns whether an attempt has had neither a response nor a timeout. */
    boolean hasPendingAttempt();

    /** Ends the put without a callback or a further attempt. */
    void abandon();
  }

  public SlotStore(StoreClient store) {
    this.store = store;
  }

  /** Creates the slot {@code name}, unless it is occupied (rule 14). */
  PendingAppend appendSegment(String name, SegmentPut segment, Consumer<AppendResult> callback) {
    StoreClient.PendingSwap swap =
        store.compareAndSwap(
            name,
            segment.body(),
            null,
            segment.hedgeDelayNanos(),
            result ->
                callback.accept(
                    result instanceof StoreClient.Swapped
                        ? AppendResult.SAVED
                        : AppendResult.FENCED));
    swap.restrictHedges(segment.mayHedge());
    swap.abandonIfTooLarge(() -> callback.accept(AppendResult.ABANDONED));
    return new PendingAppend() {
      @Override
      public boolean hasUnresolvedAttempt() {
        return swap.hasUnresolvedAttempt();
      }

      @Override
      public boolean hasPendingAttempt() {
        return swap.hasPendingAttempt();
      }

      @Override
      public void abandon() {
        swap.abandon();
      }
    };
  }

  /**
   * Returns a scan whose {@link SlotScan#readSlots} finds the batches after {@code root} (rule 17).
   */
  SlotScan createScan(Root root, boolean requiresListing) {
    return new SlotScan(
        store,
        root,
        createSource(root, /* isFence= */ false),
        requiresListing,
        new SharedSlotRequests(/* retainsContents= */ false));
  }

  private static SlotSource createSource(Root root, boolean isFence) {
    return root.getAttachment().getZonalSetId() == 0
        ? new RegionalSlots(root)
        : new QuorumSlots(root, isFence);
  }

  /**
   * Makes the store reject all later segments of the stream that {@code root} names (rule 16).
   * Waits for a listing of the stream or of its reservations, without which the seal would omit the
   * segments behind a window of deleted ones.
   */
  public void fenceSlots(Root root, SlotScan.Callback callback) {
    fenceSlots(root, /* isUrgent= */ false, callback);
  }

  /** If {@code isUrgent}, saves round trips with more puts. */
  public void fenceSlots(Root root, boolean isUrgent, SlotScan.Callback callback) {
    fenceSlots(root, isUrgent, new SharedSlotRequests(/* retainsContents= */ false), callback);
  }

  void fenceSlots(
      Root root, boolean isUrgent, SharedSlotRequests requests, SlotScan.Callback callback) {
    SlotSource source = createSource(root, /* isFence= */ true);
    SlotScan scan = new SlotScan(store, root, source, /* requiresListing= */ true, requests);
    if (isUrgent) {
      scan.fenceUrgently(callback);
    } else {
      scan.fenceSlots(callback);
    }
  }

  /**
   * Overwrites the slots {@code fencedNames} with tombstones, so that the store rejects every later
   * segment put (rule 21), and then deletes {@code deletedNames}. No root may need any of them.
   */
  void deleteSlots(List<String> deletedNames, List<String> fencedNames, Runnable onDeleted) {
    putTombstones(fencedNames, () -> store.deleteAll(deletedNames, onDeleted));
  }

  /** Like {@link #deleteSlots}, but a permanent error of the deletion runs {@code onDenied}. */
  void deleteSlotsUnlessDenied(
      List<String> deletedNames, List<String> fencedNames, Runnable onDeleted, Runnable onDenied) {
    putTombstones(
        fencedNames, () -> store.deleteAllUnlessDenied(deletedNames, onDeleted, onDenied));
  }

  private void putTombstones(List<String> fencedNames, Runnable onStored) {
    NameFilter.filterNames(
        omitTombstones(fencedNames),
        (name, onResult) ->
            store.put(name, StreamFormat.encodeTombstone(name), () -> onResult.accept(true)),
        new ArrayList<>(),
        storedNames -> onStored.run());
  }

  /**
   * Lists the slots of {@code logId}, and deletes the segments that satisfy {@code isGarbage}. Runs
   * {@code onDenied} instead if the listing has a permanent error.
   */
  void sweepSlots(long logId, Predicate<String> isGarbage, Runnable onDeleted, Runnable onDenied) {
    store.listAllUnlessDenied(
        ObjectNames.getSlotPrefix(logId),
        names ->
            selectSegments(
                names.stream().filter(isGarbage).toList(),
                new ArrayList<>(),
                segments -> store.deleteAll(segments, onDeleted)),
        onDenied);
  }

  /** Reads the slots, and adds those that exist and hold no tombstone to {@code selected}. */
  void selectSegments(
      List<String> slotNames, List<String> selected, Consumer<List<String>> callback) {
    NameFilter.filterNames(
        omitTombstones(slotNames),
        (name, onResult) ->
            store.get(
                GetRequest.of(name),
                result ->
                    onResult.accept(
                        result instanceof Found found && !recordIfTombstone(name, found))),
        selected,
        callback);
  }

  void putReservation(String name, Runnable onStored) {
    store.put(name, ByteString.EMPTY, onStored);
  }

  private List<String> omitTombstones(List<String> slotNames) {
    return slotNames.stream().filter(name -> !tombstoneNames.contains(name)).toList();
  }

  private boolean recordIfTombstone(String name, Found found) {
    try {
      if (StreamFormat.decodeSlot(name, found.body()).getTombstone()) {
        tombstoneNames.add(name);
      }
      return tombstoneNames.contains(name);
    } catch (CorruptObjectException e) {
      // A damaged segment may hold erased content, and is larger than any tombstone.
      return found.body().size() <= StreamFormat.encodeTombstone(name).size();
    }
  }
}
