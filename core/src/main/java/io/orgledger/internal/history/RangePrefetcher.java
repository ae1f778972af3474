package io.orgledger.internal.history;

import io.orgledger.internal.store.ObjectStore.GetRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads ranges of blocks for a consumer that takes them in order. Its window doubles with each
 * range, so that a short page wastes little, and a long scan does not wait for the store.
 */
final class RangePrefetcher {
  private static final int MIN_WINDOW_BYTES = 256 << 10;
  private static final int MAX_WINDOW_BYTES = 4 << 20;
  private static final int MAX_WINDOW_COUNT = 32;

  private final ArchiveTask task;
  private final Queue<GetRequest> unrequestedRanges = new ArrayDeque<>();
  private final Queue<Load> loads = new ArrayDeque<>();
  private long windowBytes = MIN_WINDOW_BYTES;
  private long loadBytes;

  private static final class Load {
    @Nullable StoredBlocks blocks;
    @Nullable Consumer<StoredBlocks> waiter;
  }

  RangePrefetcher(ArchiveTask task) {
    this.task = task;
  }

  void addRanges(List<GetRequest> ranges) {
    unrequestedRanges.addAll(ranges);
  }

  /** Returns the most that the unrequested ranges take at a time. */
  long estimateHeapBytes() {
    var lengths = unrequestedRanges.stream().mapToLong(GetRequest::length).summaryStatistics();
    return Math.min(lengths.getSum(), MAX_WINDOW_BYTES + 2 * lengths.getMax());
  }

  boolean hasRanges() {
    return !loads.isEmpty() || !unrequestedRanges.isEmpty();
  }

  /** Passes on the next range, which must exist. */
  void takeRange(Consumer<StoredBlocks> callback) {
    while (!unrequestedRanges.isEmpty()
        && loadBytes < windowBytes
        && loads.size() < MAX_WINDOW_COUNT) {
      startLoad(unrequestedRanges.remove());
    }
    Consumer<StoredBlocks> onLoaded =
        blocks -> {
          loadBytes -= blocks.blocks().size();
          windowBytes = Math.min(MAX_WINDOW_BYTES, 2 * windowBytes);
          callback.accept(blocks);
        };
    Load load = loads.remove();
    if (load.blocks == null) {
      load.waiter = onLoaded;
    } else {
      onLoaded.accept(load.blocks);
    }
  }

  private void startLoad(GetRequest range) {
    var load = new Load();
    loads.add(load);
    loadBytes += range.length();
    task.readContent(
        range,
        body -> {
          load.blocks = new StoredBlocks(range.name(), body);
          if (load.waiter != null) {
            load.waiter.accept(load.blocks);
          }
        });
  }
}
