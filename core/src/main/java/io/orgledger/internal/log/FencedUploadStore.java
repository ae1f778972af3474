package io.orgledger.internal.log;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.Uploader;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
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
  private final Map<Object, Runnable> closeCallbacks = new LinkedHashMap<>();
  private @Nullable LogWriter log;

  public FencedUploadStore(ObjectStore store, Scheduler scheduler) {
    super(store);
    this.scheduler = scheduler;
  }

  /** Sets the open log, if any, and fails the uploads that wait for the previous one. */
  public void setLog(@Nullable LogWriter newLog) {
    log = newLog;
    closeCallbacks.values().forEach(scheduler::execute);
    closeCallbacks.clear();
  }

  @Override
  public void confirmOpen(Consumer<Boolean> callback) {
    waitForLog(LogWriter::confirmOpen, () -> callback.accept(true), () -> callback.accept(false));
  }

  @Override
  public void put(
      String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
    boolean isContentUpload =
        condition.ifMatch() != null
            && (name.startsWith(ObjectNames.PAGE_PREFIX)
                || ObjectNames.parseRunId(name).isPresent());
    if (isContentUpload && isInEarlierLog(name)) {
      scheduler.execute(() -> callback.accept(LOG_CLOSED));
    } else if (isContentUpload || (condition.ifAbsent() && ObjectNames.isSlotName(name))) {
      waitForLog(
          LogWriter::runWhenRecentlyOpen,
          () -> delegate.put(name, body, condition, callback),
          () -> callback.accept(LOG_CLOSED));
    } else {
      delegate.put(name, body, condition, callback);
    }
  }

  /** A put can wait in a queue until its log has been replaced. A trim writes to any log. */
  private boolean isInEarlierLog(String name) {
    return log != null
        && ObjectNames.parseRunId(name).stream().anyMatch(id -> LogTrim.getGeneration(id) == 0)
        && !name.startsWith(ObjectNames.getLogPrefix(log.getLogId()));
  }

  private void waitForLog(
      BiConsumer<LogWriter, Runnable> check, Runnable onOpen, Runnable onClosed) {
    if (log == null) {
      scheduler.execute(onClosed);
      return;
    }
    Object waiter = new Object();
    closeCallbacks.put(waiter, onClosed);
    check.accept(
        log,
        () -> {
          if (closeCallbacks.remove(waiter) != null) {
            onOpen.run();
          }
        });
  }
}
