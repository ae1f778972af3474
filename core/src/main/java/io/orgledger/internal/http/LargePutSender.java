package io.orgledger.internal.http;

import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Absent;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import io.orgledger.internal.store.ObjectStore.PutResult;
import io.orgledger.internal.store.ObjectStore.Rejected;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Checks the condition of a large put with a read before it repeats that put. A store may answer
 * 412 and close the connection before it has read the body, which the sender sees as a reset or a
 * proxy's 502, in every attempt. Thread-safe.
 */
final class LargePutSender {
  /** Socket buffers take a smaller body, so its sender reads the response. */
  static final int MIN_BODY_BYTES = 256 << 10;

  /** Bounds the names of abandoned puts. An evicted name is added again by its next failure. */
  private static final int MAX_NAME_COUNT = 1024;

  private final ObjectStore store;
  private final Set<String> failedNames = new LinkedHashSet<>();

  LargePutSender(ObjectStore store) {
    this.store = store;
  }

  /** Runs {@code put}, or reports {@link Rejected} if a read shows that its condition is false. */
  void sendPut(
      String name,
      PutCondition condition,
      Consumer<Consumer<PutResult>> put,
      Consumer<PutResult> callback) {
    Consumer<PutResult> onResult =
        result -> {
          if (result instanceof Failed failure && failure.kind() == FailureKind.TRANSIENT) {
            addFailedName(name);
          }
          callback.accept(result);
        };
    if (!removeFailedName(name) || condition.equals(PutCondition.NONE)) {
      put.accept(onResult);
      return;
    }
    store.get(
        GetRequest.ofRange(name, 0, 1),
        stored -> {
          if (violatesCondition(stored, condition)) {
            callback.accept(new Rejected());
          } else {
            put.accept(onResult);
          }
        });
  }

  private static boolean violatesCondition(GetResult stored, PutCondition condition) {
    if (stored instanceof Found found) {
      // The response to a range of an empty object has no ETag.
      return !found.body().isEmpty() && !found.etag().equals(condition.ifMatch());
    }
    return stored instanceof Absent && condition.ifMatch() != null;
  }

  private synchronized void addFailedName(String name) {
    failedNames.add(name);
    if (failedNames.size() > MAX_NAME_COUNT) {
      failedNames.remove(failedNames.iterator().next());
    }
  }

  private synchronized boolean removeFailedName(String name) {
    return failedNames.remove(name);
  }
}
