package io.orgledger.internal.time;

import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Distinguishes a stop of all replicas from a rollback. The cluster's clock lags after both, but an
 * earlier release expires request ids without it.
 */
public final class ClockSupportCheck {
  /** The listed member objects that have passed the check. They are immutable. */
  private final Set<String> checkedNames = new HashSet<>();

  /** Whether all members, running or not, are of a release that advances the cluster's clock. */
  public enum Result {
    SUPPORTED,
    UNSUPPORTED,
    NO_MEMBERS
  }

  /** Reads the member objects, and runs {@code onProgress} after each store request. */
  public void checkMembers(StoreClient store, Runnable onProgress, Consumer<Result> callback) {
    store.listAll(
        ObjectNames.MEMBER_PREFIX,
        names -> {
          checkedNames.retainAll(Set.copyOf(names));
          if (names.isEmpty()) {
            callback.accept(Result.NO_MEMBERS);
          } else {
            checkNextMember(store, names.iterator(), onProgress, callback);
          }
        });
  }

  private void checkNextMember(
      StoreClient store, Iterator<String> names, Runnable onProgress, Consumer<Result> callback) {
    onProgress.run();
    while (names.hasNext()) {
      String name = names.next();
      if (!checkedNames.contains(name)) {
        store.get(
            GetRequest.of(name),
            result -> {
              // An absent member has been retired since the listing.
              if (result instanceof Found found && !advancesClock(name, found)) {
                callback.accept(Result.UNSUPPORTED);
              } else {
                checkedNames.add(name);
                checkNextMember(store, names, onProgress, callback);
              }
            });
        return;
      }
    }
    callback.accept(Result.SUPPORTED);
  }

  private static boolean advancesClock(String name, Found found) {
    try {
      return ObjectFormat.MEMBER
          .decode(name, found.body(), MemberRecord.parser())
          .getAdvancesClock();
    } catch (CorruptObjectException reportedByFsck) {
      return false;
    }
  }
}
