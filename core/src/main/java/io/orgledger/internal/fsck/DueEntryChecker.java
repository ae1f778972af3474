package io.orgledger.internal.fsck;

import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.due.DuePartition;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.page.Loaded;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.DueEntry;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.ObjectNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each idle key with later work has its entry in the due index, or the due marker of
 * its import (safety rule 40).
 */
final class DueEntryChecker {
  /** Keys are checked in the order of their hashes, which is that of the index's partitions. */
  private static final int MAX_CACHED_PARTITION_COUNT = 16;

  private final CheckRun run;
  private final StoredKeyLoader loader;

  /**
   * An entry that an outdated state has was saved, so only a miss needs a current state. The value
   * is null for a partition that is absent or damaged.
   */
  private final Map<String, @Nullable KeyState> statesByIndexKey = new LinkedHashMap<>();

  /** The lookups that share a running load of their partition. */
  private final Map<String, List<Runnable>> waitersByIndexKey = new HashMap<>();

  private enum Lookup {
    FOUND,
    ABSENT,
    /** The check of the partition's own key reports any damage. */
    UNREADABLE
  }

  DueEntryChecker(CheckRun run, StoredKeyLoader loader) {
    this.run = run;

    this.loader = loader;
  }

  void checkHead(Head head, ReadReservation memory, Runnable onDone) {
    if (head.getIdle().getWakeMillis() == 0) {
      onDone.run();
      return;
    }
    DueEntry entry = DueIndex.createEntry(head.getKey(), head.getIdle());
    String indexKey = DueIndex.getIndexKey(head.getKey());
    Runnable check = () -> checkCachedEntry(head, entry, memory, onDone);
    // The shared load may need the memory that this key holds.
    if (statesByIndexKey.containsKey(indexKey) || memory.isHeld()) {
      check.run();
      return;
    }
    List<Runnable> waiters =
        waitersByIndexKey.computeIfAbsent(indexKey, unused -> new ArrayList<>());
    waiters.add(check);
    if (waiters.size() == 1) {
      loadPartition(
          indexKey,
          memory,
          unused -> {
            waitersByIndexKey.remove(indexKey);
            waiters.forEach(Runnable::run);
          });
    }
  }

  private void checkCachedEntry(
      Head head, DueEntry entry, ReadReservation memory, Runnable onDone) {
    KeyState cached = statesByIndexKey.get(DueIndex.getIndexKey(head.getKey()));
    Consumer<Lookup> onCachedLookup =
        lookup -> {
          if (lookup == Lookup.FOUND) {
            onDone.run();
          } else {
            checkStoredEntry(head, entry, memory, onDone);
          }
        };
    if (cached == null) {
      onCachedLookup.accept(Lookup.ABSENT);
    } else {
      findEntry(cached, entry, new PagePins(), onCachedLookup);
    }
  }

  private void loadPartition(
      String indexKey, ReadReservation memory, Consumer<StoredKeyLoader.Result> callback) {
    loader.load(
        indexKey,
        memory,
        result -> {
          statesByIndexKey.put(
              indexKey, result instanceof StoredKeyLoader.Loaded loaded ? loaded.state() : null);
          if (statesByIndexKey.size() > MAX_CACHED_PARTITION_COUNT) {
            statesByIndexKey.remove(statesByIndexKey.keySet().iterator().next());
          }
          callback.accept(result);
        });
  }

  /** Reads in the order in which the custody moves: the marker, the index, and the next round. */
  private void checkStoredEntry(
      Head head, DueEntry entry, ReadReservation memory, Runnable onDone) {
    run.getObject(
        ObjectNames.getDueMarkerName(head.getKey()),
        marker -> {
          if (marker != null) {
            onDone.run();
            return;
          }
          findCurrentEntry(
              entry,
              memory,
              lookup -> {
                if (lookup == Lookup.ABSENT) {
                  reportIfStillIdle(head, memory, onDone);
                } else {
                  onDone.run();
                }
              });
        });
  }

  private void findCurrentEntry(DueEntry entry, ReadReservation memory, Consumer<Lookup> callback) {
    loadPartition(
        DueIndex.getIndexKey(entry.getKey()),
        memory,
        result -> {
          if (result instanceof StoredKeyLoader.Loaded loaded) {

            findEntry(loaded.state(), entry, new PagePins(), callback);
          } else {
            callback.accept(
                result instanceof StoredKeyLoader.Corrupt ? Lookup.UNREADABLE : Lookup.ABSENT);
          }
        });
  }

  private static void findEntry(
      KeyState state, DueEntry entry, PagePins pins, Consumer<Lookup> callback) {
    boolean isFound;
    try {
      isFound = new DuePartition(state, pins).containsEntry(entry);
    } catch (PageMissException e) {
      state.loadPages(
          pins,
          result -> {
            if (result instanceof Loaded) {
              findEntry(state, entry, pins, callback);
            } else {
              callback.accept(Lookup.UNREADABLE);
            }
          });
      return;
    }
    callback.accept(isFound ? Lookup.FOUND : Lookup.ABSENT);
  }

  private void reportIfStillIdle(Head head, ReadReservation memory, Runnable onDone) {
    loader.load(
        head.getKey(),
        memory,
        result -> {
          if (result instanceof StoredKeyLoader.Loaded loaded
              && loaded.round() == head.getRound()) {
            run.report(
                Finding.Kind.MISSING,
                ObjectNames.getDueMarkerName(head.getKey()),
                "key "
                    + head.getKey()
                    + " is idle and has scheduled work, but no entry in the due index; any request to it repairs that");
          }
          onDone.run();
        });
  }
}
