package io.orgledger.testkit.simulation.model;

import static io.orgledger.testkit.audit.Violation.check;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.history.ArchiveReader;
import io.orgledger.internal.history.ArchiveResult;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.history.KeyPosition;
import io.orgledger.internal.history.KeyRange;
import io.orgledger.internal.history.PartitionCursor;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.EntryChange;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Follows the partitions of the change history and reads keys from it, through the production
 * reader. Every saved write must arrive once, in order, with the content that the model expects.
 */
public final class ArchiveCheck {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(400);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PAGE_BYTES = 1 << 20;

  private final SimulatedWorld world;
  private final StoreAudit audit;
  private final ReferenceModel model;
  private final List<String> keys;
  private final ArchiveReader reader;
  private final StoredKeyLoader loader;
  private final Scheduler process;
  private final RandomGenerator random;

  /** Whether the cluster had feature level 3 before its first write. */
  private final boolean hasAllRecords;

  private final Map<Integer, PartitionCursor> cursors = new HashMap<>();
  private final Map<String, NavigableMap<Long, ChangeRecord>> recordsByKey = new TreeMap<>();
  private boolean isFollowing = true;
  private boolean isReading;

  public ArchiveCheck(
      SimulatedWorld world, StoreAudit audit, ReferenceModel model, List<String> keys) {
    this.world = world;
    this.audit = audit;
    this.model = model;
    this.keys = keys;
    SimulatedProcess started = world.startProcess("history-reader");
    process = started;
    var store = new StoreClient(started.getStore(), started, () -> true);
    reader = new ArchiveReader(started, store);
    loader =
        new StoredKeyLoader(
            store,
            new PagedStateStore(started, store, store, new Metrics(), StateSettings.DEFAULT));
    random = new SplittableRandom(world.getSeed());
    hasAllRecords = world.getFeatureLevels().isKnownToAll(FeatureLevel.LEVEL_3);
    schedulePoll();
  }

  private void schedulePoll() {
    isReading = false;
    world.schedule(
        POLL_INTERVAL.toNanos(),
        () -> {
          if (isFollowing) {
            isReading = true;
            String key = keys.get(random.nextInt(keys.size()));
            process.execute(
                () ->
                    readPartition(
                        HistoryNames.getPartition(key),
                        1 << random.nextInt(6, 16),
                        () -> readRandomRange(key)));
          }
        });
  }

  private void readPartition(int partition, int maxBytes, Runnable onRead) {
    PartitionCursor cursor = cursors.getOrDefault(partition, PartitionCursor.OLDEST);
    reader.readPartition(
        partition,
        cursor,
        Long.MAX_VALUE,
        maxBytes,
        result -> {
          if (result instanceof ArchiveResult.PartitionRecords page) {
            page.records().forEach(record -> addRecord(record, cursor));
            cursors.put(partition, page.cursor());
          } else {
            long startTime = audit.getArchive().getManifest(partition).getStartTime();
            check(
                result instanceof ArchiveResult.Gap && cursor.time() < startTime,
                "history: partition %d answers %s at %s",
                partition,
                result,
                cursor);
            // The retention ends at a window's end, or else has taken a part of the window.
            cursors.put(
                partition, PartitionCursor.afterTime(Math.max(startTime, cursor.windowEndTime())));
          }
          onRead.run();
        });
  }

  private void addRecord(ChangeRecord record, PartitionCursor cursor) {
    NavigableMap<Long, ChangeRecord> records =
        recordsByKey.computeIfAbsent(record.getKey(), unused -> new TreeMap<>());
    check(
        (records.isEmpty() || records.lastKey() < record.getVersion())
            && record.getTime() > cursor.time(),
        "history: key=%s: the partition repeats version %d, or has it out of order",
        record.getKey(),
        record.getVersion());
    checkOrigin(record);
    records.put(record.getVersion(), record);
  }

  private void checkOrigin(ChangeRecord record) {
    String key = record.getKey();
    check(
        record.getTime() == audit.getArchive().getTime(key, record.getVersion())
            && record.getRound() == audit.getSavedRound(key, record.getVersion()),
        "history: key=%s: the record of version %d is not that of the saved write",
        key,
        record.getVersion());
  }

  private void loadKey(String key, Consumer<@Nullable KeyPosition> callback) {
    var account =
        new MemoryBudget(Integer.MAX_VALUE).getAccount("read", MemoryBudget.Priority.LOAD);
    loader.load(
        key,
        new ReadReservation(account, process),
        result ->
            callback.accept(
                result instanceof StoredKeyLoader.Loaded loaded
                    ? KeyPosition.of(key, loaded.state(), loaded.isLastChangeInHead())
                    : null));
  }

  private void readRandomRange(String key) {
    loadKey(
        key,
        latest -> {
          if (latest == null || latest.version() == 0) {
            schedulePoll();
            return;
          }
          long afterVersion = random.nextLong(latest.version());
          long lastVersion = afterVersion + 1 + random.nextInt(20);
          long afterTime = audit.getArchive().getWriteTime(key, afterVersion);
          long endTime = audit.getArchive().getWriteTime(key, lastVersion);
          KeyRange range =
              afterTime > 0 && endTime > 0 && random.nextBoolean()
                  ? KeyRange.ofTimes(afterTime, endTime)
                  : KeyRange.ofVersions(afterVersion, lastVersion);
          readRange(latest, range, afterVersion, lastVersion);
        });
  }

  private void readRange(KeyPosition latest, KeyRange range, long afterVersion, long lastVersion) {
    reader.readKey(
        latest,
        range,
        1 << random.nextInt(6, 16),
        result -> {
          String key = latest.key();
          if (isStartUndecidable(key, range, afterVersion, result)) {
            readRange(
                latest, KeyRange.ofVersions(afterVersion, lastVersion), afterVersion, lastVersion);
          } else {
            checkKeyResult(key, afterVersion, Math.min(lastVersion, latest.version()), result);
            schedulePoll();
          }
        });
  }

  /**
   * Returns whether a read by time was refused for the expired record {@code afterVersion}, which a
   * takeover gave a time within {@code range} (safety rule 49). Only that record had the earlier
   * time of its write, so no reader can exclude it. A read by version must still succeed.
   */
  private boolean isStartUndecidable(
      String key, KeyRange range, long afterVersion, ArchiveResult result) {
    long recordTime = audit.getArchive().getTime(key, afterVersion);
    return result instanceof ArchiveResult.Gap gap
        && gap.cause() == ArchiveResult.Cause.EXPIRED
        && gap.nextVersion() == afterVersion + 1
        && range.afterTime() > 0
        && recordTime > range.afterTime()
        && recordTime
            <= audit.getArchive().getManifest(HistoryNames.getPartition(key)).getStartTime();
  }

  private void checkKeyResult(
      String key, long afterVersion, long lastVersion, ArchiveResult result) {
    if (result instanceof ArchiveResult.KeyRecords page) {
      long version = afterVersion;
      for (ChangeRecord record : page.records()) {
        check(
            record.getVersion() == ++version,
            "history: key=%s: a read skips version %d",
            key,
            version);
        checkOrigin(record);
      }
      check(
          page.isComplete()
              ? version == lastVersion
              : version > afterVersion && version < lastVersion,
          "history: key=%s: a read up to version %d ends at %d with %s",
          key,
          lastVersion,
          version,
          page.isComplete());
    } else {
      check(
          result instanceof ArchiveResult.NotArchived
              || (result instanceof ArchiveResult.Gap && mayBeAbsent(key, afterVersion + 1)),
          "history: key=%s: a read after version %d gets %s",
          key,
          afterVersion,
          result);
    }
  }

  private boolean mayBeAbsent(String key, long version) {
    long time = audit.getArchive().getTime(key, version);
    if (time == 0) {
      // Once a key has a record, each later write has one.
      return model.getHistory(key).isErased(version, audit.getSavedVersion(key))
          || (!hasAllRecords && audit.getArchive().getTime(key, version - 1) == 0);
    }
    return model.getHistory(key).isErased(version, audit.getSavedVersion(key))
        || time <= audit.getArchive().getManifest(HistoryNames.getPartition(key)).getStartTime();
  }

  /** Checks all writes so far, which the model must have observed. No fault may be active. */
  public void checkAllWrites() {
    isFollowing = false;
    world.waitUntil(() -> !isReading, TIMEOUT);
    for (String key :
        world.getFeatureLevels().isKnownToAll(FeatureLevel.LEVEL_3) ? keys : List.<String>of()) {
      List<@Nullable KeyPosition> positions = new ArrayList<>();
      process.execute(() -> loadKey(key, positions::add));
      world.waitUntil(() -> !positions.isEmpty(), TIMEOUT);
      KeyPosition latest = positions.get(0);
      if (latest != null && latest.time() > 0) {
        checkKey(latest);
      }
    }
  }

  private void checkKey(KeyPosition latest) {
    String key = latest.key();
    int partition = HistoryNames.getPartition(key);
    long deadlineNanos = world.getNanos() + TIMEOUT.toNanos();
    while (cursors.getOrDefault(partition, PartitionCursor.OLDEST).time() < latest.time()) {
      check(
          world.getNanos() < deadlineNanos,
          "history: key=%s: time %d is not closed after %s",
          key,
          latest.time(),
          TIMEOUT);
      isReading = true;
      process.execute(() -> readPartition(partition, PAGE_BYTES, () -> isReading = false));
      world.waitUntil(() -> !isReading, TIMEOUT);
    }
    NavigableMap<Long, ChangeRecord> records = recordsByKey.getOrDefault(key, new TreeMap<>());
    long firstStoredVersion = latest.version() + 1;
    for (long version = latest.version(); version > 0; version--) {
      boolean mayBeAbsent = mayBeAbsent(key, version);
      check(
          (records.containsKey(version) || mayBeAbsent || hasSkippedWindow(partition))
              && (!hasAllRecords || audit.getArchive().getTime(key, version) > 0),
          "rule 45: key=%s: the archive has no record of version %d",
          key,
          version);
      firstStoredVersion =
          !mayBeAbsent && firstStoredVersion == version + 1 ? version : firstStoredVersion;
    }
    checkContents(key, records);
    checkStoredRecords(latest, firstStoredVersion - 1, records);
  }

  private boolean hasSkippedWindow(int partition) {
    return audit.getArchive().getManifest(partition).getStartTime() > 0;
  }

  /** Replays the records, and compares them with each other and with the model's executions. */
  private void checkContents(String key, NavigableMap<Long, ChangeRecord> records) {
    Map<String, Optional<ByteString>> values = new HashMap<>();
    boolean hasAllValues = false;
    long previousVersion = -1;
    for (ChangeRecord record : records.values()) {
      if (record.getCleared() || record.getVersion() != previousVersion + 1) {
        values.clear();
        hasAllValues = record.getCleared() || record.getVersion() == 1;
      }
      previousVersion = record.getVersion();
      for (EntryChange entry : record.getEntriesList()) {
        Optional<ByteString> expected =
            values.put(
                entry.getName(),
                Optional.of(entry.getNewValue()).filter(unused -> entry.hasNewValue()));
        check(
            entry.getOldValueUnknown()
                || (expected == null && !hasAllValues)
                || Objects.equals(
                    expected == null ? null : expected.orElse(null),
                    entry.hasOldValue() ? entry.getOldValue() : null),
            "history: key=%s: version %d has a wrong old value of %s",
            key,
            record.getVersion(),
            entry.getName());
      }
    }
    for (KeyHistory.Execution execution : model.getHistory(key).listSavedExecutions()) {
      ChangeRecord record = records.get(execution.version);
      if (record != null) {
        checkExecution(record, execution);
      }
    }
  }

  private static void checkExecution(ChangeRecord record, KeyHistory.Execution execution) {
    Action action = requireNonNull(execution.action);
    boolean hasInput =
        action.kind() == Action.Kind.COMPLETE_DELIVERY
            || (record.getOperation().equals("act")
                && Action.CODEC.decode(record.getInput().toByteArray()).equals(action));
    boolean hasValue =
        action.kind() != Action.Kind.PUT
            || record.getEntriesList().stream()
                .anyMatch(
                    entry ->
                        entry.getName().endsWith(ModelState.ENTRY_PREFIX + action.index())
                            && entry
                                .getNewValue()
                                .equals(ByteString.copyFrom(action.createValue())));
    check(
        hasInput
            && hasValue
            && !record.getRejected()
            && record.getCleared() == execution.isErasure()
            && record.hasRequestHash() == (action.kind() != Action.Kind.FIRE_TIMER),
        "history: key=%s: version %d applied %s, but its record is %s",
        record.getKey(),
        record.getVersion(),
        action,
        record);
  }

  /** Reads the key after its merges and erasures, which must not have changed a record. */
  private void checkStoredRecords(
      KeyPosition latest, long afterVersion, Map<Long, ChangeRecord> expected) {
    List<ArchiveResult> results = new ArrayList<>();
    KeyRange range = KeyRange.ofVersions(afterVersion, latest.version());
    process.execute(() -> reader.readKey(latest, range, Long.MAX_VALUE, results::add));
    world.waitUntil(() -> !results.isEmpty(), TIMEOUT);
    checkKeyResult(latest.key(), afterVersion, latest.version(), results.get(0));
    if (results.get(0) instanceof ArchiveResult.KeyRecords page) {
      for (ChangeRecord record : page.records()) {
        check(
            record.equals(expected.getOrDefault(record.getVersion(), record)),
            "history: key=%s: the record of version %d has changed",
            latest.key(),
            record.getVersion());
      }
    }
  }
}
