package io.orgledger.internal.history;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.proto.ChangeBlock;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.proto.RecordBatch;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.BatchCompression;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Archives the change records that only a sealed root has, and then marks its log as complete. That
 * precedes every trim and retirement (safety rule 50). Several may work on one log.
 */
public final class SealedLogArchiver {
  /** The records, and at most as much for their object. */
  private static final int COPY_COUNT = 2;

  private final Scheduler scheduler;
  private final StoreClient store;
  private final HistorySettings settings;
  private final MemoryBudget.Account memory;
  private final Consumer<String> onCorrupt;

  /** The callbacks of each running log. */
  private final Map<Long, List<Runnable>> callbacksByLogId = new HashMap<>();

  /** The completed logs that have not been retired. */
  private final Set<Long> archivedLogIds = new HashSet<>();

  private int waitingCount;

  /**
   * {@code scheduler} must end with {@code store}. Each log waits for its memory in {@code memory},
   * which must grant any reservation while it is empty.
   */
  public SealedLogArchiver(
      Scheduler scheduler,
      StoreClient store,
      HistorySettings settings,
      MemoryBudget.Account memory,
      Consumer<String> onCorrupt) {
    this.scheduler = scheduler;
    this.store = store;
    this.settings = settings;
    this.memory = memory;
    this.onCorrupt = onCorrupt;
  }

  /**
   * Runs {@code onArchived} once the log of the untrimmed {@code root} is complete in the archive.
   *
   * @param isSaved tells the records of saved writes from those that waited for a run
   */
  public void archiveLog(
      Root root, String etag, Predicate<ChangeRecord> isSaved, Runnable onArchived) {
    long logId = root.getLogId();
    if (!isActive() || archivedLogIds.contains(logId)) {
      onArchived.run();
      return;
    }
    List<Runnable> callbacks = callbacksByLogId.computeIfAbsent(logId, unused -> new ArrayList<>());
    callbacks.add(onArchived);
    if (callbacks.size() == 1) {
      new Archival(root, etag, isSaved).start();
    }
  }

  /** Returns false while the cluster has no history, so that {@link #archiveLog} does nothing. */
  public boolean isActive() {
    return settings.isActiveAt(store.getFeatureLevel());
  }

  /** Returns whether a log waits for memory, so that a further one would only retain its root. */
  public boolean hasBacklog() {
    return waitingCount > 0;
  }

  public void onLogRetired(long logId) {
    archivedLogIds.remove(logId);
  }

  private final class Archival {
    private final Root root;
    private final String rootName;
    private final String etag;
    private final Predicate<ChangeRecord> isSaved;
    private final List<WireBuffer> inputs = new ArrayList<>();
    private MemoryBudget.Reservation reservation = memory.createReservation();
    private long recordBytes;
    private long endTime;

    Archival(Root root, String etag, Predicate<ChangeRecord> isSaved) {
      this.root = root;
      this.etag = etag;
      this.isSaved = isSaved;
      rootName = ObjectNames.getRootName(root.getLogId());
      endTime = root.getArchivedTime();
    }

    void start() {
      visitBlocks(
          0,
          block -> recordBytes += block.getLength() + block.getUncompressed().size(),
          this::reserveMemory);
    }

    private void reserveMemory() {
      waitingCount++;
      memory.reserveAsync(
          COPY_COUNT * recordBytes,
          scheduler::execute,
          granted -> {
            waitingCount--;
            reservation = granted;
            visitBlocks(
                0,
                block -> addSavedRecords(ChangeBlocks.decompressBlock(rootName, block)),
                this::buildObject);
          });
    }

    private void visitBlocks(
        int firstIndex, ArchiveTask.Callback<ChangeBlock> visitor, Runnable onVisited) {
      int index = firstIndex;
      try {
        for (long sliceBytes = 0;
            index < root.getBatchesCount() && sliceBytes < ArchiveTask.SLICE_BYTES;
            index++) {
          ByteString batch = BatchCompression.decompressBatch(rootName, root.getBatches(index));
          sliceBytes += batch.size();
          for (ChangeBlock block : RecordBatch.parseFrom(batch).getChangesList()) {
            visitor.accept(block);
            sliceBytes += block.getLength();
          }
        }
      } catch (CorruptObjectException | InvalidProtocolBufferException e) {
        reservation.release();
        onCorrupt.accept("object " + rootName + ": " + e.getMessage());
        return;
      }
      if (index < root.getBatchesCount()) {
        int nextIndex = index;
        scheduler.execute(() -> visitBlocks(nextIndex, visitor, onVisited));
      } else {
        onVisited.run();
      }
    }

    private void buildObject() {
      Interval header =
          Interval.newBuilder()
              .setLogId(root.getLogId())
              .setKind(Interval.Kind.KIND_SEALED)
              .setStartTime(root.getArchivedTime())
              .setEndTime(endTime)
              .build();
      IntervalBuilder.buildObject(
          scheduler, inputs, settings.blockBytes(), header, this::putObject);
    }

    private void addSavedRecords(byte[] records) throws CorruptObjectException {
      var saved = new WireBuffer(records.length);
      for (int offset = 0;
          offset < records.length;
          offset += PackedChanges.getLength(records, offset)) {
        if (isSaved.test(PackedChanges.decodeRecord(records, offset))) {
          saved.writeBytes(records, offset, PackedChanges.getLength(records, offset));
          endTime = Math.max(endTime, PackedChanges.getTime(records, offset));
        }
      }
      inputs.add(saved);
    }

    private void putObject(Interval interval, ByteString body) {
      inputs.clear();
      reservation.resize(body.size());
      if (body.isEmpty()) {
        putEndMarker(interval);
        return;
      }
      new Uploader(store, this::confirmRootUnchanged)
          .uploadObject(
              HistoryNames.getIntervalName(interval),
              body,
              () -> false,
              isStored -> {
                if (isStored) {
                  putEndMarker(interval);
                } else {
                  // Whoever has trimmed or retired the log has archived it.
                  finish();
                }
              });
    }

    /** Safety rule 20: every listing after a change of the root then has the placeholder. */
    private void confirmRootUnchanged(Consumer<Boolean> onConfirmed) {
      store.get(
          GetRequest.ofRange(rootName, 0, 1),
          result -> onConfirmed.accept(result instanceof Found found && found.etag().equals(etag)));
    }

    private void putEndMarker(Interval interval) {
      Interval marker = interval.toBuilder().setKind(Interval.Kind.KIND_END).build();
      store.put(HistoryNames.getIntervalName(marker), ByteString.EMPTY, this::finish);
    }

    private void finish() {
      reservation.release();
      archivedLogIds.add(root.getLogId());
      requireNonNull(callbacksByLogId.remove(root.getLogId())).forEach(Runnable::run);
    }
  }
}
