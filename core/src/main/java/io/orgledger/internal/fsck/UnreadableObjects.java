package io.orgledger.internal.fsck;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.ConsecutiveTimeoutCounter;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Ends the retries for an object whose gets fail while its shard answers others. It reports the
 * object, and returns a body that no decoder accepts, so the check continues as for a corrupt one.
 */
final class UnreadableObjects extends ForwardingObjectStore {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final Found INVALID_OBJECT =
      new Found(ByteString.copyFromUtf8("the store does not return this object"), "unreadable");

  private final Scheduler scheduler;
  private final BiConsumer<String, String> onUnreadable;
  private final Map<String, Long> firstFailureNanosByName = new HashMap<>();
  private final Set<String> unreadableNames = new HashSet<>();

  /** Only heads count, since one key can have any number of unreadable pages. */
  private final ConsecutiveTimeoutCounter headTimeouts = new ConsecutiveTimeoutCounter();

  private final Map<String, Long> positionsByHeadName = new HashMap<>();
  private long startedHeadCount;
  private Consumer<IOException> onNoProgress = failure -> {};

  /** Passes each such object's name and last failure to {@code onUnreadable}, once. */
  UnreadableObjects(
      ObjectStore store, Scheduler scheduler, BiConsumer<String, String> onUnreadable) {
    super(store);
    this.scheduler = scheduler;
    this.onUnreadable = onUnreadable;
  }

  void setNoProgressHandler(Consumer<IOException> handler) {
    onNoProgress = handler;
  }

  boolean isUnreadable(String name) {
    return unreadableNames.contains(name);
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    String name = request.name();
    Long firstFailureNanos = firstFailureNanosByName.get(name);
    if (isUnreadable(name)) {
      scheduler.execute(() -> callback.accept(INVALID_OBJECT));
    } else if (firstFailureNanos == null
        || scheduler.getNanos() - firstFailureNanos < TIMEOUT_NANOS) {
      sendAttempt(request, /* isLast= */ false, callback);
    } else {
      delegate.get(
          GetRequest.of(ObjectNames.getAbsentName(name)),
          probe -> {
            // The time of an outage does not count.
            firstFailureNanosByName.remove(name);
            sendAttempt(request, /* isLast= */ !(probe instanceof Failed), callback);
          });
    }
  }

  private void sendAttempt(GetRequest request, boolean isLast, Consumer<GetResult> callback) {
    String name = request.name();
    if (ObjectNames.isHeadName(name)) {
      positionsByHeadName.computeIfAbsent(name, unused -> ++startedHeadCount);
    }
    delegate.get(
        request,
        result -> {
          if (!(result instanceof Failed failure) || failure.kind() == FailureKind.THROTTLED) {
            firstFailureNanosByName.remove(name);
          } else if (isLast && !isUnreadable(name)) {
            onUnreadable.accept(name, failure.reason());
            unreadableNames.add(name);
          } else {
            firstFailureNanosByName.putIfAbsent(name, scheduler.getNanos());
          }
          if (!(result instanceof Failed) || isUnreadable(name)) {
            recordHeadRead(name, result);
          }
          callback.accept(result);
        });
  }

  private void recordHeadRead(String name, GetResult result) {
    Long position = positionsByHeadName.remove(name);
    if (position == null) {
      return;
    }
    if (!(result instanceof Failed failure)) {
      headTimeouts.recordSuccess(position);
    } else if (headTimeouts.recordReadTimeout(position)) {
      onNoProgress.accept(
          new IOException(ConsecutiveTimeoutCounter.LIMIT_MESSAGE + ": " + failure.reason()));
    }
  }
}
