package io.orgledger.internal.tree;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.page.Item;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.Node;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.WriteSizeProbe;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Checks a write against the size limits. */
public final class SizeLimits {
  /** Covers the lengths that precede a small entry in a log record. */
  private static final int ENTRY_HEADER_BYTES = 6;

  private final EntryBuffer buffer;
  private final EntryReader reader;
  private final long maxStateBytes;

  public SizeLimits(EntryBuffer buffer, EntryReader reader, long maxStateBytes) {
    this.buffer = buffer;
    this.reader = reader;
    this.maxStateBytes = maxStateBytes;
  }

  /** Returns an upper bound, which also counts the entries that the buffer replaces. */
  public long estimateStateBytes(Node root) {
    return root.items().getStateBytes() + buffer.getStateBytes();
  }

  public @Nullable String findViolation(
      Node root,
      List<Mutation> mutations,
      ByteString result,
      PagePins pins,
      WriteSizeProbe sizeProbe,
      boolean mayExceedStateLimit) {
    if (result.size() > StateSettings.MAX_RESULT_BYTES) {
      return describe("the result", result.size(), StateSettings.MAX_RESULT_BYTES);
    }
    long addedBytes = 0;
    long writeBytes = result.size();
    for (Mutation mutation : mutations) {
      int nameBytes = Text.getUtf8Length(mutation.name());
      if (nameBytes < 0) {
        return "an entry name has an unpaired surrogate";
      }
      if (nameBytes > StateSettings.MAX_NAME_BYTES) {
        return describe("an entry name", nameBytes, StateSettings.MAX_NAME_BYTES);
      }
      ByteString value = mutation.value();
      writeBytes += ENTRY_HEADER_BYTES + nameBytes + (value == null ? 0L : value.size());
      if (value != null) {
        if (value.size() > StateSettings.MAX_VALUE_BYTES) {
          return describe(
              "the value of " + mutation.name(), value.size(), StateSettings.MAX_VALUE_BYTES);
        }
        addedBytes += nameBytes + value.size();
      }
    }
    checkStoreLimit(writeBytes, sizeProbe, pins);
    if (!mutations.isEmpty() && mutations.get(0) == Mutation.CLEAR) {
      return findTotalViolation(addedBytes);
    }
    if (mayExceedStateLimit
        || addedBytes == 0
        || estimateStateBytes(root) + addedBytes <= maxStateBytes) {
      return null;
    }
    return findStateViolation(root, mutations, pins);
  }

  private static void checkStoreLimit(long writeBytes, WriteSizeProbe sizeProbe, PagePins pins) {
    long maxWriteBytes = sizeProbe.getMaxWriteBytes();
    boolean isLarge = writeBytes > StateSettings.LARGE_WRITE_BYTES;
    if (writeBytes > maxWriteBytes) {
      // A final error would make callers drop small writes, which any working store accepts.
      throw new WriteTooLargeException(
          describe("the write", writeBytes, maxWriteBytes)
              + " that applies since the store has refused an object as too large",
          isLarge && writeBytes >= sizeProbe.getMinRefusedBytes());
    }
    pins.sizeProbe = isLarge ? sizeProbe.findProbe(writeBytes) : null;
  }

  /** Computes exact sizes, which reads the tree, so only a key near its limit pays for it. */
  private @Nullable String findStateViolation(Node root, List<Mutation> mutations, PagePins pins) {
    Map<String, Item> written = new LinkedHashMap<>();
    for (Mutation mutation : mutations) {
      written.put(mutation.name(), Item.ofValue(mutation.name(), mutation.value()));
    }
    long growthBytes = sumGrowth(written.values(), name -> reader.readStateBytes(root, name, pins));
    if (growthBytes <= 0) {
      return null;
    }
    long upperBytes = estimateStateBytes(root) + growthBytes;
    ReplacedBytes replaced = buffer.getReplacedBytes();
    replaced.measureUpTo(
        upperBytes - maxStateBytes, name -> reader.findInTree(root, name, pins), pins);
    return findTotalViolation(upperBytes - replaced.getByteCount());
  }

  private @Nullable String findTotalViolation(long stateBytes) {
    return stateBytes <= maxStateBytes
        ? null
        : describe("the key's state after this write", stateBytes, maxStateBytes);
  }

  private static long sumGrowth(Iterable<Item> items, ToLongFunction<String> readReplacedBytes) {
    long sum = 0;
    boolean missed = false;
    for (Item item : items) {
      try {
        sum += item.getStateBytes() - readReplacedBytes.applyAsLong(item.name());
      } catch (PageMissException e) {
        // The remaining lookups record their misses too, so that all pages load in parallel.
        missed = true;
      }
    }
    if (missed) {
      throw new PageMissException();
    }
    return sum;
  }

  private static String describe(String subject, long actualBytes, long limitBytes) {
    return subject + " has " + actualBytes + " bytes, above the limit of " + limitBytes;
  }
}
