package io.orgledger.internal.log;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.StoreClient.PendingSwap;
import io.orgledger.internal.store.StoreClient.SwapResult;
import io.orgledger.internal.stream.StreamFormat;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The only code that puts a root. Each put is conditional on the root that it replaces, and is
 * checked against it: a log goes from open to sealed to retired, and never back (safety rules 2 and
 * 11).
 */
public final class RootRegister {
  private final StoreClient store;

  /**
   * A root with the ETag under which it was read or written.
   *
   * @param etag null if the root has not been created
   */
  public record StoredRoot(Root root, @Nullable String etag) {
    /** Returns what a log has before its first commit, which can already be sealed. */
    public static StoredRoot ofAbsent(long logId) {
      return new StoredRoot(Root.newBuilder().setLogId(logId).build(), null);
    }
  }

  public RootRegister(StoreClient store) {
    this.store = store;
  }

  /**
   * Replaces the open root {@code previous} by {@code next}, which has the next sequence number.
   */
  PendingSwap commitRoot(
      StoredRoot previous, Root next, long hedgeDelayNanos, Consumer<SwapResult> callback) {
    return putRoot(previous, next, hedgeDelayNanos, callback);
  }

  /**
   * Ends the rounds of all keys of the log, if its root is still the open root {@code previous}.
   *
   * @param fencedBatches the result of fencing the root's attachment, if it has one (rule 16)
   */
  public PendingSwap sealRoot(
      StoredRoot previous,
      List<StreamBatch> fencedBatches,
      String sealedBy,
      long hedgeDelayNanos,
      Consumer<SwapResult> callback) {
    Root sealed =
        StreamFormat.appendBatches(previous.root(), fencedBatches).toBuilder()
            .clearAttachment()
            .clearStartSlot()
            .clearMarkerNumbers()
            .setState(LogState.LOG_STATE_SEALED)
            .setSealedBy(sealedBy)
            .build();
    return putRoot(previous, sealed, hedgeDelayNanos, callback);
  }

  /** Replaces the records of the sealed root {@code previous} by those that rule 9 still needs. */
  public void trimRoot(
      StoredRoot previous, List<RunReference> runs, Consumer<SwapResult> callback) {
    Root trimmed =
        previous.root().toBuilder()
            .setSequence(previous.root().getSequence() + 1)
            .clearRuns()
            .clearBatches()
            .addAllRuns(runs)
            .build();
    putRoot(previous, trimmed, 0, callback);
  }

  /** Drops the records of the sealed root {@code previous}. Every caller puts the same bytes. */
  public void retireRoot(StoredRoot previous, Consumer<SwapResult> callback) {
    Root tombstone =
        Root.newBuilder()
            .setLogId(previous.root().getLogId())
            .setSequence(previous.root().getSequence() + 1)
            .setState(LogState.LOG_STATE_RETIRED)
            .build();
    putRoot(previous, tombstone, 0, callback);
  }

  private PendingSwap putRoot(
      StoredRoot previous, Root next, long hedgeDelayNanos, Consumer<SwapResult> callback) {
    checkTransition(previous.root(), next);
    return store.compareAndSwap(
        ObjectNames.getRootName(next.getLogId()),
        ObjectFormat.ROOT.encode(next, store.getFeatureLevel()),
        previous.etag(),
        hedgeDelayNanos,
        callback);
  }

  private static void checkTransition(Root previous, Root next) {
    boolean wasOpen = previous.getState() == LogState.LOG_STATE_OPEN;
    boolean advances = next.getSequence() == previous.getSequence() + 1;
    boolean isLegal =
        switch (next.getState()) {
          case LOG_STATE_OPEN -> wasOpen && advances;
          case LOG_STATE_SEALED ->
              previous.getState() == LogState.LOG_STATE_SEALED
                  ? advances
                      && next.getBatchesCount() == 0
                      && next.getRunsCount() > 0
                      && Collections.disjoint(next.getRunsList(), previous.getRunsList())
                  : wasOpen
                      && next.getSequence() == previous.getSequence()
                      && startsWith(next.getRunsList(), previous.getRunsList())
                      && startsWith(next.getBatchesList(), previous.getBatchesList())
                      && (previous.hasAttachment()
                          || next.getBatchesCount() == previous.getBatchesCount());
          case LOG_STATE_RETIRED -> previous.getState() == LogState.LOG_STATE_SEALED && advances;
          case UNRECOGNIZED -> false;
        };
    if (!isLegal || next.getLogId() != previous.getLogId()) {
      checkInvariant(
          false, "rule 2: root %s cannot follow %s", describeRoot(next), describeRoot(previous));
    }
  }

  private static <T> boolean startsWith(List<T> list, List<T> prefix) {
    return list.size() >= prefix.size() && list.subList(0, prefix.size()).equals(prefix);
  }

  private static String describeRoot(Root root) {
    return "(log=%s state=%s sequence=%d runCount=%d batchCount=%d)"
        .formatted(
            ObjectNames.formatLogId(root.getLogId()),
            root.getState(),
            root.getSequence(),
            root.getRunsCount(),
            root.getBatchesCount());
  }

  /** Returns false also if {@code root} is absent or damaged. */
  public static boolean hasState(long logId, @Nullable Found root, LogState state) {
    try {
      return root != null && ObjectFormat.decodeRoot(logId, root.body()).getState() == state;
    } catch (CorruptObjectException e) {
      return false;
    }
  }
}
