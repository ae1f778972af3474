package io.orgledger.internal.head;

import io.orgledger.internal.log.LogImage;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.state.StateStore.ReplayCallback;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.NotModified;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a key from the store alone, with every write that was saved before the call (safety rule
 * 8). Pages load later, on demand; if one is absent by then, load the key again.
 */
public final class StoredKeyLoader {
  private static final long DEFAULT_CACHE_BYTES = 64 << 20;

  private final StoreClient store;
  private final StateStore stateStore;
  private final LogReaderCache logs;

  /** The outcome of {@link #load}. */
  public sealed interface Result {}

  /**
   * The key's state, and the round and log id of the head that it was read from.
   *
   * @param root the root, as it was read, of the log whose seal the round's end depends on; null if
   *     the head names none
   * @param endedRound null unless the head or that log shows that the round has ended
   * @param isLastChangeInHead whether the head has the last write's change record (rule 49)
   * @param head the head that the state was read from, without its snapshot
   */
  public record Loaded(
      KeyState state,
      long round,
      long logId,
      @Nullable StoredRoot root,
      @Nullable EndedRound endedRound,
      boolean isLastChangeInHead,
      Head head)
      implements Result {}

  /** The key has neither a head nor a creation marker. */
  public record Absent() implements Result {}

  /**
   * The head is damaged or deleted, or its log is damaged or incomplete.
   *
   * @param isTransient see {@link LogReader.Unreadable#isTransient}
   */
  public record Corrupt(String reason, boolean isTransient) implements Result {
    public Corrupt(String reason) {
      this(reason, /* isTransient= */ false);
    }
  }

  public StoredKeyLoader(StoreClient store, StateStore stateStore) {
    this(store, stateStore, DEFAULT_CACHE_BYTES);
  }

  /** Creates a loader that caches log indexes, at about 200 bytes a key, in {@code cacheBytes}. */
  public StoredKeyLoader(StoreClient store, StateStore stateStore, long cacheBytes) {
    this(store, stateStore, new LogReaderCache(store, cacheBytes));
  }

  public StoredKeyLoader(StoreClient store, StateStore stateStore, LogReaderCache logs) {
    this.store = store;
    this.stateStore = stateStore;
    this.logs = logs;
  }

  /** Loads {@code key}. The caller releases {@code memory} once it has dropped the state. */
  public void load(String key, ReadReservation memory, Consumer<Result> callback) {
    loadHead(key, memory, callback, () -> checkMarker(key, memory, callback));
  }

  /**
   * Replays {@code stored} with the records that its log had when this loader first read it, and so
   * without another request for the head or the root. False does not prove damage, since the head
   * may have been replaced or the records may be large; {@link #load} decides that.
   */
  public void checkReplay(StoredHead stored, Consumer<Boolean> onReplayed) {
    Consumer<Result> onState = result -> onReplayed.accept(result instanceof Loaded);
    if (stored.head().getLogId() == 0) {
      replayDeltas(stored, null, onState);
      return;
    }
    Consumer<LogReader.Result> onRead =
        result -> {
          if (result instanceof LogReader.Records records
              && !stored.isUnstartedIn(records.image())) {
            replayDeltas(stored, records, onState);
          } else {
            onReplayed.accept(false);
          }
        };
    LogReader log = logs.getReader(stored.head().getLogId());
    var queries = List.of(stored.getRecordQuery());
    if (logs.hasImage(stored.head().getLogId())) {
      log.readPrefixWhile(() -> true, queries, ReadReservation.MAX_UNRESERVED_BYTES, onRead);
    } else {
      log.readRecords(queries, ReadReservation.MAX_UNRESERVED_BYTES, onRead);
    }
  }

  private void loadHead(
      String key, ReadReservation memory, Consumer<Result> callback, Runnable onAbsent) {
    HeadPrefix.readHead(
        store,
        key,
        /* knownEtag= */ null,
        memory,
        result -> {
          if (result instanceof Found found) {
            decodeHead(key, found, callback, stored -> loadLog(stored, memory, callback));
          } else {
            onAbsent.run();
          }
        });
  }

  private void checkMarker(String key, ReadReservation memory, Consumer<Result> callback) {
    Runnable reportDeletion =
        () -> callback.accept(new Corrupt(CreationMarkers.describeDeletedHead(key)));
    store.get(
        CreationMarkers.createRequest(key),
        marker -> {
          if (marker instanceof Found) {
            // The key may have been created since the read of its head.
            loadHead(key, memory, callback, reportDeletion);
          } else {
            callback.accept(new Absent());
          }
        });
  }

  private static void decodeHead(
      String key, Found headObject, Consumer<Result> onCorrupt, Consumer<StoredHead> onDecoded) {
    StoredHead stored;
    try {
      stored = StoredHead.decode(key, headObject);
    } catch (CorruptObjectException e) {
      onCorrupt.accept(new Corrupt(String.valueOf(e.getMessage())));
      return;
    }
    onDecoded.accept(stored);
  }

  private void loadLog(StoredHead stored, ReadReservation memory, Consumer<Result> callback) {
    if (stored.head().getLogId() == 0) {
      replayDeltas(stored, null, callback);
      return;
    }
    readRecords(
        stored,
        memory,
        log -> {
          if (log instanceof LogReader.Records records && stored.isUnstartedIn(records.image())) {
            loadPredecessorLog(stored, records, memory, callback);
          } else {
            recheckHead(stored, log, memory, callback);
          }
        });
  }

  /** Reads the round before a reserved one, whose acquire {@code reservedLog} lacks (rule 37). */
  private void loadPredecessorLog(
      StoredHead reserved,
      LogReader.Records reservedLog,
      ReadReservation memory,
      Consumer<Result> callback) {
    StoredHead predecessor = reserved.toPredecessor();
    readRecords(
        predecessor,
        memory,
        log -> {
          if (log instanceof LogReader.Records records
              && !predecessor.isListedIn(records.image())) {
            // The successor's acquire has ended the custody since its log was read.
            readRecords(reserved, memory, later -> recheckHead(reserved, later, memory, callback));
          } else {
            recheckHead(
                predecessor,
                log,
                memory,
                result -> callback.accept(applyReservation(result, predecessor, reservedLog)));
          }
        });
  }

  /** While its log is open, a reserved round can still start after its predecessor has ended. */
  private static Result applyReservation(
      Result result, StoredHead predecessor, LogReader.Records reservedLog) {
    LogImage image = reservedLog.image();
    if (result instanceof Loaded loaded
        && loaded.round() == predecessor.head().getRound()
        && loaded.endedRound() != null
        && image.isOpen()) {
      StoredRoot root = new StoredRoot(image.getRoot(), image.getEtag());
      return new Loaded(
          loaded.state(),
          loaded.round(),
          loaded.logId(),
          root,
          null,
          loaded.isLastChangeInHead(),
          loaded.head());
    }
    return result;
  }

  private void readRecords(
      StoredHead stored, ReadReservation memory, Consumer<LogReader.Result> callback) {
    readRecords(stored, ReadReservation.MAX_UNRESERVED_BYTES, memory, callback);
  }

  private void readRecords(
      StoredHead stored,
      long maxBytes,
      ReadReservation memory,
      Consumer<LogReader.Result> callback) {
    Consumer<LogReader.Result> onRead =
        result -> {
          if (result instanceof LogReader.TooLarge large) {
            memory.reserveBytes(
                ReadReservation.estimateHeapBytes(
                    stored.head().getSerializedSize() + large.sizeBytes()),
                () -> readRecords(stored, Long.MAX_VALUE, memory, callback));
          } else if (result instanceof LogReader.Records records
              && records.image().getRoot().getSequence() == 0) {
            // A head names a log only after its first commit, so the seal has replaced a deletion.
            String rootName = ObjectNames.getRootName(stored.head().getLogId());
            callback.accept(
                new LogReader.Unreadable("object " + rootName + ": deleted before its seal"));
          } else {
            callback.accept(result);
          }
        };
    logs.getReader(stored.head().getLogId())
        .readRecords(List.of(stored.getRecordQuery()), maxBytes, onRead);
  }

  /** A checkpoint or takeover since the first read may have let the log drop records. */
  private void recheckHead(
      StoredHead stored, LogReader.Result log, ReadReservation memory, Consumer<Result> callback) {
    String key = stored.head().getKey();
    String name = ObjectNames.getHeadName(key);
    HeadPrefix.readHead(
        store,
        key,
        stored.etag(),
        memory,
        result -> {
          if (result instanceof Found changed) {
            decodeHead(
                key,
                changed,
                callback,
                later -> loadLaterHead(stored, log, later, memory, callback));
          } else if (!(result instanceof NotModified)) {
            callback.accept(new Corrupt("object " + name + ": deleted during the read"));
          } else if (!(log instanceof LogReader.Records records)) {
            var unreadable = (LogReader.Unreadable) log;
            callback.accept(new Corrupt(unreadable.reason(), unreadable.isTransient()));
          } else if (stored.isUnstartedIn(records.image())) {
            callback.accept(
                new Corrupt(
                    "object %s: neither its log nor its predecessor's lists the key at round %d"
                        .formatted(name, stored.head().getRound())));
          } else {
            replayDeltas(stored, records, callback);
          }
        });
  }

  /**
   * Within a round, the log has dropped only records that the {@code later} head has. Reading the
   * log again would never end for a key whose checkpoints are faster than that read.
   */
  private void loadLaterHead(
      StoredHead earlier,
      LogReader.Result log,
      StoredHead later,
      ReadReservation memory,
      Consumer<Result> callback) {
    if (later.head().getRound() == earlier.head().getRound()
        && log instanceof LogReader.Records records
        && !earlier.isUnstartedIn(records.image())) {
      replayDeltas(later, records, callback);
    } else {
      loadLog(later, memory, callback);
    }
  }

  private void replayDeltas(
      StoredHead stored, LogReader.@Nullable Records records, Consumer<Result> callback) {
    List<Delta> deltas = records == null ? List.of() : records.getDeltas(stored.head().getKey());
    stored.replayDeltas(
        stateStore,
        deltas,
        new ReplayCallback(
            store::isActive,
            state -> callback.accept(createLoaded(state, stored, records)),
            reason -> callback.accept(new Corrupt(reason))));
  }

  private static Loaded createLoaded(
      KeyState state, StoredHead stored, LogReader.@Nullable Records records) {
    return new Loaded(
        state,
        stored.head().getRound(),
        stored.head().getLogId(),
        records == null
            ? null
            : new StoredRoot(records.image().getRoot(), records.image().getEtag()),
        records == null ? EndedRound.findInHead(stored) : EndedRound.findInLog(stored, records),
        !stored.head().getChanges().isEmpty()
            && state.getVersion() == StoredHead.getBaseVersion(stored.head()),
        stored.head().toBuilder().clearSnapshot().clearChanges().build());
  }
}
