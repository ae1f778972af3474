package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.format1.StoredEntries;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.StateEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The changes of one run on top of a key's state, which they leave untouched. */
class EntryOverlay implements StoredEntries {
  private final KeyState state;
  final PagePins pins;

  // At most one of these two is set. Most runs change one entry, which needs no map.
  private @Nullable Mutation singleMutation;
  private @Nullable NavigableMap<String, Mutation> mutationsByName;

  private long writtenBytes;
  private boolean cleared;
  private boolean closed;

  /** Reverts the changes since the outermost savepoint that follows a change; otherwise null. */
  private @Nullable List<Runnable> undoLog;

  EntryOverlay(KeyState state, PagePins pins) {
    this.state = state;
    this.pins = pins;
  }

  @Override
  public @Nullable ByteString get(String name) {
    checkOpen();
    Mutation mutation = findMutation(name);
    if (mutation != null) {
      return mutation.value();
    }
    return getPrevious(name);
  }

  /** Rejects the run if a listing may not copy values of {@code lengths}. */
  void checkCopies(IntStream lengths) {
    ReadLimit.checkCopies(pins, lengths.mapToLong(MemoryBudget::getArrayBytes).sum());
  }

  /** Returns the value without the changes of this run, unless that has cleared the state. */
  @Override
  public @Nullable ByteString getPrevious(String name) {
    return cleared ? null : state.get(name, pins);
  }

  @Override
  public String getLedgerName(String name) {
    return StoredNames.LEDGER_PREFIX + name;
  }

  @Override
  public String getLedgerTimerName(String id) {
    return StoredNames.TIMER_PREFIX + StoredNames.LEDGER.qualifyName(id);
  }

  private @Nullable Mutation findMutation(String name) {
    if (mutationsByName != null) {
      return mutationsByName.get(name);
    }
    return singleMutation != null && singleMutation.name().equals(name) ? singleMutation : null;
  }

  private NavigableMap<String, Mutation> getOrCreateMutationMap() {
    if (mutationsByName == null) {
      mutationsByName = new TreeMap<>(EntryNames.ORDER);
      if (singleMutation != null) {
        mutationsByName.put(singleMutation.name(), singleMutation);
        singleMutation = null;
      }
    }
    return mutationsByName;
  }

  void prefetch(List<String> names) {
    checkOpen();
    if (!cleared) {
      state.prefetchPages(names, pins);
    }
  }

  /** Sets an entry, or deletes it if {@code value} is null. */
  void set(String name, @Nullable ByteString value) {
    checkOpen();
    Mutation mutation = new Mutation(name, value);
    if (mutationsByName == null && singleMutation == null) {
      singleMutation = mutation;
    } else {
      Mutation replaced = getOrCreateMutationMap().put(name, mutation);
      writtenBytes -= getSizeBytes(replaced);
      if (undoLog != null) {
        undoLog.add(() -> getOrCreateMutationMap().compute(name, (key, current) -> replaced));
      }
    }
    writtenBytes += getSizeBytes(mutation);
  }

  /** Returns the result of {@code function}, and discards its changes if it throws. */
  <R> R callAtomically(Supplier<R> function) {
    boolean wasEmpty = singleMutation == null && mutationsByName == null;
    boolean wasCleared = cleared;
    long previousBytes = writtenBytes;
    List<Runnable> outerLog = undoLog;
    // Most calls are a whole command, whose changes need no log to be discarded.
    List<Runnable> log = wasEmpty ? null : new ArrayList<>();
    undoLog = log;
    Runnable rollback =
        () -> {
          if (log == null) {
            singleMutation = null;
            mutationsByName = null;
          } else {
            for (int index = log.size() - 1; index >= 0; index--) {
              log.get(index).run();
            }
          }
          cleared = wasCleared;
          writtenBytes = previousBytes;
        };
    try {
      R result = function.get();
      if (outerLog != null) {
        outerLog.add(rollback);
      }
      return result;
    } catch (Throwable failure) {
      rollback.run();
      throw failure;
    } finally {
      undoLog = outerLog;
    }
  }

  PagePins getPins() {
    return pins;
  }

  /** Returns the size of the names and values that are set. */
  long getWrittenBytes() {
    return writtenBytes;
  }

  /** Omits up to {@code maxBytes} of the changes so far from {@link #getWrittenBytes}. */
  void exemptWrittenBytes(long maxBytes) {
    writtenBytes -= Math.min(writtenBytes, maxBytes);
  }

  /** Deletions are free, so that any key can be made smaller. */
  private static long getSizeBytes(@Nullable Mutation mutation) {
    return mutation == null || mutation.value() == null
        ? 0
        : mutation.name().length() + (long) mutation.value().size();
  }

  /** Deletes every entry without reading any, so the size of the key does not matter. */
  void clear() {
    checkOpen();
    if (undoLog != null) {
      NavigableMap<String, Mutation> previous = getOrCreateMutationMap();
      undoLog.add(
          () -> {
            singleMutation = null;
            mutationsByName = previous;
          });
    }
    singleMutation = null;
    mutationsByName = null;
    writtenBytes = 0;
    cleared = true;
  }

  @Override
  public List<StateEntry> scan(String from, @Nullable String to, Direction direction, int limit) {
    checkOpen();
    if (limit == 0 || (to != null && EntryNames.ORDER.compare(from, to) >= 0)) {
      return List.of();
    }
    NavigableMap<String, Mutation> mutations = getOrCreateMutationMap();
    NavigableMap<String, Mutation> changes =
        to == null ? mutations.tailMap(from, true) : mutations.subMap(from, true, to, false);
    if (changes.isEmpty() && !cleared) {
      return state.scan(from, to, direction, limit, pins);
    }
    boolean ascending = direction == Direction.ASCENDING;
    List<StateEntry> stored = List.of();
    if (!cleared && state.getVersion() > 0) {
      // Each deletion can hide one stored entry, so read that many more.
      long storedLimit = limit;
      for (Mutation change : changes.values()) {
        storedLimit += change.value() == null ? 1 : 0;
      }
      stored =
          state.scan(from, to, direction, (int) Math.min(storedLimit, Integer.MAX_VALUE), pins);
    }
    return mergeChanges(stored, ascending ? changes : changes.descendingMap(), ascending, limit);
  }

  private static List<StateEntry> mergeChanges(
      List<StateEntry> stored,
      NavigableMap<String, Mutation> changes,
      boolean ascending,
      int limit) {
    List<StateEntry> merged = new ArrayList<>();
    int index = 0;
    for (Mutation change : changes.values()) {
      for (; index < stored.size(); index++) {
        int order = EntryNames.ORDER.compare(stored.get(index).name(), change.name());
        if (ascending ? order > 0 : order < 0) {
          break;
        }
        if (order != 0) {
          merged.add(stored.get(index));
        }
      }
      if (merged.size() >= limit) {
        break;
      }
      if (change.value() != null) {
        merged.add(new StateEntry(change.name(), change.value()));
      }
    }
    merged.addAll(stored.subList(index, stored.size()));
    return merged.subList(0, Math.min(limit, merged.size()));
  }

  /** Returns the clear, if there was one, and then the changes in ascending order of name. */
  List<Mutation> getMutations() {
    if (singleMutation != null && !cleared) {
      return List.of(singleMutation);
    }
    List<Mutation> changes = new ArrayList<>(getOrCreateMutationMap().values());
    if (cleared) {
      changes.add(0, Mutation.CLEAR);
    }
    return changes;
  }

  /** Makes later use fail, since another thread would race with the protocol thread. */
  void close() {
    closed = true;
  }

  private void checkOpen() {
    if (closed) {
      throw new IllegalStateException("the transaction was used after its function returned");
    }
  }

  /** Includes an erasure of format 1. May miss a page. */
  boolean hasErasedResults() {
    state.searchFormat1Erasure(pins);
    return state.hasErasedResults();
  }
}
