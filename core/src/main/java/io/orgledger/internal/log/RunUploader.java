package io.orgledger.internal.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.log.RunBuilder.DeferredWrites;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Encodes and stores the runs of one log, and assigns their ids. A run that the store refuses as
 * too large is split by key into several objects.
 */
final class RunUploader {
  /** The record of one key cannot be split, but shrinks with the key's next checkpoint. */
  private static final long OVERSIZED_RECORD_RETRY_NANOS = SECONDS.toNanos(2);

  private final long logId;
  private final Scheduler scheduler;
  private final Uploader spillUploader;
  private final Uploader mergeUploader;
  private final StoreClient backgroundStore;
  private final MemoryBudget.Account account;

  /** The ids of the objects of spills and merges that have not been reported as stored. */
  private final Set<Long> uploadingRunIds = new HashSet<>();

  private long nextRunId = 1;

  /** The size of the smallest merge that the store has refused. */
  private long minRefusedBytes = Long.MAX_VALUE;

  /**
   * The output of one spill or merge.
   *
   * @param references the objects, which have disjoint keys
   */
  record StoredRun(List<RunReference> references, Segment segment, long sizeBytes) {}

  RunUploader(
      long logId,
      Scheduler scheduler,
      StoreClient spillStore,
      StoreClient backgroundStore,
      Uploader.LogConfirmation confirmation,
      MemoryBudget.Account account) {
    this.logId = logId;
    this.scheduler = scheduler;
    this.backgroundStore = backgroundStore;
    this.account = account;
    spillUploader = new Uploader(spillStore, confirmation);
    mergeUploader = new Uploader(backgroundStore, confirmation);
  }

  /** Returns the id of the next run. Ids are consecutive, and start at 1. */
  long getNextRunId() {
    return nextRunId;
  }

  Set<Long> getUploadingRunIds() {
    return Set.copyOf(uploadingRunIds);
  }

  /**
   * Stores one run that covers {@code batches} and {@code sources}.
   *
   * @param isOldest whether no older run remains
   */
  void writeSpill(
      List<Batch> batches,
      List<Segment> sources,
      boolean isOldest,
      BiConsumer<StoredRun, List<DeferredWrites>> onStored) {
    new Spill(isOldest, onStored).writePart(batches, sources);
  }

  /** Stores the parts of one spill in the order of their keys, one at a time. */
  private final class Spill {
    private final boolean isOldest;
    private final BiConsumer<StoredRun, List<DeferredWrites>> onStored;
    private final RunParts parts = new RunParts();
    private final List<DeferredWrites> deferredWrites = new ArrayList<>();

    Spill(boolean isOldest, BiConsumer<StoredRun, List<DeferredWrites>> onStored) {
      this.isOldest = isOldest;
      this.onStored = onStored;
    }

    void writePart(List<Batch> batches, List<Segment> sources) {
      long runId = allocateRunId();
      // Commits depend on a spill, so it never waits. The limit of the log bounds its size.
      MemoryBudget.Reservation reservation = account.createReservation();
      encodeRun(
          batches,
          sources,
          isOldest,
          reservation,
          encodingNanos -> {},
          output -> uploadPart(runId, output, reservation));
    }

    private void uploadPart(
        long runId, RunBuilder.Output output, MemoryBudget.Reservation reservation) {
      String name = ObjectNames.getRunName(logId, runId);
      Runnable onPartStored =
          () -> {
            reservation.release();
            deferredWrites.addAll(output.deferredWrites());
            parts.addStoredPart(
                runId,
                output,
                keys -> writePart(List.of(), List.of(keys)),
                stored -> onStored.accept(stored, deferredWrites));
          };
      if (output.segment().getKeyCount() <= 1) {
        // A refusal of this size ends the log, which cancels the upload without a callback.
        spillUploader.uploadObject(
            name, output.body(), () -> false, isStored -> onPartStored.run());
        return;
      }
      spillUploader.uploadSplittableObject(
          name,
          output.body(),
          onPartStored,
          () -> {
            // The upload has left its placeholder.
            backgroundStore.deleteGarbage(List.of(name));
            reservation.release();
            uploadingRunIds.remove(runId);
            writePart(List.of(), List.of(parts.splitKeys(output.segment())));
          });
    }
  }

  /**
   * Stores the records of {@code sources} again, in one object unless that is too large.
   *
   * @param onSliceEncoded gets the time that each slice took on the protocol thread, in nanoseconds
   */
  void writeMerge(
      List<Segment> sources,
      boolean isOldest,
      LongConsumer onSliceEncoded,
      Consumer<StoredRun> onStored) {
    new Merge(isOldest, onSliceEncoded, onStored).writePart(sources);
  }

  /** Stores the parts of one merge in the order of their keys, one at a time. */
  private final class Merge {
    private final boolean isOldest;
    private final LongConsumer onSliceEncoded;
    private final Consumer<StoredRun> onStored;
    private final RunParts parts = new RunParts();

    Merge(boolean isOldest, LongConsumer onSliceEncoded, Consumer<StoredRun> onStored) {
      this.isOldest = isOldest;
      this.onSliceEncoded = onSliceEncoded;
      this.onStored = onStored;
    }

    void writePart(List<Segment> sources) {
      long runId = allocateRunId();
      MemoryBudget.Reservation reservation = account.createReservation();
      encodeRun(
          List.of(),
          sources,
          isOldest,
          reservation,
          onSliceEncoded,
          output -> uploadPart(runId, output, reservation));
    }

    private void uploadPart(
        long runId, RunBuilder.Output output, MemoryBudget.Reservation reservation) {
      String name = ObjectNames.getRunName(logId, runId);
      Runnable discardPart =
          () -> {
            reservation.release();
            uploadingRunIds.remove(runId);
            splitPart(output.segment());
          };
      if (output.body().size() >= minRefusedBytes && output.segment().getKeyCount() > 1) {
        discardPart.run();
        return;
      }
      mergeUploader.uploadSplittableObject(
          name,
          output.body(),
          () -> {
            reservation.release();
            parts.addStoredPart(runId, output, keys -> writePart(List.of(keys)), onStored);
          },
          () -> {
            minRefusedBytes = Math.min(minRefusedBytes, output.body().size());
            // The upload has left its placeholder.
            backgroundStore.deleteGarbage(List.of(name));
            discardPart.run();
          });
    }

    private void splitPart(Segment keys) {
      if (keys.getKeyCount() > 1) {
        writePart(List.of(parts.splitKeys(keys)));
      } else {
        scheduler.schedule(OVERSIZED_RECORD_RETRY_NANOS, () -> writePart(List.of(keys)));
      }
    }
  }

  /** The stored objects of one run, and the keys that they still lack. */
  private final class RunParts {
    private final Deque<Segment> remainingParts = new ArrayDeque<>();
    private final List<RunReference> references = new ArrayList<>();
    private final List<Segment> storedParts = new ArrayList<>();
    private long sizeBytes;

    /** Returns the first half of {@code keys}, and queues the second as the next part. */
    Segment splitKeys(Segment keys) {
      int keyCount = keys.getKeyCount();
      remainingParts.addFirst(keys.copyRange(keyCount / 2, keyCount));
      return keys.copyRange(0, keyCount / 2);
    }

    /** Passes the next part's keys to {@code partWriter}, or the whole run to {@code onStored}. */
    void addStoredPart(
        long runId,
        RunBuilder.Output output,
        Consumer<Segment> partWriter,
        Consumer<StoredRun> onStored) {
      references.add(createReference(runId, output));
      storedParts.add(output.segment());
      sizeBytes += output.body().size();
      if (!remainingParts.isEmpty()) {
        partWriter.accept(remainingParts.removeFirst());
        return;
      }
      Segment segment = storedParts.get(0);
      storedParts.stream().skip(1).forEach(segment::addAll);
      references.forEach(reference -> uploadingRunIds.remove(reference.getRunId()));
      onStored.accept(new StoredRun(List.copyOf(references), segment, sizeBytes));
    }
  }

  private long allocateRunId() {
    uploadingRunIds.add(nextRunId);
    return nextRunId++;
  }

  private static RunReference createReference(long runId, RunBuilder.Output output) {
    return RunReference.newBuilder().setRunId(runId).setIndexLength(output.indexLength()).build();
  }

  private void encodeRun(
      List<Batch> batches,
      List<Segment> sources,
      boolean isOldest,
      MemoryBudget.Reservation reservation,
      LongConsumer onSliceEncoded,
      Consumer<RunBuilder.Output> onEncoded) {
    // The root put that triggered this work leaves first.
    scheduler.computeAsync(
        () -> {
          RunBuilder builder = new RunBuilder(new RunInputs(batches, sources), isOldest);
          builder.copyBatchRecords();
          return builder;
        },
        builder -> encodeSlices(builder, reservation, onSliceEncoded, onEncoded));
  }

  private void encodeSlices(
      RunBuilder builder,
      MemoryBudget.Reservation reservation,
      LongConsumer onSliceEncoded,
      Consumer<RunBuilder.Output> onEncoded) {
    if (!backgroundStore.isActive()) {
      // The keys of a closed log have no states to encode.
      return;
    }
    if (builder.hasRemainingKeys()) {
      long startNanos = scheduler.getNanos();
      builder.encodeSlice();
      onSliceEncoded.accept(scheduler.getNanos() - startNanos);
    }
    reservation.resize(builder.getUnreservedBytes());
    if (builder.hasRemainingKeys()) {
      scheduler.execute(() -> encodeSlices(builder, reservation, onSliceEncoded, onEncoded));
    } else {
      onEncoded.accept(builder.build());
    }
  }
}
