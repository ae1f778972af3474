package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.Uploader;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects uploads to the replica's current log. Besides the confirmation of safety rule 20, it
 * sends each put of a run, page or segment only while that log was recently seen open. That
 * protects erasures on a store that accepts {@code If-Match} for an absent object. See
 * journal/decisions/commit/erasure.md.
 */
public final class FencedUploadStore extends ForwardingObjectStore
    implements Uploader.LogConfirmation {
  private static final Failed LOG_CLOSED = new Failed(FailureKind.CONFLICT, "the log is closed");

  private final Scheduler scheduler;
  private final Supplier<@Nullable ReadBarrier> currentBarrier;

  /**
   * Creates the store; {@code currentBarrier} returns that of the open log, or null without one.
   */
  public FencedUploadStore(
      ObjectStore store, Scheduler scheduler, Supplier<@Nullable ReadBarrier> currentBarrier) {
    super(store);
    this.scheduler = scheduler;
    this.currentBarrier = currentBarrier;
  }

  @Override
  public void confirmOpen(Consumer<Boolean> callback) {
    ReadBarrier barrier = currentBarrier.get();
    if (barrier == null) {
      scheduler.execute(() -> callback.accept(false));
    } else {
      barrier.confirmOpen(() -> callback.accept(true), () -> callback.accept(false));
    }
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    boolean isContentUpload =
        condition.ifMatch() != null
            && (name.startsWith(ObjectNames.PAGE_PREFIX)
                || name.startsWith(ObjectNames.INTERVAL_PREFIX)
                || name.startsWith(ObjectNames.HISTORY_PREFIX)
                || ObjectNames.parseRunId(name).isPresent());
    if (!isContentUpload && !(condition.ifAbsent() && ObjectNames.isSlotName(name))) {
      delegate.put(name, body, condition, callback);
      return;
    }
    ReadBarrier barrier = currentBarrier.get();
    if (barrier == null || isRunOfEarlierLog(name, barrier.getLogId())) {
      scheduler.execute(() -> callback.accept(LOG_CLOSED));
    } else {
      barrier.runWhenRecentlyOpen(
          () -> delegate.put(name, body, condition, callback), () -> callback.accept(LOG_CLOSED));
    }
  }

  /** A put can wait in a queue until its log has been replaced. A trim writes to any log. */
  private static boolean isRunOfEarlierLog(String name, long currentLogId) {
    return ObjectNames.parseRunId(name).stream().anyMatch(id -> LogTrim.getGeneration(id) == 0)
        && !name.startsWith(ObjectNames.getLogPrefix(currentLogId));
  }
}
