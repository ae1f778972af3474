package io.orgledger.internal.state;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.state.KeyState.Checkpoint;
import io.orgledger.internal.state.KeyState.CheckpointResult;
import io.orgledger.internal.state.KeyState.PageFailure;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.function.Consumer;

/** Streams a {@link StateImage} into pages by checkpointing it one batch at a time. */
final class SnapshotBuilder {
  private static final int BATCH_PAGE_COUNT = 15;

  private final long round;
  private final StateImage image;
  private final StateSettings settings;
  private final PagedKeyState state;
  private final IdCompactor compactor;
  private final Consumer<Snapshot> onBuilt;
  private final Consumer<PageFailure> onFailure;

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
    this.round = round;
    this.image = image;
    this.settings = settings;
    this.compactor = lifecycle.getCompactor();
    this.onBuilt = onBuilt;
    this.onFailure = onFailure;
    Snapshot.Builder empty =
        Snapshot.newBuilder()
            .setBuffer(
                Delta.newBuilder()
                    .setLastVersion(image.version())
                    .setNextDueMillis(image.nextDueMillis()))
            .setIdFloorMillis(image.requestFloorMillis());
    if (image.erasure().getVersion() > 0) {
      empty
          .setCompletedErasure(image.completedErasure())
          .getBufferBuilder()
          .setErasure(image.erasure());
    }
    try {
      this.state =
          new PagedKeyState(
              key, empty.build(), scheduler, pages, lifecycle, settings.maxStateBytes());
    } catch (CorruptObjectException e) {
      throw new IllegalArgumentException("invalid image version " + image.version(), e);
    }
    // The key may exist already, and its pages are not reachable from this state.
    lifecycle.disableCollection();
  }

  void writeBatch() {
    long entryBytes = 0;
    while (entryBytes < (long) BATCH_PAGE_COUNT * settings.pageBytes()
        && image.entries().hasNext()) {
      StateEntry entry = image.entries().next();
      state.importEntry(entry);
      entryBytes += 2 + entry.name().length() + entry.value().size();
    }
    long idBytes = 0;
    while (idBytes < (long) settings.idPageCount() * IdRecords.RECORD_BYTES
        && image.requests().hasNext()) {
      StoredRequest request = image.requests().next();
      state.importRequest(request);
      idBytes += IdRecords.RECORD_BYTES + request.result().size();
    }
    state.prepareCheckpoint(round, this::finishBatch);
  }

  private void finishBatch(CheckpointResult result) {
    if (!(result instanceof Checkpoint checkpoint)) {
      state.discard();
      onFailure.accept((PageFailure) result);
      return;
    }
    // No head references the pages that this drops.
    checkpoint.onSaved().run();
    if (image.entries().hasNext() || image.requests().hasNext() || compactor.hasMerges()) {
      compactor.runWhenIdle(this::writeBatch);
    } else {
      onBuilt.accept(checkpoint.snapshot());
    }
  }
}
