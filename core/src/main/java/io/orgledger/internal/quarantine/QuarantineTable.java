package io.orgledger.internal.quarantine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.QuarantineEntry;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.ObjectStore.NotModified;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's copy of the quarantine, confined to the protocol thread.
 *
 * <p>No takeover waits for a read. An operation that blocks its second holder too gets that holder
 * sealed after more than a second, and by then the polls that follow the first seal have read the
 * first holder's entry.
 */
public final class QuarantineTable {
  /** The key of an entry that applies to every key. No real key is empty. */
  public static final String ALL_KEYS = "";

  private static final Logger LOG = LoggerFactory.getLogger(QuarantineTable.class);
  private static final long POLL_INTERVAL_NANOS = SECONDS.toNanos(5);
  private static final long FAST_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long FAST_POLL_DURATION_NANOS = SECONDS.toNanos(2);

  /**
   * The mean interval once the polls have exceeded it by {@link #MAX_POLL_BURST_COUNT}. Every
   * replica polls after every failure, and a large fleet has many. It is shorter than the 1.3 s in
   * which a second holder is sealed.
   */
  private static final long SUSTAINED_POLL_INTERVAL_NANOS = SECONDS.toNanos(1);

  private static final int MAX_POLL_BURST_COUNT = 12;

  private final Scheduler scheduler;
  private final ObjectStore store;

  /** This replica's own entries, each with the number of the first poll that can show it. */
  private final Map<QuarantineEntry, Long> localEntries = new LinkedHashMap<>();

  private final Map<String, Map<String, List<QuarantineEntry>>> entriesByOperation =
      new LinkedHashMap<>();

  /** The entries whose replacement has been requested since the last poll. */
  private final Set<QuarantineEntry> replacedEntries = new HashSet<>();

  private HalfOpenPolicy.Recorder trialRecorder = (expected, next) -> {};
  private List<QuarantineEntry> storedEntries = List.of();
  private @Nullable String etag;
  private @Nullable Runnable loadCallback;
  private Scheduler.@Nullable Cancellable pollTimer;
  private long processId;
  private long startedPollNumber;
  private long appliedPollNumber;
  private long fastPollEndNanos;

  /** When the polls so far would have ended at {@link #SUSTAINED_POLL_INTERVAL_NANOS}. */
  private long sustainedEndNanos;

  public QuarantineTable(Scheduler scheduler, ObjectStore store, Metrics metrics) {
    this.scheduler = scheduler;
    this.store = store;
    metrics.setGauge(
        "quarantined_operations",
        () -> entriesByOperation.values().stream().mapToLong(Map::size).sum());
  }

  /**
   * Polls until the scheduler stops, and runs {@code onLoaded} after the first read.
   *
   * @param processId the provisional entries of this process do not apply to it
   */
  public void start(long processId, Runnable onLoaded) {
    this.processId = processId;
    loadCallback = onLoaded;
    fastPollEndNanos = scheduler.getNanos();
    sustainedEndNanos = scheduler.getNanos();
    pollObject();
  }

  /** Enables {@link HalfOpenPolicy}. */
  public void setTrialRecorder(HalfOpenPolicy.Recorder recorder) {
    trialRecorder = recorder;
  }

  /** Polls now and then more often for a while, since an operation may have caused a failure. */
  public void onMemberFailed() {
    if (pollTimer != null) {
      boolean isPollingFast = fastPollEndNanos - scheduler.getNanos() > 0;
      fastPollEndNanos = scheduler.getNanos() + FAST_POLL_DURATION_NANOS;
      // A mass failure reports hundreds of members.
      if (!isPollingFast || (appliedPollNumber == startedPollNumber && getBurstDelayNanos() <= 0)) {
        pollTimer.cancel();
        pollObject();
      }
    }
  }

  /**
   * Returns the entry that prevents a run, and requests the operation's trials that are due.
   *
   * @param input that of the request; if null, the entry of any input applies
   */
  public @Nullable QuarantineEntry checkRun(
      String key, String operation, @Nullable ByteString input) {
    QuarantineEntry preventingEntry = null;
    for (QuarantineEntry entry : findEntries(key, operation)) {
      if (HalfOpenPolicy.isDue(entry, scheduler.getWallMillis())) {
        replaceEntry(entry, HalfOpenPolicy.startTrial(entry, processId, scheduler.getWallMillis()));
      }
      if (input == null
          || entry.getInputHash() == 0
          || entry.getInputHash() == QuarantineObject.hashInput(input)) {
        preventingEntry = entry;
      }
    }
    return preventingEntry;
  }

  private void replaceEntry(QuarantineEntry expected, QuarantineEntry next) {
    if (replacedEntries.add(expected)) {
      trialRecorder.replaceEntry(expected, next);
    }
  }

  /** Returns the entries for all keys, and then the key's own. */
  private List<QuarantineEntry> findEntries(String key, String operation) {
    Map<String, List<QuarantineEntry>> entriesByKey =
        entriesByOperation.isEmpty() ? null : entriesByOperation.get(operation);
    if (entriesByKey == null) {
      return List.of();
    }
    return Stream.of(ALL_KEYS, key)
        .flatMap(entryKey -> entriesByKey.getOrDefault(entryKey, List.of()).stream())
        .toList();
  }

  /** Returns one entry for each operation, the key's own if it has one. */
  public List<QuarantineEntry> listEntries(String key) {
    return entriesByOperation.keySet().stream()
        .map(operation -> findEntries(key, operation))
        .filter(entries -> !entries.isEmpty())
        .map(entries -> entries.get(entries.size() - 1))
        .toList();
  }

  /** Applies {@code entry} on this replica at once, and until {@link #markStored}. */
  public void addLocalEntry(QuarantineEntry entry) {
    localEntries.put(entry, Long.MAX_VALUE);
    indexEntries();
  }

  /** Lets the later polls decide whether the local {@code entry} still applies. */
  public void markStored(QuarantineEntry entry) {
    localEntries.replace(entry, startedPollNumber + 1);
  }

  /** Does not wait for earlier polls, one of which may be a straggler. */
  private void pollObject() {
    long pollNumber = ++startedPollNumber;
    long nowNanos = scheduler.getNanos();
    // The first poll after a failure can exceed the burst, and must not postpone the next one.
    long backlogNanos =
        Math.min(
            sustainedEndNanos - nowNanos, MAX_POLL_BURST_COUNT * SUSTAINED_POLL_INTERVAL_NANOS);
    sustainedEndNanos = nowNanos + Math.max(0, backlogNanos) + SUSTAINED_POLL_INTERVAL_NANOS;
    boolean isFast = fastPollEndNanos - nowNanos > FAST_POLL_INTERVAL_NANOS || loadCallback != null;
    if (!isFast) {
      fastPollEndNanos = nowNanos;
    }
    pollTimer =
        scheduler.schedule(
            isFast ? Math.max(FAST_POLL_INTERVAL_NANOS, getBurstDelayNanos()) : POLL_INTERVAL_NANOS,
            this::pollObject);
    store.get(
        new GetRequest(ObjectNames.QUARANTINE, 0, 0, etag),
        result -> applyPoll(pollNumber, result));
  }

  /** Returns the time until another poll is within the burst; not positive if one is now. */
  private long getBurstDelayNanos() {
    return sustainedEndNanos
        - scheduler.getNanos()
        - MAX_POLL_BURST_COUNT * SUSTAINED_POLL_INTERVAL_NANOS;
  }

  private void applyPoll(long pollNumber, GetResult result) {
    // Before the first load, only a damaged object can be unmodified.
    if (result instanceof Failed
        || pollNumber < appliedPollNumber
        || (result instanceof NotModified && loadCallback != null)) {
      return;
    }
    appliedPollNumber = pollNumber;
    if (!(result instanceof NotModified)) {
      Found object = result instanceof Found found ? found : null;
      etag = object == null ? null : object.etag();
      try {
        storedEntries = QuarantineObject.decodeEntries(object);
      } catch (CorruptObjectException e) {
        if (loadCallback != null) {
          LOG.error("cannot start until this object is restored or deleted: {}", e.getMessage());
          return;
        }
        LOG.error("keeping the last {} entries: {}", storedEntries.size(), e.getMessage());
      }
    }
    localEntries.values().removeIf(firstPollNumber -> firstPollNumber <= pollNumber);
    indexEntries();
    replacedEntries.clear();
    for (QuarantineEntry entry : storedEntries) {
      if (HalfOpenPolicy.hasPassed(entry, processId, scheduler.getWallMillis())) {
        replaceEntry(entry, HalfOpenPolicy.passTrial(entry));
      }
    }
    Runnable callback = loadCallback;
    loadCallback = null;
    if (callback != null) {
      callback.run();
    }
  }

  private void indexEntries() {
    entriesByOperation.clear();
    storedEntries.forEach(this::indexEntry);
    localEntries.keySet().forEach(this::indexEntry);
  }

  private void indexEntry(QuarantineEntry entry) {
    if (QuarantineObject.isEffective(entry)
        && (!entry.getConfirmed() || entry.getProvisionalProcessId() != processId)) {
      entriesByOperation
          .computeIfAbsent(entry.getOperation(), unused -> new HashMap<>())
          .computeIfAbsent(entry.getKey(), unused -> new ArrayList<>())
          .add(entry);
    }
  }
}
