package io.orgledger.internal.log;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.base.CpuCache;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.base.WireBuffer;
import io.orgledger.internal.history.LoggedRound;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.LoggedWrites;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * One round of one key in this replica's log. Its versions satisfy {@code base <= saved <= logged
 * <= current}: the head holds the base, an accepted batch the saved, and a sent batch the logged
 * one.
 */
public final class LogKeyEntry implements LoggedRound {
  /** Bounds the size of a cached record, whose encoding may be wasted. */
  private static final int MAX_CACHED_LOG_BYTES = 32 << 10;

  /** Bounds the cached records of all keys while a commit is stalled. */
  private static final int MAX_RECORD_CACHE_BYTES = 2 << 20;

  private final String key;
  private final byte[] keyBytes;
  private final long keyHash;
  private final long round;
  // Null while empty, which saves every commit a cache miss for each key.
  private @Nullable PriorityQueue<Waiter> waiters;
  private long nextWaiterSequence;
  private @Nullable KeyState state;

  /** While the state is unloaded, the encoded {@link Delta} of the writes that the head lacks. */
  private ByteString unloadedWrites = ByteString.EMPTY;

  /** Until the acquire is logged: the previous round's writes that a reserved head lacks. */
  private @Nullable Delta copiedWrites;

  /** While the later writes wait for a large change record: all that a run may have (rule 45). */
  private @Nullable LoggedWrites loggableWrites;

  private long baseVersion;
  private long savedVersion;
  private long loggedVersion;
  private long loggedDueMillis;
  private long unloadedChangeTime;
  private long unloadedDelayStartMillis;
  private Listing listing = Listing.LISTING_ACQUIRED;
  private @Nullable Listing loggedListing;
  private @Nullable Listing savedListing;
  private @Nullable List<Runnable> acquireCallbacks;
  private @Nullable Runnable onReleased;
  private boolean allowsEarlyEnd;

  /** Whether the round accepts no request, and its release waits for a root (safety rule 64). */
  boolean isAwaitingRoot;

  /** The number of the last zonal batch with the round's acquire or one of its writes, or 0. */
  long zonalBatchNumber;

  /** Whether the next commit has this key in its list. */
  boolean dirty;

  /** Whether the writes after the logged version wait for a run, for their size or records. */
  boolean deferred;

  /** The writes whose callbacks the log writer holds. */
  int pendingWriteCount;

  // The position of the cached record in the log writer's buffer; a length of 0 means none.
  private int cachedRecordOffset;
  private int cachedRecordLength;
  private long cachedRecordVersion;

  /** The position of a record in {@code buffer}, and the fields that a run's index repeats. */
  record EncodedRecord(
      LogKeyEntry key,
      long keyHash,
      Listing listing,
      long afterVersion,
      long lastVersion,
      long nextDueMillis,
      WireBuffer buffer,
      int offset,
      int length) {}

  /** A read can wait for a later version than the writes that a run defers behind it. */
  private record Waiter(long version, long sequence, Runnable callback) {
    static final Comparator<Waiter> ORDER =
        Comparator.comparingLong(Waiter::version).thenComparingLong(Waiter::sequence);
  }

  LogKeyEntry(String key, long round, KeyState state) {
    this.key = key;
    this.round = round;
    this.state = state;

    keyBytes = key.getBytes(UTF_8);
    keyHash = Text.computeHash(key);
    baseVersion = state.getVersion();
    savedVersion = baseVersion;
    loggedVersion = baseVersion;
    loggedDueMillis = state.getNextDueMillis();
  }

  /** Has the acquire log {@code writes}, the last ones of the state (safety rule 35). */
  void copyWrites(Delta writes) {
    checkInvariant(
        loggedListing == null && writes.getLastVersion() == getVersion(),
        "rule 35: key=%s round=%d at version %d cannot copy writes up to version %d",
        key,
        round,
        getVersion(),
        writes.getLastVersion());
    copiedWrites = writes;
    baseVersion = writes.getAfterVersion();
    savedVersion = baseVersion;
    loggedVersion = baseVersion;
  }

  public String getKey() {
    return key;
  }

  @Override
  public long getKeyHash() {
    return keyHash;
  }

  @Override
  public long getRound() {
    return round;
  }

  /** Returns the state, or null while it is unloaded. */
  public @Nullable KeyState getState() {
    return state;
  }

  public long getVersion() {
    return state == null ? loggedVersion : state.getVersion();
  }

  public long getNextDueMillis() {
    return state == null ? loggedDueMillis : state.getNextDueMillis();
  }

  public long getChangeTime() {
    return state == null ? unloadedChangeTime : state.getChangeTime();
  }

  public long getDelayStartMillis() {
    return state == null ? unloadedDelayStartMillis : state.getDelayStartMillis();
  }

  /** Estimates the encoded size of the writes that the head lacks. */
  public long getLogBytes() {
    return state == null ? unloadedWrites.size() : state.getLogBytes();
  }

  /** Estimates the heap of the state, or of what an unload has left of it. */
  public long getMemoryBytes() {
    return state == null ? unloadedWrites.size() : state.getMemoryBytes();
  }

  public boolean isSaved() {
    return getVersion() == savedVersion;
  }

  public boolean isCheckpointed() {
    return getVersion() == baseVersion;
  }

  /** Returns whether the round accepts requests: until a batch has its release, or an early end. */
  public boolean isServing() {
    return listing == Listing.LISTING_ACQUIRED && !isAwaitingRoot;
  }

  /** Returns whether the release does not wait for a root, so no zonal batch may have a write. */
  boolean hasRegionalRelease() {
    return onReleased != null && !isAwaitingRoot;
  }

  public boolean isAcquireSaved() {
    return savedListing != null;
  }

  public boolean isReleaseSaved() {
    return savedListing == Listing.LISTING_RELEASED;
  }

  /** Returns whether no further write of the round can land (safety rules 2 and 65). */
  public boolean hasEnded() {
    return listing != Listing.LISTING_ACQUIRED && isAcquireSaved() && isSaved();
  }

  /**
   * Ends the round, whose release is requested, as soon as its acquire and all its writes are
   * saved. The callback of the release runs then, which may be at once (safety rule 65).
   */
  public void allowEarlyEnd() {
    allowsEarlyEnd = true;
    runReleaseCallbackIfEnded();
  }

  /** Runs {@code callback} once the round's acquire is saved, which may be at once. */
  @Override
  public void runAfterAcquire(Runnable callback) {
    if (isAcquireSaved()) {
      callback.run();
      return;
    }
    if (acquireCallbacks == null) {
      acquireCallbacks = new ArrayList<>(2);
    }
    acquireCallbacks.add(callback);
  }

  public int getWaiterCount() {
    return (waiters == null ? 0 : waiters.size()) + pendingWriteCount;
  }

  /** Runs {@code callback} once {@code version} is saved, which may be at once. */
  public void runAfterSave(long version, Runnable callback) {
    if (version <= savedVersion) {
      callback.run();
      return;
    }
    if (waiters == null) {
      waiters = new PriorityQueue<>(2, Waiter.ORDER);
    }
    waiters.add(new Waiter(version, nextWaiterSequence++, callback));
  }

  /** Lets later runs omit the writes up to {@code version}, which the head is known to hold. */
  public void advanceBaseVersion(long version) {
    checkInvariant(
        baseVersion <= version && version <= savedVersion,
        "key=%s: checkpoint version %d is outside [%d, %d]",
        key,
        version,
        baseVersion,
        savedVersion);
    baseVersion = version;
  }

  /**
   * Unloads the state if {@code newState} is null, and reloads it otherwise. The logged writes stay
   * in memory, because merges of runs and offers encode them from there.
   */
  public void replaceState(@Nullable KeyState newState) {
    checkInvariant(
        isSaved() && (newState == null || newState.getVersion() == savedVersion),
        "key=%s: the state can be replaced only at saved version %d",
        key,
        savedVersion);
    unloadedWrites =
        newState != null || isCheckpointed()
            ? ByteString.EMPTY
            : encodeLoggedWrites().toByteString();
    loggedDueMillis = getNextDueMillis();
    unloadedDelayStartMillis = getDelayStartMillis();
    unloadedChangeTime = getChangeTime();
    stopStateWork();
    state = newState;
  }

  /** Stops the state's background merges, whose result no checkpoint will publish. */
  public void stopStateWork() {
    if (state != null) {
      state.discard();
    }
  }

  /**
   * Encodes the next root record ahead of its commit, while the write that was just applied has the
   * state in the CPU cache. Most keys get one write per commit; a second one discards the record.
   */
  void cacheRecord(WireBuffer recordCache) {
    cachedRecordLength = 0;
    if (!dirty
        && !deferred
        && recordCache.getLength() < MAX_RECORD_CACHE_BYTES
        && requireNonNull(state).getLogBytes() <= MAX_CACHED_LOG_BYTES) {
      cachedRecordOffset = recordCache.getLength();
      writeRecord(loggedVersion, recordCache);
      cachedRecordLength = recordCache.getLength() - cachedRecordOffset;
      cachedRecordVersion = getVersion();
    }
  }

  /** Reads the cache lines of this object that a write uses. */
  public int touchFields() {
    return pendingWriteCount + (int) savedVersion + (state == null ? 0 : 1);
  }

  /** Loads what {@link #writeRecord} will use, for the keys that are not null. */
  static void touchRecords(@Nullable LogKeyEntry[] keys) {
    int sum = 0;
    KeyState[] states = new KeyState[keys.length];
    int stateCount = 0;
    for (LogKeyEntry listed : keys) {
      if (listed != null && listed.state != null) {
        if (listed.cachedRecordLength == 0) {
          states[stateCount++] = listed.state;
          sum += listed.keyBytes.length + (int) listed.round;
        } else {
          sum += listed.state.touchDelta(0);
        }
      }
    }
    for (int depth = 0; depth <= KeyState.MAX_TOUCH_DEPTH; depth++) {
      for (int index = 0; index < stateCount; index++) {
        sum += states[index].touchDelta(depth);
      }
    }
    CpuCache.consumeValue(sum);
  }

  @Override
  public byte[] getKeyBytes() {
    return keyBytes;
  }

  @Override
  public void setLoggableWrites(@Nullable LoggedWrites writes) {
    loggableWrites = writes;
  }

  /** Returns the last version that a run may have. */
  long getLoggableVersion() {
    return loggableWrites == null ? getVersion() : loggableWrites.lastVersion();
  }

  long getLoggableDueMillis() {
    return loggableWrites == null ? getNextDueMillis() : loggableWrites.nextDueMillis();
  }

  /** A release follows the round's last write. */
  Listing getLoggableListing() {
    return loggableWrites == null ? listing : Listing.LISTING_ACQUIRED;
  }

  Listing getListing() {
    return listing;
  }

  Listing getLoggedListing() {
    return requireNonNull(loggedListing);
  }

  long getLoggedVersion() {
    return loggedVersion;
  }

  void requestRelease(Runnable callback) {
    onReleased = callback;
  }

  void drop() {
    checkInvariant(
        hasEnded(),
        "rule 9: key=%s round=%d: dropped while its saved listing is %s",
        key,
        round,
        savedListing);
    listing = Listing.LISTING_DROPPED;
    discardState();
  }

  /** Frees the state and the logged writes, of which no further record may be written. */
  public void discardState() {
    unloadedChangeTime = getChangeTime();
    state = null;
    unloadedWrites = ByteString.EMPTY;
  }

  /** Returns the current effect of the writes that the head lacks. */
  public Delta encodeLoggedWrites() {
    if (!unloadedWrites.isEmpty()) {
      try {
        return Delta.parseFrom(unloadedWrites);
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException("key=" + key + ": its own delta is malformed", e);
      }
    }
    return state == null || isCheckpointed()
        ? createEmptyDelta(getVersion(), getNextDueMillis())
        : state.encodeDelta(baseVersion);
  }

  private static Delta createEmptyDelta(long version, long dueMillis) {
    return Delta.newBuilder()
        .setAfterVersion(version)
        .setLastVersion(version)
        .setNextDueMillis(dueMillis)
        .build();
  }

  /** Returns where a record of the writes after {@code version} starts, given what the head has. */
  long clampAfterVersion(long version) {
    if (state == null) {
      return unloadedWrites.isEmpty() || version >= loggedVersion ? loggedVersion : baseVersion;
    }
    long afterVersion = Math.min(Math.max(version, baseVersion), getLoggableVersion());
    return loggableWrites != null && afterVersion < loggableWrites.lastVersion()
        ? loggableWrites.afterVersion()
        : afterVersion;
  }

  /**
   * Writes a {@link LogRecord} with the current effect of the writes after {@code afterVersion}.
   */
  void writeRecord(long afterVersion, WireBuffer output) {
    int start = beginRecord(listing, output);
    if (state == null && afterVersion < loggedVersion) {
      output.writeBytes(unloadedWrites);
    } else if (state == null || afterVersion == state.getVersion()) {
      output.writeBytes(createEmptyDelta(getVersion(), getNextDueMillis()).toByteString());
    } else {
      state.writeDelta(afterVersion, output);
    }
    output.endField(start);
  }

  /**
   * Like {@link #writeRecord}, up to {@link #getLoggableVersion}. {@code afterVersion} must be
   * below that, and a result of {@link #clampAfterVersion}.
   */
  void writeRunRecord(long afterVersion, WireBuffer output) {
    if (loggableWrites == null) {
      writeRecord(afterVersion, output);
      return;
    }
    int start = beginRecord(getLoggableListing(), output);
    output.writeBytes(loggableWrites.delta());
    output.endField(start);
  }

  /** Writes the fields that precede the delta, and begins that field. */
  private int beginRecord(Listing recordListing, WireBuffer output) {
    output.writeBytesField(LogRecord.KEY_FIELD_NUMBER, keyBytes, 0, keyBytes.length);
    output.writeVarintField(LogRecord.ROUND_FIELD_NUMBER, round);
    output.writeVarintField(LogRecord.LISTING_FIELD_NUMBER, recordListing.getNumber());
    return output.beginField(LogRecord.DELTA_FIELD_NUMBER);
  }

  /**
   * Writes the record for the root that is being built, or returns false if there is none, in which
   * case the caller truncates {@code output}. A requested release takes effect here, so that the
   * key serves for as long as possible.
   */
  boolean writeRootRecord(int maxRecordBytes, WireBuffer recordCache, WireBuffer output) {
    if (onReleased != null && listing == Listing.LISTING_ACQUIRED) {
      listing = Listing.LISTING_RELEASED;
    }
    int reusedLength = isServing() && cachedRecordVersion == getVersion() ? cachedRecordLength : 0;
    cachedRecordLength = 0;
    if (deferred) {
      return false;
    }
    int start = output.getLength();
    if (reusedLength > 0) {
      output.writeBytes(recordCache.getArray(), cachedRecordOffset, reusedLength);
    } else {
      writeRecord(loggedVersion, output);
    }
    Delta copies = copiedWrites;
    if (copies != null) {
      copiedWrites = null;
    }
    if (getVersion() == (copies == null ? loggedVersion : copies.getLastVersion())
        || (output.getLength() - start <= maxRecordBytes && loggableWrites == null)) {
      loggedDueMillis = getNextDueMillis();
      markLogged(listing, getVersion());
      return true;
    }
    deferred = true;
    if (loggedListing != null) {
      return false;
    }
    // The first commit of a round lists the key, whatever happens to its writes.
    output.truncate(start);
    int deltaStart = beginRecord(Listing.LISTING_ACQUIRED, output);
    Delta delta = copies != null ? copies : createEmptyDelta(loggedVersion, loggedDueMillis);
    output.writeBytes(delta.toByteString());
    output.endField(deltaStart);
    markLogged(Listing.LISTING_ACQUIRED, delta.getLastVersion());
    return true;
  }

  /** Describes the latest root record, which is the last {@code length} bytes of {@code buffer}. */
  EncodedRecord describeLoggedRecord(long afterVersion, WireBuffer buffer, int length) {
    return new EncodedRecord(
        this,
        keyHash,
        requireNonNull(loggedListing),
        afterVersion,
        loggedVersion,
        loggedDueMillis,
        buffer,
        buffer.getLength() - length,
        length);
  }

  /** Validates that the root being built may have the key at this listing and version (rule 1). */
  void markLogged(Listing newListing, long version) {
    boolean ended = loggedListing != null && loggedListing != Listing.LISTING_ACQUIRED;
    if (version < loggedVersion || (ended && version != loggedVersion)) {
      checkInvariant(
          false,
          "key=%s round=%d: version %d follows version %d with listing %s",
          key,
          round,
          version,
          loggedVersion,
          loggedListing);
    }
    // Storing even an equal reference would make the garbage collector scan this object.
    if (loggedListing != newListing) {
      loggedListing = newListing;
    }
    loggedVersion = version;
  }

  /** Notes that the store has accepted a batch with this listing and version. */
  void markSaved(Listing batchListing, long version) {
    savedVersion = version;
    if (savedListing != batchListing) {
      savedListing = batchListing;
    }
  }

  void runSavedCallbacks() {
    List<Runnable> callbacks = acquireCallbacks;
    if (callbacks != null) {
      acquireCallbacks = null;
      callbacks.forEach(Runnable::run);
    }
    while (waiters != null && waiters.element().version() <= savedVersion) {
      Waiter waiter = waiters.remove();
      if (waiters.isEmpty()) {
        waiters = null;
      }
      waiter.callback().run();
    }
    runReleaseCallbackIfEnded();
  }

  void runReleaseCallbackIfEnded() {
    Runnable released = onReleased;
    if (released != null
        && (isReleaseSaved() || (allowsEarlyEnd && isAcquireSaved() && isSaved()))) {
      listing = Listing.LISTING_RELEASED;
      onReleased = null;
      released.run();
    }
  }
}
