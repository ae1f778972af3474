package io.orgledger.internal.standby;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.ConcurrencyLimiter;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.head.HeadPrefix;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogImage.KeyListing;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.PacedStore;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Requests a copy of each key of a fenced primary that has a write in its head alone (safety rule
 * 53). A replica whose log was sealed before it knew of the standby can save one after the key's
 * first copy. The log of the ended round lists such a key until an acquire has logged the write
 * (rule 49).
 */
final class HeadWriteSearch {
  private static final int HEAD_CONCURRENCY = 256;

  private final Replication replication;
  private final Set<Long> openLogIds;
  private final StoreClient primary;
  private final MemoryBudget.Account memory;
  private final ConcurrencyLimiter<Runnable> headReads;

  /**
   * @param openLogIds logs that were open when the promotion began. The rounds that they have not
   *     released admitted no takeover until then, so the heads of a running fleet are not read.
   */
  HeadWriteSearch(Replication replication, Set<Long> openLogIds) {
    this.replication = replication;
    this.openLogIds = openLogIds;
    primary = replication.wrapPrimary(store -> new PacedStore(store, replication.scheduler));
    memory =
        new MemoryBudget(replication.settings.heapBytes() / 4)
            .getAccount("heads", MemoryBudget.Priority.LOAD);
    headReads = new ConcurrencyLimiter<>(replication.scheduler, HEAD_CONCURRENCY, Runnable::run);
  }

  /**
   * Runs {@code onSearched} once the requests for the keys of the sealed {@code log} are stored.
   */
  void searchLog(LogImage log, Runnable onSearched) {
    boolean wasOpen = openLogIds.contains(log.getRoot().getLogId());
    List<KeyListing> endedRounds =
        log.getListings(log.getKeys()).stream()
            .filter(listing -> !wasOpen || listing.listing() == Listing.LISTING_RELEASED)
            .toList();
    ConcurrentTasks.runAll(
        replication.scheduler,
        endedRounds,
        HEAD_CONCURRENCY,
        (listing, onChecked) -> headReads.submitTask(() -> checkHead(listing, onChecked)),
        onSearched);
  }

  private void checkHead(KeyListing listing, Runnable onChecked) {
    var reservation = new ReadReservation(memory, replication.scheduler);
    HeadPrefix.readHead(
        primary,
        listing.key(),
        /* knownEtag= */ null,
        reservation,
        result -> {
          CopyRequest request = findCopyRequest(listing, result);
          reservation.release();
          headReads.finishTask();
          if (request == null) {
            onChecked.run();
          } else {
            long standbyId = replication.getStandbyCluster().getClusterId();
            primary.put(
                request.getObjectName(StandbyNames.getImportPrefix(standbyId)),
                ByteString.EMPTY,
                onChecked);
          }
        });
  }

  /** A damaged or deleted head has no write to copy, and must not block the promotion. */
  private static @Nullable CopyRequest findCopyRequest(KeyListing listing, GetResult result) {
    if (!(result instanceof Found found)) {
      return null;
    }
    try {
      StoredHead stored = StoredHead.decode(listing.key(), found);
      return stored.head().getRound() > listing.round() && !stored.head().getChanges().isEmpty()
          ? new CopyRequest(listing.key(), stored.getBaseVersion())
          : null;
    } catch (CorruptObjectException e) {
      return null;
    }
  }
}
