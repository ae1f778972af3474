package io.orgledger.internal.page;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The results of one request's point reads, which let it unpin their leaves. Leaves are immutable,
 * so a result is never stale.
 */
public final class LeafLookups {
  /** Fits the lookups of the largest ledger transaction. Further leaves stay pinned. */
  private static final int MAX_HEAP_BYTES = 4 << 20;

  /** {@link LeafProjections} has the larger values. */
  static final int MAX_PAYLOAD_BYTES = 2 << 10;

  private static final int RESULT_OVERHEAD_BYTES = 200;

  private final Map<Lookup, Result> results = new HashMap<>();
  private List<PageAddress> readLeaves = new ArrayList<>();
  private long heapBytes;

  private record Lookup(PageAddress leaf, String name) {}

  /** The {@code item} is null if the entry is absent, or if {@code omittedBytes} has its size. */
  public record Result(@Nullable Item item, long omittedBytes) {
    public static Result of(@Nullable Item item) {
      return new Result(item, 0);
    }

    public long getStateBytes() {
      return item == null ? omittedBytes : item.getStateBytes();
    }
  }

  @Nullable Result findResult(PageAddress leaf, String name, boolean needsItem) {
    Result result = results.get(new Lookup(leaf, name));
    return result == null || (needsItem && result.omittedBytes() > 0) ? null : result;
  }

  /** Retains what the caller needs of {@code item}, unless that exceeds a limit. */
  void addResult(PageAddress leaf, String name, @Nullable Item item, boolean needsItem) {
    int payloadBytes = item == null ? 0 : item.payload().size();
    long resultBytes =
        RESULT_OVERHEAD_BYTES
            + (long) Character.BYTES * name.length()
            + (needsItem ? payloadBytes : 0);
    if (heapBytes + resultBytes > MAX_HEAP_BYTES) {
      return;
    }
    heapBytes += resultBytes;
    results.put(
        new Lookup(leaf, name),
        item == null || needsItem ? Result.of(item) : new Result(null, item.getStateBytes()));
    readLeaves.add(leaf);
  }

  /**
   * Returns the leaves of the results that were added since the last call. Each unpin thus follows
   * a new result, so a request that still needs such a leaf reloads it a finite number of times.
   */
  List<PageAddress> takeReadLeaves() {
    List<PageAddress> taken = readLeaves;
    readLeaves = new ArrayList<>();
    return taken;
  }
}
