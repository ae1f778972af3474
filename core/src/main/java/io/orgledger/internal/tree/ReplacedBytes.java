package io.orgledger.internal.tree;

import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.ScanRange;
import io.orgledger.internal.page.WriteRefusedException;
import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The size of the entries that a buffer's items replace or delete, as far as it has been measured.
 * Each name is looked up in the tree once, so a run continues where the previous one missed a page.
 * It is valid until the tree or the buffer's base changes.
 */
final class ReplacedBytes {
  /** Bounds the time of one run. */
  private static final int MAX_LOOKUP_COUNT = 64 << 10;

  private static final int READAHEAD_NAME_COUNT = 1024;

  private final ChunkedItems base;
  private final NavigableSet<String> changedNames;

  /** The names before {@link #nextName} that were added to the buffer after it had passed them. */
  private final Queue<String> addedNames = new ArrayDeque<>();

  private String nextName = "";
  private long byteCount;

  /** {@code changedNames} is a live view of the names that were written after {@code base}. */
  ReplacedBytes(ChunkedItems base, NavigableSet<String> changedNames) {
    this.base = base;
    this.changedNames = changedNames;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Notes that {@code name} has been added to the changed names. */
  void onNameChanged(String name) {
    if (EntryNames.compare(name, nextName) >= 0) {
      return;
    }
    Item baseItem = base.find(name);
    if (baseItem == null) {
      addedNames.add(name);
    } else {
      byteCount += baseItem.getStateBytes();
    }
  }

  /**
   * Measures until the count reaches {@code targetBytes}, or is exact.
   *
   * @throws PageMissException after unpinning the leaves that it has passed
   * @throws WriteRefusedException if a later run must continue
   */
  void measureUpTo(long targetBytes, Function<String, @Nullable Item> findInTree, PagePins pins) {
    for (int lookupCount = 0; byteCount < targetBytes; lookupCount++) {
      String name = addedNames.isEmpty() ? findNameFrom(nextName) : addedNames.element();
      if (name == null) {
        return;
      }
      if (lookupCount == MAX_LOOKUP_COUNT) {
        throw new WriteRefusedException();
      }
      try {
        byteCount += getStateBytes(findInTree.apply(name));
      } catch (PageMissException e) {
        if (lookupCount > 0) {
          pins.unpinMeasuredLeaves();
        }
        recordMisses(findInTree);
        pins.markMissedLeavesAsMeasured();
        throw e;
      }
      if (addedNames.poll() == null) {
        byteCount += changedNames.contains(name) ? getStateBytes(base.find(name)) : 0;
        nextName = name + '\0';
      }
    }
  }

  /** Records the misses of the next names, so that their pages load in parallel. */
  private void recordMisses(Function<String, @Nullable Item> findInTree) {
    Stream<String> laterNames =
        Stream.iterate(findNameFrom(nextName), Objects::nonNull, name -> findNameFrom(name + '\0'));
    for (String name :
        Stream.concat(addedNames.stream(), laterNames).limit(READAHEAD_NAME_COUNT).toList()) {
      try {
        var unused = findInTree.apply(name);
      } catch (PageMissException recordedInPins) {
        // The caller throws.
      }
    }
  }

  /** Returns the buffer's first name that is at least {@code from}. */
  private @Nullable String findNameFrom(String from) {
    String changedName = changedNames.ceiling(from);
    Item baseItem = base.openCursor(new ScanRange(from, null, Direction.ASCENDING)).readNext();
    return baseItem == null
            || (changedName != null && EntryNames.compare(changedName, baseItem.name()) < 0)
        ? changedName
        : baseItem.name();
  }

  private static long getStateBytes(@Nullable Item item) {
    return item == null ? 0 : item.getStateBytes();
  }
}
