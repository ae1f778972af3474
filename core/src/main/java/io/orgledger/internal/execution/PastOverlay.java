package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.NameRange;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.StateEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads a key's state with {@link PastValues} in place of the later ones. It records the reads that
 * those values cannot answer, whose run the caller must discard.
 */
final class PastOverlay extends EntryOverlay {
  private static final int MAX_WINDOW_SIZE = 4096;

  private final PastValues past;

  /** The ranges that were read, but not collected. */
  final List<NameRange> missingRanges = new ArrayList<>();

  /** The last name that was read while its past value is unknown. */
  @Nullable String unknownName;

  PastOverlay(KeyState state, PagePins pins, PastValues past) {
    super(state, pins);
    this.past = past;
  }

  @Override
  public @Nullable ByteString getPrevious(String name) {
    requireRange(name, name + '\0');
    return past.values.containsKey(name) ? readPastValue(name) : super.getPrevious(name);
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable ByteString readPastValue(String name) {
    if (past.unknownNames.contains(name)) {
      unknownName = name;
    }
    ByteString value = past.values.get(name);
    return value == PastValues.ABSENT ? null : value;
  }

  /** Returns every name that a later write has changed, which reads the range of all names. */
  List<String> listChangedNames() {
    requireRange("", null);
    return List.copyOf(past.values.keySet());
  }

  private void requireRange(String from, @Nullable String to) {
    if (!past.coversRange(from, to) && !PastValues.containsRange(missingRanges, from, to)) {
      missingRanges.add(new NameRange(from, to));
    }
  }

  @Override
  public List<StateEntry> scan(String from, @Nullable String to, Direction direction, int limit) {
    List<StateEntry> found = new ArrayList<>();
    if (limit == 0 || (to != null && EntryNames.compare(from, to) >= 0)) {
      return found;
    }
    requireRange(from, to);
    boolean ascending = direction == Direction.ASCENDING;
    NavigableSet<String> names = past.values.navigableKeySet();
    names = to == null ? names.tailSet(from, true) : names.subSet(from, true, to, false);
    Iterator<String> changedNames = ascending ? names.iterator() : names.descendingIterator();
    String changedName = changedNames.hasNext() ? changedNames.next() : null;
    var current = new CurrentEntries(new NameRange(from, to), direction, limit);
    Comparator<String> order = ascending ? EntryNames.ORDER : EntryNames.ORDER.reversed();
    while (found.size() < limit) {
      StateEntry entry = current.peekEntry();
      if (entry != null && (changedName == null || order.compare(entry.name(), changedName) < 0)) {
        found.add(current.window.remove());
      } else if (changedName != null) {
        ByteString value = readPastValue(changedName);
        if (value != null) {
          found.add(new StateEntry(changedName, value));
        }
        if (entry != null && entry.name().equals(changedName)) {
          current.window.remove();
        }
        changedName = changedNames.hasNext() ? changedNames.next() : null;
      } else {
        break;
      }
    }
    return found;
  }

  /** The current entries of a range, in windows that grow while later writes hide them. */
  private final class CurrentEntries {
    final Queue<StateEntry> window = new ArrayDeque<>();
    private final Direction direction;
    private @Nullable NameRange remainder;
    private int windowSize;

    CurrentEntries(NameRange range, Direction direction, int limit) {
      this.direction = direction;
      remainder = range;
      windowSize = limit;
    }

    @Nullable StateEntry peekEntry() {
      NameRange range = remainder;
      if (window.isEmpty() && range != null) {
        List<StateEntry> entries =
            PastOverlay.super.scan(range.from(), range.to(), direction, windowSize);
        window.addAll(entries);
        remainder = null;
        if (entries.size() == windowSize) {
          String lastName = entries.get(windowSize - 1).name();
          remainder =
              direction == Direction.ASCENDING ? range.after(lastName) : range.before(lastName);
          windowSize = windowSize < MAX_WINDOW_SIZE ? 2 * windowSize : windowSize;
        }
      }
      return window.peek();
    }
  }
}
