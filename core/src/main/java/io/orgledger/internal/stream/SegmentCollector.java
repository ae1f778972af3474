package io.orgledger.internal.stream;

import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Removes the segments that no root needs (rule 18), so that none can return (rule 21). */
public final class SegmentCollector {

  private final StoreClient store;
  private final SlotStore slots;

  public SegmentCollector(StoreClient store) {
    this.store = store;
    slots = new SlotStore(store);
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
    slots.deleteSlots(
        names.stream().filter(name -> !reservedNames.contains(name)).toList(),
        List.copyOf(reservedNames),
        onRemoved);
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
            NameFilter.filterNames(
                memberNames,
                (name, callback) -> checkAttached(name, writerLogId, callback),
                new ArrayList<>(),
                attachedMembers -> {
                  if (attachedMembers.isEmpty()) {
                    slots.selectSegments(slotNames, new ArrayList<>(reservationNames), onGarbage);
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
}
