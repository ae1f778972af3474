package io.orgledger.internal.standby;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.RecordReplay;
import io.orgledger.internal.history.InboxWindow;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.StandbyProgress.MissingErasure;
import io.orgledger.internal.state.KeyState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
   * Applies all records of {@code window}, and completes their erasures.
   *
   * @param createsKeys false until all keys are copied, so that each existing head has a copy
   * @param copier gets the keys of each page that are damaged or lack a version before their
   *     records, and passes on those that it cannot copy
   * @param isApplied whether another process has applied the window, whose next rounds further
   *     pages would only end
   * @param callback gets the erasures of the keys that are missing
   */
  void applyWindow(
      InboxWindow window,
      long pageBytes,
      boolean createsKeys,
      BiConsumer<List<CopyRequest>, Consumer<List<CopyRequest>>> copier,
      BooleanSupplier isApplied,
      Consumer<List<MissingErasure>> callback) {
    List<MissingErasure> erasures = new ArrayList<>();
    Set<String> missingKeys = new HashSet<>();
    BiConsumer<List<CopyRequest>, Runnable> copyKeys =
        (requests, onDone) ->
            copier.accept(
                requests,
                failed -> {
                  failed.forEach(request -> missingKeys.add(request.key()));
                  onDone.run();
                });
    Runnable onApplied =
        () ->
            callback.accept(
                erasures.stream()
                    .filter(erasure -> missingKeys.contains(erasure.getKey()))
                    .toList());
    // A key that fills many pages could not keep up if each page waited for its erasures.
    Set<String> unfinishedKeys = new LinkedHashSet<>();
    window.readPages(
        pageBytes,
        (page, readNext) -> {
          if (isApplied.getAsBoolean()) {
            callback.accept(List.of());
            return;
          }
          List<ChangeRecord> records = page.records();
          records.stream()
              .filter(ChangeRecord::getCleared)
              .map(RecordApplier::toErasure)
              .forEach(erasures::add);
          String continuedKey = page.isLast() ? null : records.get(records.size() - 1).getKey();
          if (continuedKey != null) {
            unfinishedKeys.add(continuedKey);
          }
          applyPage(
              records,
              continuedKey,
              createsKeys,
              incomplete -> copyKeys.accept(incomplete, readNext));
        },
        () ->
            ConcurrentTasks.runAll(
                scheduler,
                unfinishedKeys,
                KEY_CONCURRENCY,
                (key, onDone) -> finishKey(key, copyKeys, onDone),
                onApplied));
  }

  private static MissingErasure toErasure(ChangeRecord record) {
    return MissingErasure.newBuilder()
        .setKey(record.getKey())
        .setVersion(record.getVersion())
        .setTime(record.getTime())
        .build();
  }

  private void finishKey(
      String key, BiConsumer<List<CopyRequest>, Runnable> copier, Runnable onDone) {
    keys.updateKey(
        key,
        KeyRound::finishWork,
        outcome -> {
          if (outcome instanceof KeyRound.Damaged) {
            copier.accept(List.of(new CopyRequest(key, /* version= */ 0)), onDone);
          } else {
            onDone.run();
          }
        });
  }

  private void applyPage(
      List<ChangeRecord> records,
      @Nullable String continuedKey,
      boolean createsKeys,
      Consumer<List<CopyRequest>> callback) {
    Map<String, List<ChangeRecord>> recordsByKey = new LinkedHashMap<>();
    records.forEach(
        record ->
            recordsByKey.computeIfAbsent(record.getKey(), unused -> new ArrayList<>()).add(record));
    List<CopyRequest> requests = new ArrayList<>();
    ConcurrentTasks.runAll(
        scheduler,
        recordsByKey.entrySet(),
        KEY_CONCURRENCY,
        (entry, onDone) ->
            new KeyUpdate(
                    entry.getValue(),
                    createsKeys,
                    entry.getKey().equals(continuedKey),
                    requests::add,
                    onDone)
                .start(),
        () -> callback.accept(requests));
  }

  private final class KeyUpdate {
    private final List<ChangeRecord> records;
    private final CopyRequest target;
    private final boolean createsKey;
    private final boolean isContinued;
    private final Consumer<CopyRequest> onIncomplete;
    private final Runnable onDone;
    private long reachedVersion;

    KeyUpdate(
        List<ChangeRecord> records,
        boolean createsKey,
        boolean isContinued,
        Consumer<CopyRequest> onIncomplete,
        Runnable onDone) {
      this.records = records;
      this.createsKey = createsKey;
      this.isContinued = isContinued;
      this.onIncomplete = onIncomplete;
      this.onDone = onDone;
      ChangeRecord last = records.get(records.size() - 1);
      target = new CopyRequest(last.getKey(), last.getVersion());
    }

    void start() {
      keys.updateKey(target.key(), this::replayRecords, this::finish);
    }

    private void replayRecords(KeyRound round) {
      if (!round.tryRaiseRound(records.get(records.size() - 1).getRound())) {
        return;
      }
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
      if (isContinued) {
        round.saveOnlyChanges();
      } else {
        round.saveChanges();
      }
    }

    private void finish(KeyRound.Outcome outcome) {
      if (outcome instanceof KeyRound.Damaged || reachedVersion < target.version()) {
        onIncomplete.accept(target);
      }
      onDone.run();
    }
  }
}
