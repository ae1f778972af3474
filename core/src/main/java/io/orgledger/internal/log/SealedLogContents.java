package io.orgledger.internal.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.history.ChangeBlocks;
import io.orgledger.internal.history.PackedChanges;
import io.orgledger.internal.proto.ChangeBlock;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.LogState;
import io.orgledger.internal.proto.RecordBatch;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.BatchCompression;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.NotModified;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a sealed log is known to contain, even if the indexes of some runs are damaged or missing.
 * Such a log cannot be recovered, but must not stop the history or the erasures of other keys.
 */
public final class SealedLogContents {
  private static final int SEARCH_BYTES = 4 << 20;

  /** Above the length of a key. */
  private static final int SEARCH_OVERLAP_BYTES = 4 << 10;

  private final StoreClient store;

  /** Lacks the damaged runs. */
  private final LogImage image;

  private final List<String> damagedRunNames;
  private final List<ChangeRecord> changes = new ArrayList<>();

  private SealedLogContents(StoreClient store, LogImage image, List<String> damagedRunNames)
      throws CorruptObjectException, InvalidProtocolBufferException {
    this.store = store;
    this.image = image;
    this.damagedRunNames = damagedRunNames;
    String name = ObjectNames.getRootName(image.getRoot().getLogId());
    for (ByteString batch : image.getRoot().getBatchesList()) {
      for (ChangeBlock block :
          RecordBatch.parseFrom(BatchCompression.decompressBatch(name, batch)).getChangesList()) {
        changes.addAll(
            PackedChanges.decodeRecords(name, ChangeBlocks.decompressBlock(name, block)));
      }
    }
  }

  /** Passes on null unless the root of {@code logId} is intact, sealed and unchanged meanwhile. */
  public static void readLog(
      StoreClient store, long logId, Consumer<@Nullable SealedLogContents> callback) {
    String name = ObjectNames.getRootName(logId);
    store.getWhile(
        () -> false,
        GetRequest.of(name),
        result -> {
          try {
            if (result instanceof Found found) {
              Root root = ObjectFormat.decodeRoot(logId, found.body());
              if (root.getState() == LogState.LOG_STATE_SEALED) {
                new IndexReads(store, root, found.etag(), callback).readIndex(0);
                return;
              }
            }
          } catch (CorruptObjectException reportedByTheRecoverer) {
            // Nothing is known of such a log.
          }
          callback.accept(null);
        });
  }

  public Root getRoot() {
    return image.getRoot();
  }

  public String getEtag() {
    return image.getEtag();
  }

  public boolean isDamaged() {
    return !damagedRunNames.isEmpty();
  }

  /**
   * Returns whether the intact parts show that the write of each of the root's change records is
   * saved.
   */
  public boolean areAllChangesSaved() {
    return changes.stream()
        .allMatch(
            change -> image.findListing(change.getKey()) != null && image.hasSavedWrite(change));
  }

  /** Passes on those {@code keys} of which the root or a run may have a record. */
  public void findKeys(Scheduler scheduler, List<String> keys, Consumer<Set<String>> callback) {
    Set<String> found = new HashSet<>();
    changes.forEach(change -> found.add(change.getKey()));
    found.retainAll(Set.copyOf(keys));
    keys.stream().filter(key -> image.findListing(key) != null).forEach(found::add);
    searchRuns(scheduler, damagedRunNames, 0, keys, found, callback);
  }

  /** A run has the key of each record twice, uncompressed: in its index, and in the record. */
  private void searchRuns(
      Scheduler scheduler,
      List<String> runNames,
      long offset,
      List<String> keys,
      Set<String> found,
      Consumer<Set<String>> callback) {
    List<String> remainingKeys = keys.stream().filter(key -> !found.contains(key)).toList();
    if (runNames.isEmpty() || remainingKeys.isEmpty()) {
      callback.accept(found);
      return;
    }
    store.get(
        GetRequest.ofRange(runNames.get(0), offset, SEARCH_BYTES + SEARCH_OVERLAP_BYTES),
        result -> {
          ByteString bytes = result instanceof Found range ? range.body() : ByteString.EMPTY;
          scheduler.computeAsync(
              () -> selectOccurring(remainingKeys, bytes),
              occurring -> {
                found.addAll(occurring);
                if (bytes.size() > SEARCH_BYTES) {
                  searchRuns(scheduler, runNames, offset + SEARCH_BYTES, keys, found, callback);
                } else {
                  searchRuns(
                      scheduler, runNames.subList(1, runNames.size()), 0, keys, found, callback);
                }
              });
        });
  }

  private static List<String> selectOccurring(List<String> keys, ByteString bytes) {
    String text = bytes.toString(ISO_8859_1);
    return keys.stream()
        .filter(key -> text.contains(ByteString.copyFromUtf8(key).toString(ISO_8859_1)))
        .toList();
  }

  private static final class IndexReads {
    private final StoreClient store;
    private final Root root;
    private final String etag;
    private final Consumer<@Nullable SealedLogContents> callback;
    private final List<RunDirectory> indexes = new ArrayList<>();
    private final List<String> damagedRunNames = new ArrayList<>();

    IndexReads(
        StoreClient store, Root root, String etag, Consumer<@Nullable SealedLogContents> callback) {
      this.store = store;
      this.root = root;
      this.etag = etag;
      this.callback = callback;
    }

    void readIndex(int runIndex) {
      if (runIndex == root.getRunsCount()) {
        // A trim or a retirement also deletes runs.
        store.get(
            GetRequest.ifChanged(ObjectNames.getRootName(root.getLogId()), etag),
            result -> callback.accept(result instanceof NotModified ? createContents() : null));
        return;
      }
      long runId = root.getRuns(runIndex).getRunId();
      Consumer<String> skipRun =
          unused -> {
            damagedRunNames.add(ObjectNames.getRunName(root.getLogId(), runId));
            readIndex(runIndex + 1);
          };
      var reads = new RangeReads(root.getLogId(), store);
      reads.addRange(
          runId,
          0,
          root.getRuns(runIndex).getIndexLength(),
          /* gapBytes= */ 0,
          (name, bytes) -> indexes.add(new RunDirectory(name, runId, bytes)));
      reads.start(() -> readIndex(runIndex + 1), skipRun, skipRun);
    }

    private @Nullable SealedLogContents createContents() {
      try {
        return new SealedLogContents(store, new LogImage(root, etag, indexes), damagedRunNames);
      } catch (CorruptObjectException | InvalidProtocolBufferException reportedByTheRecoverer) {
        return null;
      }
    }
  }
}
