package io.orgledger.internal.standby;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Reads the sections of some consecutive partitions of an interval object with one request, and
 * keeps them for a few windows. Otherwise each partition would read its section once for each
 * window that the object overlaps, which is 50 times as many requests between the regions.
 */
final class SectionCache extends ForwardingObjectStore {
  /** The running requests may have this part of the cache's size. Further ones bypass it. */
  private static final int LOADING_DIVISOR = 4;

  private final Scheduler scheduler;
  private final List<Integer> partitions;
  private final long maxBytes;

  /** Oldest first. */
  private final Map<String, Found> sectionsByName = new LinkedHashMap<>();

  private final Map<String, List<Consumer<GetResult>>> callbacksByName = new HashMap<>();
  private long cachedBytes;
  private long loadingBytes;

  SectionCache(ObjectStore primary, Scheduler scheduler, List<Integer> partitions, long maxBytes) {
    super(primary);
    this.scheduler = scheduler;
    this.partitions = partitions;
    this.maxBytes = maxBytes;
  }

  @Override
  public void get(GetRequest request, Consumer<GetResult> callback) {
    String name = request.name();
    Interval interval =
        name.startsWith(ObjectNames.INTERVAL_PREFIX) ? HistoryNames.parseIntervalName(name) : null;
    if (interval == null || request.length() == 0) {
      delegate.get(request, callback);
      return;
    }
    int offset = sumLengths(interval, partitions.get(0));
    int length = sumLengths(interval, partitions.get(partitions.size() - 1) + 1) - offset;
    int start = (int) request.offset() - offset;
    if (start < 0 || start + request.length() > length) {
      delegate.get(request, callback);
      return;
    }
    Consumer<GetResult> onRead =
        result -> {
          if (!(result instanceof Found found)) {
            callback.accept(result);
          } else if (found.body().size() == length) {
            callback.accept(
                new Found(copyRange(found.body(), start, request.length()), found.etag()));
          } else {
            // Only the exact response tells a placeholder from a truncated object.
            delegate.get(request, callback);
          }
        };
    Found cached = sectionsByName.get(name);
    if (cached != null) {
      scheduler.execute(() -> onRead.accept(cached));
      return;
    }
    if (!callbacksByName.containsKey(name) && loadingBytes + length > maxBytes / LOADING_DIVISOR) {
      delegate.get(request, callback);
      return;
    }
    List<Consumer<GetResult>> callbacks =
        callbacksByName.computeIfAbsent(name, unused -> new ArrayList<>());
    callbacks.add(onRead);
    if (callbacks.size() == 1) {
      loadingBytes += length;
      delegate.get(
          GetRequest.ofRange(name, offset, length), result -> finishRead(name, length, result));
    }
  }

  /** A substring would keep all of {@code sections} in memory after their eviction. */
  private static ByteString copyRange(ByteString sections, int start, int length) {
    return UnsafeByteOperations.unsafeWrap(sections.substring(start, start + length).toByteArray());
  }

  private void finishRead(String name, int length, GetResult result) {
    loadingBytes -= length;
    if (result instanceof Found found && found.body().size() == length) {
      sectionsByName.put(name, found);
      cachedBytes += length;
      for (Iterator<Found> oldest = sectionsByName.values().iterator();
          cachedBytes > maxBytes;
          oldest.remove()) {
        cachedBytes -= oldest.next().body().size();
      }
    }
    requireNonNull(callbacksByName.remove(name)).forEach(callback -> callback.accept(result));
  }

  private static int sumLengths(Interval interval, int endPartition) {
    return IntStream.range(0, endPartition).map(interval::getSectionLengths).sum();
  }
}
