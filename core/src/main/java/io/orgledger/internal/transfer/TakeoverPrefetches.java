package io.orgledger.internal.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.log.LogReader;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.proto.Answer;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the heads and records of keys whose requests wait at a suspected holder, while that holder
 * has its seal wait. The reads use only the CPU that is free, since an overloaded fleet has many
 * false suspicions. journal/takeover-prefetch.md has the measurements.
 *
 * <p>A prefetched head has the stored head's ETag, and a snapshot that includes the records saved
 * so far. A takeover still reads the rest from the sealed log (safety rule 3), and its put fails if
 * the head has changed. So a wrong hint or a stale result costs only store requests.
 */
final class TakeoverPrefetches {
  private static final int MAX_KEY_COUNT = 1024;

  /** The heads may use this fraction of the size limit of the log. */
  private static final int LOG_BYTES_DIVISOR = 8;

  /** Covers a seal wait. A suspicion that lasts longer gets new hints. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(3);

  private final Scheduler scheduler;
  private final TransferScheduler transfers;
  private final LocalPlacement placement;
  private final StoreClient store;
  private final LogReaderCache logReaders;
  private final StateStore stateStore;
  private final OwnershipSettings settings;

  private final Metrics.Counter startCount;
  private final Metrics.Counter hitCount;

  /** In order of creation. */
  private final Map<String, Entry> entriesByKey = new LinkedHashMap<>();

  private final Map<Long, SuspectLog> logsById = new LinkedHashMap<>();

  private long retainedBytes;

  private static final class Entry {
    final String key;
    final long logId;
    final long creationNanos;
    @Nullable StoredHead stored;

    Entry(String key, long logId, long creationNanos) {
      this.key = key;
      this.logId = logId;
      this.creationNanos = creationNanos;
    }

    long getSizeBytes() {
      return stored == null ? 0 : stored.head().getSerializedSize();
    }
  }

  private static final class SuspectLog {
    long lastHintNanos;
    boolean loaded;
  }

  TakeoverPrefetches(
      Scheduler scheduler,
      TransferScheduler transfers,
      LocalPlacement placement,
      StoreClient store,
      LogReaderCache logReaders,
      StateStore stateStore,
      OwnershipSettings settings,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.transfers = transfers;
    this.placement = placement;
    this.store = store;
    this.logReaders = logReaders;
    this.stateStore = stateStore;
    this.settings = settings;
    startCount = metrics.getCounter("takeover_prefetches_total");
    hitCount = metrics.getCounter("takeover_prefetch_hits_total");
  }

  void receiveHint(PrefetchHint hint) {
    if (placement.isDraining()
        || !placement.getView().isLive(hint.getLogId())
        || hint.getLogId() == placement.getLogId()
        || entriesByKey.containsKey(hint.getKey())
        || entriesByKey.size() >= MAX_KEY_COUNT) {
      return;
    }
    Entry entry = new Entry(hint.getKey(), hint.getLogId(), scheduler.getNanos());
    entriesByKey.put(entry.key, entry);
    submitRead(entry);
  }

  /** Cancels the remaining reads for a suspect that saves writes again. */
  void receiveAnswers(long senderLogId, List<Answer> answers) {
    if (logsById.containsKey(senderLogId)
        && !entriesByKey.isEmpty()
        && answers.stream()
            .anyMatch(answer -> answer.getResponse().getStatus() == Status.STATUS_SAVED)) {
      entriesByKey.values().removeIf(entry -> entry.logId == senderLogId && entry.stored == null);
    }
  }

  /** Returns the prefetched head of {@code key} at most once, and only if its log is sealed. */
  @Nullable StoredHead takeHead(String key) {
    Entry entry = entriesByKey.get(key);
    if (entry == null || placement.getView().isLive(entry.logId)) {
      return null;
    }
    entriesByKey.remove(key);
    retainedBytes -= entry.getSizeBytes();
    hitCount.add(entry.stored == null ? 0 : 1);
    return entry.stored;
  }

  void expireEntries() {
    long nowNanos = scheduler.getNanos();
    for (Iterator<Entry> iterator = entriesByKey.values().iterator(); iterator.hasNext(); ) {
      Entry oldest = iterator.next();
      if (nowNanos - oldest.creationNanos < RETENTION_NANOS) {
        break;
      }
      iterator.remove();
      retainedBytes -= oldest.getSizeBytes();
    }
    logsById
        .values()
        .removeIf(log -> log.loaded && nowNanos - log.lastHintNanos >= RETENTION_NANOS);
  }

  private void loadIndexes(long logId) {
    SuspectLog known = logsById.get(logId);
    if (known != null) {
      known.lastHintNanos = scheduler.getNanos();
    } else if (logsById.size() < settings.maxDirectlyReadLogs()) {
      SuspectLog log = new SuspectLog();
      log.lastHintNanos = scheduler.getNanos();
      logsById.put(logId, log);
      logReaders
          .getReader(logId)
          .readRecords(
              List.of(),
              unused -> {
                log.loaded = true;
                entriesByKey.values().stream()
                    .filter(entry -> entry.logId == logId && entry.stored != null)
                    .forEach(this::submitRead);
              });
    }
  }

  /** The task precedes background work, and has nothing left to do at its deadline. */
  private void submitRead(Entry entry) {
    transfers.submitWithDeadline(RETENTION_NANOS, () -> startRead(entry));
  }

  private int startRead(Entry entry) {
    if (!isPending(entry) || scheduler.getNanos() - entry.creationNanos >= RETENTION_NANOS) {
      return 0;
    }
    if (entry.stored == null) {
      loadIndexes(entry.logId);
      startCount.increment();
      store.get(GetRequest.of(ObjectNames.getHeadName(entry.key)), result -> onHead(entry, result));
    } else {
      readRecords(entry, entry.stored);
    }
    return 1;
  }

  private void onHead(Entry entry, GetResult result) {
    StoredHead stored = decodeHead(entry, result);
    SuspectLog log = logsById.get(entry.logId);
    if (stored != null && tryRetainHead(entry, stored) && log != null && log.loaded) {
      readRecords(entry, stored);
    }
  }

  /** Returns null unless the head names the suspect. A takeover reports any damage. */
  private static @Nullable StoredHead decodeHead(Entry entry, GetResult result) {
    try {
      StoredHead stored =
          result instanceof Found found ? StoredHead.decode(entry.key, found) : null;
      return stored != null && stored.head().getLogId() == entry.logId ? stored : null;
    } catch (CorruptObjectException e) {
      return null;
    }
  }

  private void readRecords(Entry entry, StoredHead stored) {
    logReaders
        .getReader(entry.logId)
        .readEarlierRecords(
            List.of(stored.getRecordQuery()),
            result -> {
              if (result instanceof LogReader.Records records && isPending(entry)) {
                foldRecords(entry, stored, records);
              }
            });
  }

  private void foldRecords(Entry entry, StoredHead stored, LogReader.Records records) {
    try {
      KeyState state = stored.replayDeltas(stateStore, records.getDeltas(entry.key));
      Head head = stored.head().toBuilder().setSnapshot(state.encodeSnapshot()).build();
      tryRetainHead(entry, new StoredHead(head, stored.etag()));
    } catch (CorruptObjectException e) {
      // A gap is normal here: the suspect may run, and may have checkpointed since the head's read.
      retainedBytes -= entry.getSizeBytes();
      entry.stored = null;
    }
  }

  private boolean tryRetainHead(Entry entry, StoredHead stored) {
    long totalBytes = retainedBytes - entry.getSizeBytes() + stored.head().getSerializedSize();
    if (!isPending(entry) || totalBytes > settings.maxLogBytes() / LOG_BYTES_DIVISOR) {
      return false;
    }
    retainedBytes = totalBytes;
    entry.stored = stored;
    return true;
  }

  /** Returns whether {@code entry} has neither expired nor been taken. */
  private boolean isPending(Entry entry) {
    return entriesByKey.get(entry.key) == entry;
  }
}
