package io.orgledger.internal.state;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.IdBlockCodec;
import io.orgledger.internal.page.IdRecords;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.IdBlock;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.tree.ChunkedItems;
import io.orgledger.internal.tree.ItemMerge;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Folds log records into the buffer of a snapshot, in steps of bounded work. The result stays
 * packed, so it takes about as much heap as its encoding.
 */
final class SnapshotReplay {
  private static final int STEP_ID_COUNT = 128 << 10;

  private final String key;
  private final Snapshot snapshot;
  private final Iterator<Delta> remainingDeltas;
  private final Delta.Builder header;
  private final ItemMerge items;
  private final IdRecords ids;

  /** The state after the last delta. The buffer of {@code snapshot} omits its items and ids. */
  record Result(Snapshot snapshot, ChunkedItems items, IdRecords ids) {}

  /**
   * Each of {@code deltas} must be valid for {@link KeyState#applyDelta} after the previous one.
   */
  SnapshotReplay(String key, Snapshot snapshot, List<Delta> deltas) throws CorruptObjectException {
    this.key = key;
    this.snapshot = snapshot;
    remainingDeltas = deltas.iterator();
    String headName = ObjectNames.getHeadName(key);
    Delta buffer = snapshot.getBuffer();
    header = buffer.toBuilder().clearItems().clearIds();
    long version = buffer.getLastVersion();
    DeltaReplay.checkVersion(headName, version);

    int idCount = IdBlockCodec.countRecords(headName, buffer.getIds());
    int clearIndex = -1;
    for (int index = 0; index < deltas.size(); index++) {
      idCount +=
          IdBlockCodec.countRecords(DeltaReplay.describeSource(key), deltas.get(index).getIds());
      clearIndex = deltas.get(index).getCleared() ? index : clearIndex;
    }
    ids = new IdRecords(idCount);
    IdBlockCodec.appendBlock(headName, buffer.getIds(), ids);
    if (ids.getCount() > 0 && ids.getVersion(ids.getCount() - 1) > version) {
      throw new CorruptObjectException(headName, "an id is newer than version " + version);
    }
    ids.copyResults();

    items = new ItemMerge(headName, clearIndex < 0 ? buffer.getItems() : ByteString.EMPTY);
    for (int index = deltas.size() - 1; index >= Math.max(0, clearIndex); index--) {
      items.addDelta(DeltaReplay.describeSource(key), deltas.get(index).getItems());
    }
  }

  /** Decodes {@code snapshot} in one call. */
  static Result decodeSnapshot(String key, Snapshot snapshot) throws CorruptObjectException {
    SnapshotReplay replay = new SnapshotReplay(key, snapshot, List.of());
    Result result;
    do {
      result = replay.runStep();
    } while (result == null);
    return result;
  }

  /** Returns the result, or null if that needs a further step. */
  @Nullable Result runStep() throws CorruptObjectException {
    for (int idCount = 0; remainingDeltas.hasNext(); ) {
      idCount += applyIdsAndHeader(remainingDeltas.next());
      if (idCount >= STEP_ID_COUNT) {
        return null;
      }
    }
    ChunkedItems merged = items.runStep();
    if (merged == null) {
      return null;
    }
    if (ids.getCount() > 0) {
      header.setIds(IdBlock.getDefaultInstance());
    }
    return new Result(snapshot.toBuilder().setBuffer(header).build(), merged, ids);
  }

  /** Returns the number of ids in {@code delta}. */
  private int applyIdsAndHeader(Delta delta) throws CorruptObjectException {
    long version = header.getLastVersion();
    IdRecords records = DeltaReplay.decodeIds(key, delta, version);
    for (int index = 0; index < records.getCount(); index++) {
      if (records.getVersion(index) > version) {
        ids.append(records, index);
      }
    }
    header
        .setLastVersion(delta.getLastVersion())
        .setNextDueMillis(delta.getNextDueMillis())
        .setDelayStartMillis(delta.getDelayStartMillis())
        .setChangeTime(delta.getChangeTime())
        .setCleared(header.getCleared() || delta.getCleared());
    if (delta.hasErasure()) {
      header.setErasure(delta.getErasure());
    }
    return records.getCount();
  }
}
