package io.orgledger.internal.stream;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Backoff;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.ZonalNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Removes the segments that no root needs (rule 18), so that none can return (rule 21). */
public final class SegmentCollector {
  private static final Backoff DEFERRED_RETRY_NANOS =
      new Backoff(SECONDS.toNanos(2), SECONDS.toNanos(60));

  private final StoreClient store;
  private final SlotStore slots;

  /** The deferred logs for which an attempt of this instance is running. */
  private final Set<Long> collectingLogIds = new HashSet<>();

  public SegmentCollector(StoreClient store) {
    this.store = store;
    slots = new SlotStore(store);
  }

  /**
   * Deletes the segments of the retired or sealed log {@code logId}, and the runs whose id
   * satisfies {@code isGarbageRun}. Runs {@code onPinned} instead if a root may still need a
   * segment, or a zonal bucket fails.
   */
  public void deleteRetiredObjects(
      long logId, LongPredicate isGarbageRun, Runnable onDeleted, Runnable onPinned) {
    deleteObjects(logId, isGarbageRun, onDeleted, onPinned, /* onUnreachable= */ onPinned);
  }

  /**
   * Like {@link #deleteRetiredObjects} for all runs. If a zonal bucket fails, it defers the zonal
   * segments and runs {@code onDeleted}, so that no log stays a member for as long as a zone is
   * down. Erasures find such a log with {@link #collectDeferredLogs}.
   */
  public void deleteOrDeferObjects(long logId, Runnable onDeleted, Runnable onPinned) {
    deleteObjects(
        logId,
        runId -> true,
        onDeleted,
        onPinned,
        () ->
            store.put(
                ZonalNames.getUncollectedLogName(logId),
                ByteString.EMPTY,
                () -> {
                  retryDeferredLog(logId, 0);
                  onDeleted.run();
                }));
  }

  private void retryDeferredLog(long logId, int failureCount) {
    store.scheduleTask(
        DEFERRED_RETRY_NANOS.getDelay(failureCount),
        () -> collectDeferredLog(logId, () -> {}, () -> retryDeferredLog(logId, failureCount + 1)));
  }

  /**
   * Reports the retired logs that may still have zonal segments (rule 32), and starts to collect
   * them. A log is among them from before its member object is deleted.
   */
  public void collectDeferredLogs(Consumer<List<Long>> callback) {
    String prefix = ZonalNames.UNCOLLECTED_LOG_PREFIX;
    store.listAll(
        prefix,
        names -> {
          List<Long> logIds = new ArrayList<>();
          names.forEach(name -> ZonalNames.parseId(prefix, name).ifPresent(logIds::add));
          for (long logId : logIds) {
            if (collectingLogIds.add(logId)) {
              Runnable onEnded = () -> collectingLogIds.remove(logId);
              collectDeferredLog(logId, onEnded, onEnded);
            }
          }
          callback.accept(logIds);
        });
  }

  private void collectDeferredLog(long logId, Runnable onCollected, Runnable onFailed) {
    store.listAll(
        ObjectNames.getLogPrefix(logId),
        names ->
            deleteZonalObjects(
                logId,
                names,
                () ->
                    store.deleteAll(List.of(ZonalNames.getUncollectedLogName(logId)), onCollected),
                onFailed,
                onFailed));
  }

  private void deleteObjects(
      long logId,
      LongPredicate isGarbageRun,
      Runnable onDeleted,
      Runnable onPinned,
      Runnable onUnreachable) {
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
                  removeGarbage(
                      garbage,
                      () -> deleteZonalObjects(logId, names, onDeleted, onPinned, onUnreachable));
                },
                onPinned));
  }

  private void deleteZonalObjects(
      long logId,
      List<String> names,
      Runnable onDeleted,
      Runnable onPinned,
      Runnable onUnreachable) {
    var garbage = new ZonalGarbage(store, logId, names, cause -> onUnreachable.run());
    findZonalGarbage(logId, garbage, () -> garbage.removeObjects(onDeleted), onDeleted, onPinned);
  }

  /**
   * Runs {@code onFound} once {@code garbage} may be removed, or {@code onEmpty} if it has nothing.
   * The log {@code writerLogId} must have been sealed before this call.
   */
  public void findZonalGarbage(
      long writerLogId,
      ZonalGarbage garbage,
      Runnable onFound,
      Runnable onEmpty,
      Runnable onPinned) {
    garbage.listSlots(
        hasObjects -> {
          if (hasObjects) {
            checkUnpinned(writerLogId, () -> garbage.selectSegments(onFound), onPinned);
          } else {
            onEmpty.run();
          }
        });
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
    checkUnpinned(
        writerLogId,
        () -> slots.selectSegments(slotNames, new ArrayList<>(reservationNames), onGarbage),
        onPinned);
  }

  private void checkUnpinned(long writerLogId, Runnable onUnpinned, Runnable onPinned) {
    store.listAll(
        ObjectNames.MEMBER_PREFIX,
        memberNames ->
            NameFilter.filterNames(
                memberNames,
                (name, callback) -> checkAttached(name, writerLogId, callback),
                new ArrayList<>(),
                attachedMembers -> {
                  if (attachedMembers.isEmpty()) {
                    onUnpinned.run();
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
