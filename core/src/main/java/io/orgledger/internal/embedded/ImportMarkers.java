package io.orgledger.internal.embedded;

import io.orgledger.api.Empty;
import io.orgledger.api.Replica;
import io.orgledger.internal.base.HashRange;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.execution.ScheduleStatus;
import io.orgledger.internal.head.HeadPrefix;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Replaces the marker of an imported key by a holder. Confined to the protocol thread. */
record ImportMarkers(Scheduler scheduler, StoreClient store, Replica replica, Supplier<View> view) {
  /** Returns whether this replica is the preferred owner of {@code key}. */
  boolean isTarget(String key) {
    Member target = isServing() ? view.get().findTarget(Text.computeHash(key)) : null;
    return target != null && target.name().equals(replica.getName());
  }

  /** Returns this replica's share of the key hashes, which is empty for some in a large fleet. */
  HashRange findHashRange() {
    List<String> names = view.get().getCandidateReplicas().stream().map(Member::name).toList();
    int index = isServing() ? names.indexOf(replica.getName()) : -1;
    return index < 0 ? new HashRange(0, 0) : HashRange.ofPartition(index + 1, names.size());
  }

  private boolean isServing() {
    return replica.isReady()
        || replica.getUnreadyReason().equals(Optional.of(Replica.WITHDRAWN_REASON));
  }

  /** Gives {@code key} a holder, if it has a head. The status is null if that failed. */
  void acquireKey(String key, Consumer<@Nullable ScheduleStatus> callback) {
    var unused =
        replica
            .query(key, ScheduleStatus.QUERY, Empty.INSTANCE)
            .thenAccept(result -> scheduler.execute(() -> callback.accept(result.value())));
  }

  /**
   * Deletes the pause marker of a key that has had a holder, unless only that marker counts the
   * key. Reports whether it did.
   */
  void deleteStalePauseMarker(String key, Consumer<Boolean> callback) {
    store.get(
        HeadPrefix.createRequest(key),
        head -> {
          if (!hasHadHolder(key, head)) {
            callback.accept(false);
            return;
          }
          // That holder may have stopped before its log listed the key.
          acquireKey(
              key,
              status -> {
                boolean isStale =
                    status != null
                        && status != ScheduleStatus.EMPTY
                        && status != ScheduleStatus.PAUSED_UNCOUNTED;
                if (isStale) {
                  store.deleteGarbage(List.of(ObjectNames.getPauseMarkerName(key)));
                }
                callback.accept(isStale);
              });
        });
  }

  private static boolean hasHadHolder(String key, GetResult result) {
    Head head = findSmallHead(key, result);
    return HeadPrefix.estimateLargeHeadBytes(result) > 0 || (head != null && head.getLogId() != 0);
  }

  /** Returns null unless {@code result}, a read of a head's prefix, has a whole and intact head. */
  static @Nullable Head findSmallHead(String key, GetResult result) {
    try {
      return result instanceof Found found && HeadPrefix.estimateLargeHeadBytes(result) == 0
          ? StoredHead.decode(key, found).head()
          : null;
    } catch (CorruptObjectException reportedByTakeoverAndFsck) {
      return null;
    }
  }
}
