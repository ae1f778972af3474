package io.orgledger.internal.log;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.base.Prefetcher;
import io.orgledger.internal.membership.View;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Listing;
import io.orgledger.internal.proto.LogRecord;
import io.orgledger.internal.state.KeyState;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One round of one key in this replica's log. Its versions satisfy {@code base <= saved <= logged
 * <= current}: the head holds the base, an accepted root the saved, and a sent root the logged one.
 */
public final class ListedKey {
  private final String key;
  private final long keyHash;
  private final long round;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(2);
  private @Nullable KeyState state;
  private long baseVersion;
  private long savedVersion;
  private long loggedVersion;
  private long loggedDueMillis;
  private Listing listing = Listing.LISTING_ACQUIRED;
  private @Nullable Listing loggedListing;
  private @Nullable Listing savedListing;
  private @Nullable Runnable onAcquired;
  private @Nullable Runnable onReleased;

  /** Whether the next commit has this key in its list. */
  boolean dirty;

  /** Whether the writes after the logged version wait for a run, being too large for the root. */
  boolean deferred;

  /** The writes whose callbacks the log writer holds. */
  int pendingWriteCount;

  private record Waiter(long version, Runnable callback) {}

  ListedKey(String key, long round, KeyState state, Runnable onAcquired) {
    this.key = key;
    this.round = round;
    this.state = state;
    this.onAcquired = onAcquired;
    keyHash = View.hashText(key);
    baseVersion = state.getVersion();
    savedVersion = baseVersion;
    loggedVersion = baseVersion;
    loggedDueMillis = state.getNextDueMillis();
  }

  public String getKey() {
    return key;
  }

  public long getKeyHash() {
    return keyHash;
  }

  public long getRound() {
    return round;
  }

  /** Returns the state, or null while it is unloaded, when the head holds all of it. */
  public @Nullable KeyState getState() {
    return state;
  }

  public long getVersion() {
    return state == null ? loggedVersion : state.getVersion();
  }

  public long getNextDueMillis() {
    return state == null ? loggedDueMillis : state.getNextDueMillis();
  }

  public boolean isCheckpointed() {
    return getVersion() == baseVersion;
  }

  /** Returns whether the round accepts requests, which it does until a root has its release. */
  public boolean isServing() {
    return listing == Listing.LISTING_ACQUIRED;
  }

  public boolean isAcquireSaved() {
    return savedListing != null;
  }

  public int getWaiterCount() {
    return waiters.size() + pendingWriteCount;
  }

  /** Runs {@code callback} once {@code version} is saved, which may be at once. */
  public void whenSaved(long version, Runnable callback) {
    if (version <= savedVersion) {
      callback.run();
    } else {
      waiters.add(new Waiter(version, callback));
    }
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

  /** Unloads the state if {@code newState} is null, and reloads it otherwise. */
  public void replaceState(@Nullable KeyState newState) {
    checkInvariant(
        isCheckpointed() && (newState == null || newState.getVersion() == baseVersion),
        "key=%s: the state can be replaced only at base version %d",
        key,
        baseVersion);
    loggedDueMillis = getNextDueMillis();
    stopStateWork();
    state = newState;
  }

  /** Stops the state's background merges, whose result no checkpoint will publish. */
  public void stopStateWork() {
    if (state != null) {
      state.discard();
    }
  }

  /** Loads what {@link #createRecord} will use, for the group of keys from index {@code start}. */
  static void prefetchRecords(List<ListedKey> keys, int start) {
    int sum = 0;
    int end = Math.min(keys.size(), start + Prefetcher.GROUP_SIZE);
    for (int index = start; index < end; index++) {
      ListedKey listed = keys.get(index);
      sum += listed.key.length() + (listed.state == null ? 0 : listed.state.prefetchDelta());
    }
    Prefetcher.consumeValue(sum);
  }

  long getLoggedVersion() {
    return loggedVersion;
  }

  void requestRelease(Runnable callback) {
    onReleased = callback;
  }

  void drop() {
    checkInvariant(
        savedListing == Listing.LISTING_RELEASED,
        "key=%s round=%d: dropped while its saved listing is %s",
        key,
        round,
        savedListing);
    listing = Listing.LISTING_DROPPED;
    state = null;
  }

  /** Returns the listing with the current effect of all writes after {@code afterVersion}. */
  public LogRecord createRecord(long afterVersion) {
    long firstExcluded = Math.max(afterVersion, baseVersion);
    return state == null || firstExcluded >= state.getVersion()
        ? createRecord(listing, createEmptyDelta(getVersion(), getNextDueMillis()))
        : createRecord(listing, state.encodeDelta(firstExcluded));
  }

  private LogRecord createRecord(Listing recordListing, Delta delta) {
    return LogRecord.newBuilder()
        .setKey(key)
        .setRound(round)
        .setListing(recordListing)
        .setDelta(delta)
        .build();
  }

  private static Delta createEmptyDelta(long version, long dueMillis) {
    return Delta.newBuilder()
        .setAfterVersion(version)
        .setLastVersion(version)
        .setNextDueMillis(dueMillis)
        .build();
  }

  /**
   * Returns the record for the root that is being built, or null if there is none. A requested
   * release takes effect here, so that the key serves for as long as possible.
   */
  @Nullable LogRecord takeRootRecord(int maxRecordBytes) {
    if (onReleased != null && listing == Listing.LISTING_ACQUIRED) {
      listing = Listing.LISTING_RELEASED;
    }
    LogRecord record = deferred ? null : createRecord(loggedVersion);
    if (record != null
        && record.getDelta().getLastVersion() > loggedVersion
        && record.getSerializedSize() > maxRecordBytes) {
      deferred = true;
      // The first commit of a round lists the key, whatever happens to its writes.
      record =
          loggedListing == null
              ? createRecord(
                  Listing.LISTING_ACQUIRED, createEmptyDelta(loggedVersion, loggedDueMillis))
              : null;
    }
    if (record != null) {
      markLogged(record.getListing(), record.getDelta().getLastVersion());
      loggedDueMillis = record.getDelta().getNextDueMillis();
    }
    return record;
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
    loggedListing = newListing;
    loggedVersion = version;
  }

  /** Notes that the store has accepted the root in flight. */
  void markSaved() {
    savedVersion = loggedVersion;
    savedListing = loggedListing;
  }

  void runSavedCallbacks() {
    Runnable acquired = onAcquired;
    if (acquired != null) {
      onAcquired = null;
      acquired.run();
    }
    while (!waiters.isEmpty() && waiters.element().version() <= savedVersion) {
      waiters.remove().callback().run();
    }
    Runnable released = onReleased;
    if (released != null && savedListing == Listing.LISTING_RELEASED) {
      onReleased = null;
      released.run();
    }
  }
}
