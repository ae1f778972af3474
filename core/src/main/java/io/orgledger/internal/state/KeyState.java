package io.orgledger.internal.state;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.CpuCache;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.page.Checkpoint;
import io.orgledger.internal.page.CheckpointResult;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.page.LoadResult;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.CollisionSearch;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.ErasureMark;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.proto.WarmHint;
import io.orgledger.internal.requestid.RequestBatch;
import io.orgledger.internal.requestid.RequestLookup;
import io.orgledger.internal.requestid.RewriteStatus;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One key's state in memory, including writes that are not saved yet. Confined to the protocol
 * thread. The base version is that of the snapshot it was opened from, or of its last completed
 * checkpoint.
 */
public interface KeyState {
  /** The last {@code depth} of the touch methods. */
  int MAX_TOUCH_DEPTH = 3;

  long getVersion();

  /** Returns the time of the earliest timer in epoch milliseconds, or 0 if there is none. */
  long getNextDueMillis();

  /**
   * Returns the latest start of a pending delay in epoch milliseconds, or 0 if there is none. It
   * tells the holder, without a page load, whether a step of the clock has prolonged a delay.
   */
  long getDelayStartMillis();

  /** Sets {@link #getDelayStartMillis}, as part of the latest {@link #applyWrite}. */
  void setDelayStartMillis(long delayStartMillis);

  /**
   * Returns the merged writes after {@code afterVersion}, which is at least the base version, in
   * time proportional to the size of the result.
   */
  Delta encodeDelta(long afterVersion);

  /** Appends the encoding of {@link #encodeDelta} to {@code output}, without allocating. */
  void writeDelta(long afterVersion, WireBuffer output);

  /**
   * Advances to {@code delta.lastVersion}. The delta may overlap what is applied: {@code
   * delta.afterVersion <= getVersion() < delta.lastVersion}. Reads no page. Indexes every item at
   * once, so a delta of unbounded size needs {@link StateStore#replayState}.
   */
  void applyDelta(Delta delta) throws CorruptObjectException;

  /** Returns the whole state at the current version, however large its buffer. Writes no page. */
  Snapshot encodeSnapshot();

  /**
   * Reads the objects that {@link #writeDelta} needs for the latest write and that are {@code
   * depth} references from this one. Returns an arbitrary value that depends on them. See {@link
   * CpuCache}.
   */
  int touchDelta(int depth);

  /** Like {@link #touchDelta}, for the objects that running {@code request} is likely to need. */
  int touchRequest(Request request, int depth);

  /** Estimates the encoded size of the writes after the base version, in constant time. */
  long getLogBytes();

  /** Estimates the heap of the entries written after the base version, besides their encoding. */
  long getChangeOverheadBytes();

  /** Estimates the heap of the writes up to the base version that are in the head, not in pages. */
  long getUnflushedHeadBytes();

  /** Estimates the heap of the writes that {@link #encodeSnapshot} encodes. */
  default long getBufferBytes() {
    return getLogBytes() + getChangeOverheadBytes() + getUnflushedHeadBytes();
  }

  /**
   * Returns whether a checkpoint would write pages, or free a head buffer's size of heap. Any other
   * checkpoint only moves bytes from the log to the head.
   */
  boolean isBufferFull();

  /** Estimates the heap that this object retains outside the page cache, in constant time. */
  long getMemoryBytes();

  /** Estimates the total size of the entries, in constant time. */
  long getStateBytes();

  /** Estimates the size of the largest value or page of request ids, without reading a page. */
  long estimateLargestPageBytes();

  /**
   * Returns the latest clear, or version 0. The results of the request ids below its version are
   * erased: {@link #findRequest} and {@link #scanRequests} return them empty.
   */
  ErasureMark getErasure();

  /** Returns the latest clear before which the bucket has no content, or version 0. */
  ErasureMark getCompletedErasure();

  /** Makes later heads record that the erasure at {@code erasedVersion} has had its last sweep. */
  void recordLastSweep(long erasedVersion);

  /** Returns whether the holder must call {@link #searchFormat1Erasure}, and then checkpoint. */
  boolean needsFormat1ErasureSearch();

  /** Searches the request ids for an erasure of format 1, which then is {@link #getErasure}. */
  void searchFormat1Erasure(PagePins pins);

  /** Returns whether a run remains in which {@link #searchFormat1Erasure} found expired results. */
  boolean hasExpiredResults();

  /** Continues to rewrite the runs of {@link #hasExpiredResults}, one at a time. */
  RewriteStatus removeExpiredResults(long round);

  /**
   * Returns the timestamp below which the ids of an old {@link RequestBatch} are known to have
   * expired. It is above {@link StoredRequest#NO_TIMESTAMP}.
   */
  long getExpiredTimestampMillis();

  /** Returns whether the holder must call {@link #advanceErasure}. */
  boolean isErasurePending();

  /** Returns whether a request id from before {@link #getErasure} still has its result. */
  boolean hasErasedResults();

  /** Starts the background work of a pending erasure, and returns what it needs next. */
  ErasureStep advanceErasure(long round);

  /** Returns the request ids that were saved twice, as far as checkpoints have found them. */
  CollisionSearch getCollisions();

  /**
   * Returns the time until a checkpoint would advance the expiry of ids; empty if there are none.
   */
  OptionalLong findIdExpiryDelayMillis();

  /** Makes the next checkpoint move all buffered ids to a run. */
  void requestIdFlush();

  /** Returns whether a merge of ids is running, or waits for a checkpoint to publish it. */
  boolean hasMerges();

  /** Runs {@code task} once no merge of ids is running. One task may wait at a time. */
  void runAfterMerges(Runnable task);

  WarmHint getWarmHint();

  /**
   * Returns the value of entry {@code name}, or null if there is none.
   *
   * @throws PageMissException like every method that takes {@code pins}, if it needs a page that is
   *     not in memory; nothing has changed
   */
  @Nullable ByteString get(String name, PagePins pins);

  /** Requires the leaves of all {@code names} at once, but not the pages of large values. */
  void prefetchPages(List<String> names, PagePins pins);

  /**
   * Returns the first {@code limit} entries, in {@code direction}, with names from {@code from}
   * (inclusive) to {@code to} (exclusive; null for no bound) in {@link EntryNames#ORDER}.
   */
  List<StateEntry> scan(
      String from, @Nullable String to, Direction direction, int limit, PagePins pins);

  /** Classifies the id of the write {@code request} at wall time {@code nowMillis}. */
  RequestLookup findRequest(Request request, long nowMillis, PagePins pins);

  /**
   * Like the above, without the ids that are free because their versions match {@code isUndone}.
   */
  RequestLookup findRequest(Request request, long nowMillis, PagePins pins, LongPredicate isUndone);

  /**
   * Returns a message that names the size limit that a write of {@code mutations} with {@code
   * result} would exceed, or null. A write that does not grow the state passes the state's limit.
   */
  default @Nullable String findLimitViolation(
      List<Mutation> mutations, ByteString result, PagePins pins) {
    return findLimitViolation(mutations, result, pins, /* mayExceedStateLimit= */ false);
  }

  @Nullable String findLimitViolation(
      List<Mutation> mutations, ByteString result, PagePins pins, boolean mayExceedStateLimit);

  /**
   * Applies one write, which gets version {@code getVersion() + 1}. Reads no page and checks no
   * limit. Names must be well-formed UTF-16, and large values are retained, not copied.
   *
   * @param requests the ids that the write saves, whose own {@code version} is ignored: none for a
   *     timer, one for a request, more for an import
   * @param nextDueMillis the earliest timer after the write, or 0 if there is none
   */
  void applyWrite(
      List<Mutation> mutations, List<StoredRequest> requests, long nowMillis, long nextDueMillis);

  /**
   * Keeps what the change record of the next {@link #applyWrite} needs, if the cluster records it.
   * Loads no page, so the old value of an entry that the write has not read may stay unknown.
   * {@code pins} can refuse the large record of a command.
   */
  void captureChange(
      CapturedChange.Origin origin, List<Mutation> mutations, long nowMillis, PagePins pins);

  /** Returns the change of the latest write once, or null if it was not captured. */
  @Nullable CapturedChange takeChange();

  /** Returns the causal time of the latest write in epoch microseconds, or 0 if it has none. */
  long getChangeTime();

  /** Sets {@link #getChangeTime}, before any delta or snapshot has the latest write. */
  void setChangeTime(long changeTime);

  /** Adds {@link #getChangeTime} to {@link #getErasure}, which is the latest write. */
  void setErasureChangeTime();

  /**
   * Returns one batch of the retained request ids, from the newest run to the oldest. The first
   * {@code cursor} is 0; later ones are valid while the state is unchanged. Use new pins for each
   * batch.
   */
  RequestBatch scanRequests(long cursor, PagePins pins);

  /**
   * Pins the first {@code maxEntryBytes} of the tree and the newest {@code maxIdBytes} of request
   * ids, and unpins other pages, so {@code pins} may come from an earlier version of the key.
   * Records misses without throwing: load them and repeat the call until there are none.
   */
  void pinPages(long maxEntryBytes, long maxIdBytes, PagePins pins);

  /**
   * Finds the names of this version's pages, and the failures by name. Reads only the pages that
   * reference others.
   */
  void findPages(BiConsumer<Set<String>, Map<String, PageFailure>> callback);

  /** Returns a version up to which all writes are saved rejections, whose ids may have expired. */
  long findVacantVersion();

  /** Returns the timestamp below which ids may have been dropped, or 0 if none has been. */
  long getRequestFloorMillis();

  /** Loads the pages whose absence aborted the last read with {@code pins}, and pins them. */
  void loadPages(PagePins pins, Consumer<LoadResult> callback);

  /**
   * Captures the state at the current version. If its buffer is too large for a head, first writes
   * pages named with {@code round}. Reads and writes continue meanwhile. One at a time.
   */
  void prepareCheckpoint(long round, Consumer<CheckpointResult> callback);

  /** Makes the running {@link #prepareCheckpoint} fail instead of retrying a page request. */
  void abandonCheckpointPages();

  /**
   * Lets the running {@link #prepareCheckpoint} end before its next batch of leaves, so that its
   * head carries the remaining entries. It goes on during an erasure, if its changes are not
   * scattered, or while the rest is too large for one event or put.
   */
  void requestPartialCheckpoint();

  /**
   * If a clear has hidden the tree that the running {@link #prepareCheckpoint} rewrites, makes it
   * fail in place of its next batch, and returns true. The next one has no tree, so it completes.
   */
  boolean tryStopClearedRewrite();

  /**
   * Like {@link #prepareCheckpoint}, but needs no page: the head carries the whole buffer, as after
   * a takeover. Returns null during an erasure, or if the buffer is too large for one event or put.
   */
  @Nullable Checkpoint prepareCheckpointWithoutPages(long round);

  /**
   * Stops background merges and deletes their unpublished pages, and those of a checkpoint that a
   * successor has overtaken. Omitting this call costs only that work, and garbage until a later
   * round collects it.
   */
  void discard();

  /** What an erasure needs from the key's holder. */
  sealed interface ErasureStep {}

  /** Nothing, until running work has ended. */
  record Wait() implements ErasureStep {}

  /** A checkpoint, even if the head has the current version. */
  record SaveCheckpoint() implements ErasureStep {}

  /** {@code onPurged} must run once no log has a record of a write below {@code version}. */
  record PurgeLogs(long version, Runnable onPurged) implements ErasureStep {}
}
