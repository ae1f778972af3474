package io.orgledger.internal.direct;

import io.orgledger.api.KeyPage;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.OrgledgerException;
import io.orgledger.internal.head.VacantState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Finds out whether a cluster is in use. Reads and rejected requests leave only vacant keys. */
final class WrittenKeySearch {
  /** The keys of a page are read together, although the first one usually decides. */
  private static final int PAGE_SIZE = 32;

  private WrittenKeySearch() {}

  /** Returns whether any key has an applied write or an import. Blocks. */
  static boolean hasWrittenKey(StoreWorkers workers) {
    var reader = new DirectStoreReader(workers);
    String cursor = null;
    try {
      do {
        KeyPage page = reader.listKeys(KeyPartition.ALL, cursor, PAGE_SIZE).join();
        if (!page.keys().stream().map(key -> checkVacant(workers, key)).toList().stream()
            .allMatch(CompletableFuture::join)) {
          return true;
        }
        cursor = page.nextCursor();
      } while (cursor != null);
      return false;
    } catch (CompletionException e) {
      if (e.getCause() instanceof OrgledgerException failure) {
        throw failure;
      }
      throw e;
    }
  }

  /** A damaged key counts as written. */
  private static CompletableFuture<Boolean> checkVacant(StoreWorkers workers, String key) {
    return workers
        .<Boolean>submit(
            "read key " + key,
            operation ->
                UnmarkedKeyCheck.loadCheckedKey(
                    operation,
                    key,
                    /* requiresAllLogs= */ false,
                    stored ->
                        stored.read(
                            (view, pins) -> VacantState.isVacant(stored.state, pins),
                            operation::complete)))
        .exceptionallyCompose(
            error ->
                error instanceof OrgledgerException failure
                        && failure.getReason() == OrgledgerException.Reason.CORRUPT
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(error));
  }
}
