package io.orgledger.internal.standby;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.RecordReplay;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.state.KeyState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Applies change records to the keys of a standby, with one round for each key of a page. */
final class RecordApplier {
  /** The keys of one page that are open at a time. */
  private static final int KEY_CONCURRENCY = 256;

  private final Scheduler scheduler;
  private final StandbyKeys keys;
  private final Metrics.Counter recordCount;
  private final Metrics.Counter keyCount;

  RecordApplier(Scheduler scheduler, StandbyKeys keys, Metrics metrics) {
    this.scheduler = scheduler;
    this.keys = keys;
    recordCount = metrics.getCounter("applied_records_total");
    keyCount = metrics.getCounter("applied_keys_total");
  }

  /**
   * Passes on the keys that need a copy, since they are damaged or lack a version before their
   * records.
   *
   * @param createsKeys false until all keys are copied, so that each existing head has a copy
   */
  void applyRecords(
      List<ChangeRecord> records, boolean createsKeys, Consumer<List<CopyRequest>> callback) {
    Map<String, List<ChangeRecord>> recordsByKey = new LinkedHashMap<>();
    records.forEach(
        record ->
            recordsByKey.computeIfAbsent(record.getKey(), unused -> new ArrayList<>()).add(record));
    List<CopyRequest> requests = new ArrayList<>();
    ConcurrentTasks.runAll(
        scheduler,
        recordsByKey.values(),
        KEY_CONCURRENCY,
        (recordsOfKey, onDone) ->
            new KeyUpdate(recordsOfKey, createsKeys, requests::add, onDone).start(),
        () -> callback.accept(requests));
  }

  private final class KeyUpdate {
    private final List<ChangeRecord> records;
    private final CopyRequest target;
    private final boolean createsKey;
    private final Consumer<CopyRequest> onIncomplete;
    private final Runnable onDone;
    private long reachedVersion;

    KeyUpdate(
        List<ChangeRecord> records,
        boolean createsKey,
        Consumer<CopyRequest> onIncomplete,
        Runnable onDone) {
      this.records = records;
      this.createsKey = createsKey;
      this.onIncomplete = onIncomplete;
      this.onDone = onDone;
      ChangeRecord last = records.get(records.size() - 1);
      target = new CopyRequest(last.getKey(), last.getVersion());
    }

    void start() {
      keys.updateKey(target.key(), this::replayRecords, this::finish);
    }

    private void replayRecords(KeyRound round) {
      KeyState state = round.getState();
      long previousVersion = state.getVersion();
      long previousTime = state.getChangeTime();
      var replay = new RecordReplay(state);
      for (ChangeRecord record :
          previousVersion > 0 || createsKey ? records : List.<ChangeRecord>of()) {
        if (record.getVersion() == state.getVersion() + 1) {
          replay.applyRecord(record);
        } else if (record.getVersion() == state.getVersion()) {
          // The copy was of a head whose record has since got a later time (safety rule 49).
          state.setChangeTime(Math.max(state.getChangeTime(), record.getTime()));
        }
      }
      reachedVersion = state.getVersion();
      if (reachedVersion == previousVersion && state.getChangeTime() == previousTime) {
        round.finishWork();
      } else {
        recordCount.add(reachedVersion - previousVersion);
        keyCount.increment();
        saveState(round, replay, new PagePins());
      }
    }

    private void saveState(KeyRound round, RecordReplay replay, PagePins pins) {
      try {
        replay.updateDelayStart(pins);
      } catch (PageMissException e) {
        round
            .getState()
            .loadPages(
                pins,
                result -> {
                  if (result instanceof PageFailure failure) {
                    round.handlePageFailure(failure);
                  } else {
                    saveState(round, replay, pins);
                  }
                });
        return;
      }
      round.saveChanges();
    }

    private void finish(KeyRound.Outcome outcome) {
      if (outcome instanceof KeyRound.Damaged || reachedVersion < target.version()) {
        onIncomplete.accept(target);
      }
      onDone.run();
    }
  }
}
