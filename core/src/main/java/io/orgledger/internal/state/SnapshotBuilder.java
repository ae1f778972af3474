package io.orgledger.internal.state;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.page.Checkpoint;
import io.orgledger.internal.page.CheckpointResult;
import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.requestid.IdCompactor;
import io.orgledger.internal.requestid.IdRunWriter;
import io.orgledger.internal.store.CorruptObjectException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams a {@link StateImage} into pages: first its old request ids, as runs with disjoint ranges
 * of timestamps, and then the rest by checkpointing it one batch at a time.
 */
final class SnapshotBuilder {
  private static final int BATCH_PAGE_COUNT = 15;
  private static final int MAX_OLD_RUN_PAGE_COUNT = 8;
  private static final long OLD_RUN_SPAN_MILLIS = Duration.ofDays(1).toMillis();

  private final String key;
  private final long round;
  private final StateImage image;
  private final Scheduler scheduler;
  private final PageStore pages;
  private final StateSettings settings;
  private final PageLifecycle lifecycle;
  private final Consumer<Snapshot> onBuilt;
  private final Consumer<PageFailure> onFailure;
  private final Snapshot.Builder initial = Snapshot.newBuilder();
  private @Nullable StoredRequest nextOldRequest;

  SnapshotBuilder(
      String key,
      long round,
      StateImage image,
      Scheduler scheduler,
      PageStore pages,
      StateSettings settings,
      PageLifecycle lifecycle,
      Consumer<Snapshot> onBuilt,
      Consumer<PageFailure> onFailure) {
    this.key = key;
    this.round = round;
    this.image = image;
    this.scheduler = scheduler;
    this.pages = pages;
    this.settings = settings;
    this.lifecycle = lifecycle;
    this.onBuilt = onBuilt;
    this.onFailure = onFailure;
    initial
        .setIdFloorMillis(image.requestFloorMillis())
        .getBufferBuilder()
        .setLastVersion(image.version())
        .setNextDueMillis(image.nextDueMillis());
    if (image.erasure().getVersion() > 0) {
      // No put with the erased content was sent to this bucket.
      initial
          .setCompletedErasure(
              image.completedErasure().toBuilder().setSweptVersion(image.erasure().getVersion()))
          .getBufferBuilder()
          .setErasure(image.erasure());
    }
    if (!image.entries().hasNext()) {
      // The import of a key that is not vacant adds an entry.
      initial.setVacantVersion(image.version());
    }
    if (image.oldRequests().hasNext()) {
      // The runs are not in the order of versions, which the search for collisions needs.
      initial.getCollisionsBuilder().setSearchedVersion(image.version());
    }
    // The key may exist already, and its pages are not reachable from this state.
    lifecycle.disableCollection();
  }

  void start() {
    readOldRequest();
    writeNextPart();
  }

  private void readOldRequest() {
    nextOldRequest = image.oldRequests().hasNext() ? image.oldRequests().next() : null;
  }

  private void writeNextPart() {
    if (nextOldRequest != null) {
      writeOldRun();
      return;
    }
    try {
      writeBatch(
          new PagedKeyState(
              key,
              SnapshotReplay.decodeSnapshot(key, initial.build()),
              pages,
              lifecycle,
              settings.maxStateBytes(),
              CapturedChange.Policy.NONE));
    } catch (CorruptObjectException e) {
      throw new IllegalArgumentException("invalid image version " + image.version(), e);
    }
  }

  /**
   * A run expires as a whole, so it ends after a day of timestamps unless it is small. A nearly
   * full one also ends between two timestamps, so that a lookup reads one run.
   */
  private boolean startsNextRun(IdRecords records, long timestampMillis, long maxBytes) {
    return records.getCount() > 0
        && records.getSizeBytes() >= settings.getSmallRunBytes()
        && (timestampMillis - records.getTimestampMillis(0) >= OLD_RUN_SPAN_MILLIS
            || records.getSizeBytes() >= maxBytes / 4 * 3)
        && timestampMillis != records.getTimestampMillis(records.getCount() - 1);
  }

  private void writeOldRun() {
    long maxBytes = (long) MAX_OLD_RUN_PAGE_COUNT * settings.idPageCount() * IdRecords.RECORD_BYTES;
    IdRecords records = new IdRecords(0);
    while (nextOldRequest != null
        && records.getSizeBytes() < maxBytes
        && !startsNextRun(records, nextOldRequest.timestampMillis(), maxBytes)) {
      records.append(nextOldRequest, nextOldRequest.version(), /* late= */ false);
      readOldRequest();
    }
    Consumer<IdRun> onWritten =
        run -> {
          initial.addIdRuns(run);
          writeNextPart();
        };
    IdRunWriter writer =
        new IdRunWriter(
            key,
            round,
            image.erasure().getVersion(),
            scheduler,
            pages,
            settings,
            onWritten,
            onFailure);
    writer.addRecords(records.sort(), /* flushSeconds= */ 0);
    writer.start(() -> false);
  }

  private void writeBatch(PagedKeyState state) {
    long entryBytes = 0;
    while (entryBytes < (long) BATCH_PAGE_COUNT * settings.pageBytes()
        && image.entries().hasNext()) {
      StateEntry entry = image.entries().next();
      state.importEntry(entry);
      entryBytes += 2 + entry.name().length() + entry.value().size();
    }
    long idBytes = 0;
    long nowMillis = pages.readTime().latestMillis();
    while (idBytes < (long) settings.idPageCount() * IdRecords.RECORD_BYTES
        && image.requests().hasNext()) {
      StoredRequest request = image.requests().next();
      state.importRequest(request, nowMillis);
      idBytes += IdRecords.RECORD_BYTES + request.result().size();
    }
    state.prepareCheckpoint(round, result -> finishBatch(state, result));
  }

  private void finishBatch(PagedKeyState state, CheckpointResult result) {
    if (!(result instanceof Checkpoint checkpoint)) {
      state.discard();
      onFailure.accept((PageFailure) result);
      return;
    }
    // No head references the pages that this drops.
    checkpoint.onSaved().run();
    IdCompactor compactor = lifecycle.getCompactor();
    if (image.entries().hasNext() || image.requests().hasNext() || compactor.hasMerges()) {
      compactor.runWhenIdle(() -> writeBatch(state));
    } else {
      onBuilt.accept(checkpoint.snapshot());
    }
  }
}
