package io.orgledger.internal.stream;

import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Removes the segments that no root needs (rule 18), so that none can return (rule 21). */
public final class SegmentCollector {
  private static final int PARALLEL_READ_COUNT = 32;

  private final StoreClient store;
  private final Set<String> tombstoneNames = new HashSet<>();

  public SegmentCollector(StoreClient store) {
    this.store = store;
  }

  /**
   * Deletes the segments of the retired or sealed log {@code logId}, and the runs whose id
   * satisfies {@code isGarbageRun}. Runs {@code onPinned} instead if a root may still need a
   * segment.
   */
  public void deleteRetiredObjects(
      long logId, LongPredicate isGarbageRun, Runnable onDeleted, Runnable onPinned) {
    store.listAll(
        ObjectNames.getLogPrefix(logId),
        names ->
            findGarbage(
                logId,
                names,
                segments -> {
                  List<String> garbage = new ArrayList<>(segments);
                  names.stream()
                      .filter(name -> name.startsWith(ObjectNames.getRunPrefix(logId)))
                      .filter(name -> ObjectNames.parseRunId(name).stream().allMatch(isGarbageRun))
                      .forEach(garbage::add);
                  removeGarbage(garbage, onDeleted);
                },
                onPinned));
  }

  /**
   * Puts tombstones in the slots of the reservations among {@code names}, then deletes the rest.
   */
  public void removeGarbage(List<String> names, Runnable onRemoved) {
    Set<String> reservedNames = new LinkedHashSet<>();
    names.forEach(name -> reservedNames.addAll(ObjectNames.listReservedSlotNames(name)));
    putTombstones(
        reservedNames.stream().filter(name -> !tombstoneNames.contains(name)).toList(),
        () ->
            store.deleteAll(
                names.stream().filter(name -> !reservedNames.contains(name)).toList(), onRemoved));
  }

  /** Overwrites slots that no root needs, so that the store rejects every later segment put. */
  void putTombstones(List<String> slotNames, Runnable onStored) {
    filterNames(
        slotNames,
        (name, onResult) ->
            store.put(name, StreamFormat.encodeTombstone(name), () -> onResult.accept(true)),
        new ArrayList<>(),
        storedNames -> onStored.run());
  }

  /**
   * Passes the segments and reservations among {@code names} to {@code onGarbage}, unless a root is
   * damaged or names a stream of {@code writerLogId}. That log must have been sealed before this
   * call.
   */
  public void findGarbage(
      long writerLogId, List<String> names, Consumer<List<String>> onGarbage, Runnable onPinned) {
    List<String> slotNames = names.stream().filter(ObjectNames::isSlotName).toList();
    List<String> reservationNames = names.stream().filter(ObjectNames::isReservationName).toList();
    if (slotNames.isEmpty() && reservationNames.isEmpty()) {
      onGarbage.accept(slotNames);
      return;
    }
    store.listAll(
        ObjectNames.MEMBER_PREFIX,
        memberNames ->
            filterNames(
                memberNames,
                (name, callback) -> checkAttached(name, writerLogId, callback),
                new ArrayList<>(),
                attachedMembers -> {
                  if (attachedMembers.isEmpty()) {
                    selectSegments(slotNames, new ArrayList<>(reservationNames), onGarbage);
                  } else {
                    onPinned.run();
                  }
                }));
  }

  private void checkAttached(String memberName, long writerLogId, Consumer<Boolean> callback) {
    OptionalLong logId = ObjectNames.parseMemberLogId(memberName);
    if (logId.isEmpty()) {
      callback.accept(false);
      return;
    }
    StreamFormat.readRoot(
        store,
        logId.getAsLong(),
        root ->
            callback.accept(root == null || root.getAttachment().getWriterLogId() == writerLogId));
  }

  /** Reads the slots, and adds those that exist and hold no tombstone to {@code selected}. */
  void selectSegments(
      List<String> slotNames, List<String> selected, Consumer<List<String>> callback) {
    filterNames(
        slotNames.stream().filter(name -> !tombstoneNames.contains(name)).toList(),
        (name, onResult) ->
            store.get(
                GetRequest.of(name),
                result ->
                    onResult.accept(
                        result instanceof Found found && !recordIfTombstone(name, found))),
        selected,
        callback);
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

  /** Adds the {@code names} that pass the asynchronous {@code filter} to {@code selected}. */
  private static void filterNames(
      List<String> names,
      BiConsumer<String, Consumer<Boolean>> filter,
      List<String> selected,
      Consumer<List<String>> callback) {
    int count = Math.min(names.size(), PARALLEL_READ_COUNT);
    if (count == 0) {
      callback.accept(selected);
      return;
    }
    int[] pendingCount = {count};
    for (String name : names.subList(0, count)) {
      filter.accept(
          name,
          passes -> {
            if (passes) {
              selected.add(name);
            }
            if (--pendingCount[0] == 0) {
              filterNames(names.subList(count, names.size()), filter, selected, callback);
            }
          });
    }
  }
}
