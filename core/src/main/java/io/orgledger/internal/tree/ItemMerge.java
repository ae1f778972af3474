package io.orgledger.internal.tree;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Merges the packed items of a snapshot and of its deltas, in steps of bounded work. Each step
 * sorts one slice of a delta, or merges one slice of the output. It keeps 4 bytes and no object for
 * an item.
 */
public final class ItemMerge {
  private static final int STEP_ITEM_COUNT = 16 << 10;
  private static final int STEP_BYTES = 4 << 20;

  private final Queue<Input> unsortedInputs = new ArrayDeque<>();

  /** Of the sources with the same current name, the one with the newest item comes first. */
  private final Queue<Source> sources =
      new PriorityQueue<>(
          (left, right) -> {
            int order = EntryNames.compare(left.item.name(), right.item.name());
            return order != 0 ? order : Integer.compare(left.age, right.age);
          });

  private final ChunkedItems.Builder output = new ChunkedItems.Builder();
  private int unsortedOffset;
  private @Nullable String lastName;

  private record Input(String objectName, ByteString packed) {
    Item readItem(int offset) throws CorruptObjectException {
      return Item.readChange(objectName, packed, offset);
    }
  }

  private record Position(String name, int offset) {}

  /** Reads at least one item of an input, in name order. */
  private static final class Source {
    final Input input;
    final int age;
    Item item;

    /** Null if the whole input is in name order. */
    private final int @Nullable [] offsets;

    private int index;
    private int offset;

    Source(Input input, int age, int @Nullable [] offsets) throws CorruptObjectException {
      this.input = input;
      this.age = age;
      this.offsets = offsets;
      item = input.readItem(offsets == null ? 0 : offsets[0]);
    }

    boolean tryAdvance() throws CorruptObjectException {
      if (offsets == null) {
        offset += item.getPackedBytes();
      } else {
        offset = ++index < offsets.length ? offsets[index] : input.packed().size();
      }
      if (offset == input.packed().size()) {
        return false;
      }
      String previousName = item.name();
      item = input.readItem(offset);
      if (offsets == null && EntryNames.compare(previousName, item.name()) >= 0) {
        throw new CorruptObjectException(
            input.objectName(), "item " + item.name() + " is out of order");
      }
      return true;
    }
  }

  /** Starts with the items of a snapshot, which must be in name order. */
  public ItemMerge(String headName, ByteString snapshotItems) throws CorruptObjectException {
    if (!snapshotItems.isEmpty()) {
      sources.add(new Source(new Input(headName, snapshotItems), Integer.MAX_VALUE, null));
    }
  }

  /** Adds the items of a delta. Deltas are added newest first, and before the first step. */
  public void addDelta(String objectName, ByteString items) {
    if (!items.isEmpty()) {
      unsortedInputs.add(new Input(objectName, items));
    }
  }

  /** Returns the merged items, or null if that needs a further step. */
  public @Nullable ChunkedItems runStep() throws CorruptObjectException {
    int itemCount = 0;
    while (itemCount < STEP_ITEM_COUNT && !unsortedInputs.isEmpty()) {
      itemCount += sortSlice();
    }
    long copiedBytes = 0;
    while (itemCount++ < STEP_ITEM_COUNT && copiedBytes < STEP_BYTES && !sources.isEmpty()) {
      Source source = sources.remove();
      if (!source.item.name().equals(lastName)) {
        lastName = source.item.name();
        copiedBytes += source.item.getPackedBytes();
        output.addItem(source.item);
      }
      if (source.tryAdvance()) {
        sources.add(source);
      }
    }
    return sources.isEmpty() ? output.build() : null;
  }

  /** Returns the number of items in the slice. */
  private int sortSlice() throws CorruptObjectException {
    Input input = unsortedInputs.element();
    List<Position> positions = new ArrayList<>();
    int startOffset = unsortedOffset;
    while (positions.size() < STEP_ITEM_COUNT
        && unsortedOffset - startOffset < STEP_BYTES
        && unsortedOffset < input.packed().size()) {
      Item item = input.readItem(unsortedOffset);
      positions.add(new Position(item.name(), unsortedOffset));
      unsortedOffset += item.getPackedBytes();
    }
    if (unsortedOffset == input.packed().size()) {
      unsortedInputs.remove();
      unsortedOffset = 0;
    }
    positions.sort((left, right) -> EntryNames.compare(left.name(), right.name()));
    sources.add(
        new Source(input, sources.size(), positions.stream().mapToInt(Position::offset).toArray()));
    return positions.size();
  }
}
