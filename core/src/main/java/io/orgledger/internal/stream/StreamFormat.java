package io.orgledger.internal.stream;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.proto.RunReference;
import io.orgledger.internal.proto.Slot;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The stored form of a stream, and the way in which its batches continue a root. */
public final class StreamFormat {
  /**
   * A writer starts slot {@code n} only when all slots up to {@code n - WINDOW} hold its segments.
   * Readers and sealers depend on the value, so it is part of the storage format.
   */
  public static final int WINDOW = 16;

  private StreamFormat() {}

  static ByteString encodeTombstone(String name) {
    return ObjectFormat.SLOT.encode(Slot.newBuilder().setName(name).setTombstone(true).build());
  }

  /** Verifies and parses the object {@code name}. */
  public static Slot decodeSlot(String name, ByteString frame) throws CorruptObjectException {
    Slot slot = ObjectFormat.SLOT.decode(name, frame, Slot.parser());
    if (!slot.getName().equals(name)) {
      throw new CorruptObjectException(name, "has the contents of another slot");
    }
    return slot;
  }

  /**
   * Returns {@code root} with those of the ascending {@code batches} that follow it without a gap
   * (rule 13).
   */
  public static Root appendBatches(Root root, List<StreamBatch> batches) {
    Root.Builder extended = root.toBuilder();
    // By id, since the first hashCode of a message loads protobuf's descriptors, for about 0.2 s.
    Map<Long, RunReference> runs = new LinkedHashMap<>();
    root.getRunsList().forEach(run -> runs.put(run.getRunId(), run));
    for (StreamBatch batch : batches) {
      if (batch.getNumber() == extended.getLastBatch() + 1) {
        extended.setLastBatch(batch.getNumber()).addBatches(batch.getRecords());
        batch.getRunsList().forEach(run -> runs.putIfAbsent(run.getRunId(), run));
      }
    }
    return extended.clearRuns().addAllRuns(runs.values()).build();
  }

  /** Returns the later marker of each bucket. An empty list has none. */
  static List<Long> mergeMarkers(List<Long> known, List<Long> reported) {
    if (known.size() != reported.size() || known.equals(reported)) {
      return known.isEmpty() ? reported : known;
    }
    return IntStream.range(0, known.size())
        .mapToObj(index -> Math.max(known.get(index), reported.get(index)))
        .toList();
  }

  /**
   * Reads the root of {@code logId}. An absent one is open and empty, and a damaged one is null.
   */
  static void readRoot(StoreClient store, long logId, Consumer<@Nullable Root> callback) {
    store.get(
        GetRequest.of(ObjectNames.getRootName(logId)),
        result -> {
          Root root;
          try {
            root =
                result instanceof Found found
                    ? ObjectFormat.decodeRoot(logId, found.body())
                    : Root.getDefaultInstance();
          } catch (CorruptObjectException e) {
            root = null;
          }
          callback.accept(root);
        });
  }
}
