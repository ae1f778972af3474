package io.orgledger.internal.page;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.orgledger.internal.proto.PageReference;
import io.orgledger.internal.store.CorruptObjectException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable list of packed items in name order, which takes little more heap than its bytes. */
public final class SortedItems {
  public static final SortedItems EMPTY = new SortedItems(new byte[0], new int[0], 0);

  private final byte[] bytes;
  private final int[] offsets;
  private final long stateBytes;

  private SortedItems(byte[] bytes, int[] offsets, long stateBytes) {
    this.bytes = bytes;
    this.offsets = offsets;
    this.stateBytes = stateBytes;
  }

  public static SortedItems of(List<Item> items) {
    int[] offsets = new int[items.size()];
    int offset = 0;
    long stateBytes = 0;
    for (int index = 0; index < offsets.length; index++) {
      Item item = items.get(index);
      checkInvariant(
          index == 0 || EntryNames.compare(items.get(index - 1).name(), item.name()) < 0,
          "item %s is out of order",
          item.name());
      offsets[index] = offset;
      offset += item.getPackedBytes();
      stateBytes += item.getStateBytes();
    }
    return new SortedItems(Item.pack(items), offsets, stateBytes);
  }

  /** Validates {@code packed}, whose items must all have a kind that {@code isAllowed} accepts. */
  static SortedItems decode(String objectName, ByteString packed, Predicate<Item.Kind> isAllowed)
      throws CorruptObjectException {
    byte[] bytes = packed.toByteArray();
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    IntStream.Builder offsets = IntStream.builder();
    long stateBytes = 0;
    String previousName = null;
    try {
      while (!input.isAtEnd()) {
        offsets.add(input.getTotalBytesRead());
        Item item = Item.read(input);
        if (!isAllowed.test(item.kind())) {
          throw new CorruptObjectException(
              objectName, "item " + item.name() + " has unexpected kind " + item.kind());
        }
        if (previousName != null && EntryNames.compare(previousName, item.name()) >= 0) {
          throw new CorruptObjectException(objectName, "item " + item.name() + " is out of order");
        }
        stateBytes +=
            item.kind() == Item.Kind.REFERENCE
                ? PageReference.parseFrom(item.payload()).getStateBytes()
                : item.getStateBytes();
        previousName = item.name();
      }
    } catch (IOException e) {
      throw new CorruptObjectException(objectName, "malformed item: " + e.getMessage());
    }
    return new SortedItems(bytes, offsets.build().toArray(), stateBytes);
  }

  public ByteString encode() {
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  public int getCount() {
    return offsets.length;
  }

  public long getStateBytes() {
    return stateBytes;
  }

  public long getHeapBytes() {
    return bytes.length + (long) Integer.BYTES * offsets.length;
  }

  public Item get(int index) {
    try {
      return Item.read(openItem(index));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String getName(int index) {
    try {
      return openItem(index).readString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CodedInputStream openItem(int index) {
    return CodedInputStream.newInstance(bytes, offsets[index], bytes.length - offsets[index]);
  }

  public List<Item> toList() {
    List<Item> items = new ArrayList<>(offsets.length);
    for (int index = 0; index < offsets.length; index++) {
      items.add(get(index));
    }
    return items;
  }

  public @Nullable Item find(String name) {
    int index = countBefore(name);
    return hasNameAt(index, name) ? get(index) : null;
  }

  /** Returns the index of the last item whose name is at most {@code name}, or -1. */
  int findFloorIndex(String name) {
    int index = countBefore(name);
    return hasNameAt(index, name) ? index : index - 1;
  }

  private boolean hasNameAt(int index, String name) {
    return index < offsets.length && getName(index).equals(name);
  }

  /** Counts the items whose name is less than {@code name}, where null exceeds every name. */
  public int countBefore(@Nullable String name) {
    if (name == null) {
      return offsets.length;
    }
    int low = 0;
    int high = offsets.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (EntryNames.compare(getName(middle), name) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public ItemCursor openCursor(ScanRange range) {
    return openCursor(countBefore(range.from()), countBefore(range.to()), range.direction());
  }

  /** Iterates the items from index {@code start} (inclusive) to {@code end} (exclusive). */
  public ItemCursor openCursor(int start, int end, Direction direction) {
    return new ItemCursor() {
      private int readCount;

      @Override
      public @Nullable Item readNext() {
        if (readCount >= end - start) {
          return null;
        }
        int step = readCount++;
        return get(direction == Direction.ASCENDING ? start + step : end - 1 - step);
      }
    };
  }
}
