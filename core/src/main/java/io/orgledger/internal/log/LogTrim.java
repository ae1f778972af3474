package io.orgledger.internal.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.log.LogImage.KeyListing;
import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunIndex;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies some keys' records of a sealed log to new runs, one at a time, and then swaps the root to
 * only those runs (safety rule 9).
 *
 * <p>The high bits of a run id are its generation: 0 for the holder's runs, and one more for each
 * trim. Only a run of a later generation than the stored root's can still become referenced.
 */
public final class LogTrim {
  private static final int GENERATION_SHIFT = 44;
  private static final long TARGET_RUN_BYTES = 4 << 20;

  /** A batch's listings need heap, so more keys than this are divided among several runs. */
  private static final int RUN_KEY_COUNT = 2048;

  /**
   * Each lookup searches all runs, so the number of keys alone never causes more than this many.
   */
  private static final int MAX_RUN_COUNT = 32;

  /** The records as they are read, parsed, encoded and sent. */
  private static final int RECORD_COPY_COUNT = 4;

  private static final long FAILURE_POLL_NANOS = SECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final StoreClient store;
  private final MemoryBudget.Account memory;
  private final StoredRoot sealedRoot;
  private final BooleanSupplier isAllowed;
  private final Consumer<Boolean> callback;
  private final long logId;

  /** Ends when the trim is abandoned, or when it sends the root put. */
  private final Lifetime copying = new Lifetime();

  private final StoreClient copyStore;
  private final Uploader uploader;
  private final Queue<ByteString> remainingKeys = new ArrayDeque<>();
  private final List<RunReference> runs = new ArrayList<>();
  private MemoryBudget.Reservation reservation;
  private int maxBatchKeyCount;

  /** Null after the copy, since timers and hedges keep this object reachable. */
  private @Nullable LogImage sealed;

  /**
   * The root is swapped only if {@code isAllowed} holds after the last upload. {@code callback}
   * gets whether it was swapped. The caller must hold no reservation in {@code memory}.
   */
  public LogTrim(
      Scheduler scheduler,
      StoreClient store,
      MemoryBudget.Account memory,
      LogImage sealed,
      BooleanSupplier isAllowed,
      Consumer<Boolean> callback) {
    this.scheduler = scheduler;
    this.store = store;
    this.memory = memory;
    this.sealed = sealed;
    sealedRoot = new StoredRoot(sealed.getRoot(), sealed.getEtag());
    this.isAllowed = isAllowed;
    this.callback = callback;
    reservation = memory.createReservation();
    logId = sealed.getRoot().getLogId();
    copyStore = store.createScopedClient(copying::isActive);
    uploader = new Uploader(copyStore, this::confirmRootUnchanged);
  }

  public static long getGeneration(long runId) {
    return runId >>> GENERATION_SHIFT;
  }

  /** Returns whether neither a sealed root with {@code runs} nor a later one has {@code runId}. */
  public static boolean isGarbage(long runId, List<RunReference> runs) {
    return getGeneration(runId) <= getLatestGeneration(runs)
        && runs.stream().noneMatch(run -> run.getRunId() == runId);
  }

  /** Returns whether {@code root} is sealed, and references no run of its holder. */
  public static boolean isTrimmed(Root root) {
    return root.getState() == LogState.LOG_STATE_SEALED
        && root.getRunsList().stream().allMatch(run -> getGeneration(run.getRunId()) > 0);
  }

  /** Returns whether {@code root} is sealed, and no trim shows that it is archived (rule 50). */
  public static boolean needsArchival(Root root) {
    return root.getState() == LogState.LOG_STATE_SEALED
        && (root.getRunsCount() == 0 || !isTrimmed(root));
  }

  private static long getLatestGeneration(List<RunReference> runs) {
    return runs.stream().mapToLong(run -> getGeneration(run.getRunId())).max().orElse(0);
  }

  /** Keeps only {@code keys}, of which the log must list at least one. */
  public void start(List<String> keys) {
    startInHashOrder(
        keys.stream()
            .sorted(Comparator.comparingLong(Text::computeHash))
            .map(ByteString::copyFromUtf8)
            .toList());
  }

  /**
   * Like {@link #start}, for UTF-8 keys that are sorted by hash. It decodes one batch at a time.
   */
  public void startInHashOrder(List<ByteString> encodedKeys) {
    remainingKeys.addAll(encodedKeys);
    maxBatchKeyCount = Math.max(RUN_KEY_COUNT, encodedKeys.size() / MAX_RUN_COUNT + 1);
    scheduleFailureCheck();
    copyRemainingKeys();
  }

  /** A copy that cannot finish must not keep its memory, or delay the offers. */
  private void scheduleFailureCheck() {
    scheduler.schedule(
        FAILURE_POLL_NANOS,
        copying.bindTask(
            () -> {
              if (store.getHealth().isLogFailing(logId)) {
                abandonCopy();
              } else {
                scheduleFailureCheck();
              }
            }));
  }

  /** No root can reference the new runs, and each retry would add as many. */
  private void abandonCopy() {
    copying.close();
    reservation.release();
    store.deleteGarbage(
        runs.stream().map(run -> ObjectNames.getRunName(logId, run.getRunId())).toList());
    callback.accept(false);
  }

  private void copyRemainingKeys() {
    if (!isAllowed.getAsBoolean()) {
      abandonCopy();
      return;
    }
    if (remainingKeys.isEmpty()) {
      copying.close();
      sealed = null;
      new RootRegister(store)
          .trimRoot(
              sealedRoot, runs, result -> callback.accept(result instanceof StoreClient.Swapped));
      return;
    }
    List<KeyListing> batch = new ArrayList<>();
    long batchBytes = 0;
    while (!remainingKeys.isEmpty()
        && batchBytes < TARGET_RUN_BYTES
        && batch.size() < maxBatchKeyCount) {
      ByteString key = remainingKeys.remove();
      for (KeyListing listing : requireNonNull(sealed).getListings(List.of(key.toStringUtf8()))) {
        batchBytes += listing.runBytes() + key.size();
        batch.add(listing);
      }
    }
    memory.reserveAsync(
        RECORD_COPY_COUNT * batchBytes,
        scheduler::execute,
        granted -> {
          reservation = granted;
          if (copyStore.isActive()) {
            copyBatch(batch);
          } else {
            reservation.release();
          }
        });
  }

  private void copyBatch(List<KeyListing> batch) {
    RecordReads reads = new RecordReads(logId, copyStore);
    for (KeyListing listing : batch) {
      reads.addQuery(
          new RecordQuery(listing.key(), listing.round(), 0),
          requireNonNull(sealed).getFragments(listing.key()));
    }
    reads.start(
        deltasByKey -> uploadRun(batch, new LogReader.Records(requireNonNull(sealed), deltasByKey)),
        missingRunName -> abandonCopy(),
        damage -> abandonCopy());
  }

  private void uploadRun(List<KeyListing> batch, LogReader.Records records) {
    RunIndex.Builder index = RunIndex.newBuilder();
    List<ByteString> frames = new ArrayList<>();
    for (KeyListing listing : batch) {
      LogRecord.Builder record =
          LogRecord.newBuilder()
              .setKey(listing.key())
              .setRound(listing.round())
              .setListing(listing.listing());
      boolean hasLastVersion = false;
      for (Delta delta : records.getDeltas(listing.key())) {
        if (delta.getLastVersion() > delta.getAfterVersion()) {
          ByteString frame = ObjectFormat.RUN_RECORD.encode(record.setDelta(delta).build());
          frames.add(frame);
          addEntry(index, listing, delta.getLastVersion(), frame.size());
          hasLastVersion |= delta.getLastVersion() == listing.lastVersion();
        }
      }
      if (!hasLastVersion) {
        addEntry(index, listing, listing.lastVersion(), 0);
      }
    }
    ByteString indexFrame = ObjectFormat.RUN_INDEX.encode(index.build());
    // Several recoverers may trim the same root.
    long runId =
        ((getLatestGeneration(sealedRoot.root().getRunsList()) + 1) << GENERATION_SHIFT)
            + scheduler.getRandom().nextLong(1L << GENERATION_SHIFT);
    runs.add(RunReference.newBuilder().setRunId(runId).setIndexLength(indexFrame.size()).build());
    uploader.uploadObject(
        ObjectNames.getRunName(logId, runId),
        indexFrame.concat(ByteString.copyFrom(frames)),
        () -> false,
        isStored -> {
          if (isStored) {
            reservation.release();
            copyRemainingKeys();
          } else {
            abandonCopy();
          }
        });
  }

  private static void addEntry(
      RunIndex.Builder index, KeyListing listing, long lastVersion, int recordLength) {
    ByteString key = ByteString.copyFromUtf8(listing.key());
    index
        .setKeys(index.getKeys().concat(key))
        .addKeyHashes(Text.computeHash(listing.key()))
        .addKeyLengths(key.size())
        .addRounds(listing.round())
        .addListings(listing.listing().getNumber())
        .addLastVersions(lastVersion)
        .addNextDueMillis(listing.nextDueMillis())
        .addRecordLengths(recordLength);
  }

  /** Safety rule 20: every listing after a change of the root then has the placeholder. */
  private void confirmRootUnchanged(Consumer<Boolean> onConfirmed) {
    copyStore.get(
        GetRequest.of(ObjectNames.getRootName(logId)),
        result ->
            onConfirmed.accept(
                result instanceof Found root && root.etag().equals(sealedRoot.etag())));
  }
}
