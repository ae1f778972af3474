package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.api.Outbox;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.RejectedException;
import io.orgledger.api.Timer;
import io.orgledger.api.Transaction;
import io.orgledger.internal.execution.TimeIndex.Position;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.proto.StoredTimer;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagePins;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of a command. Its changes stay in the overlay until the caller applies them. */
class StateTransaction extends StateReader implements Transaction {
  private @Nullable Timer firedTimer;
  private boolean dueTimeChanged;

  StateTransaction(String key, KeyState state, PagePins pins, long nowMillis) {
    super(key, state, pins, nowMillis);
  }

  @Override
  public long getVersion() {
    return state.getVersion() + 1;
  }

  @Override
  public void put(String name, byte[] value) {
    // Copied, because a command that reuses its buffer would otherwise alter saved state.
    overlay.set(toStoredName(name), ByteString.copyFrom(checkValueSize("entry value", value)));
    checkWriteSize();
  }

  @Override
  public void delete(String name) {
    overlay.set(toStoredName(name), null);
  }

  @Override
  public void clear() {
    ByteString importHash = overlay.get(StoredNames.IMPORT_HASH);
    overlay.clear();
    if (importHash != null) {
      overlay.set(StoredNames.IMPORT_HASH, importHash);
    }
    dueTimeChanged = true;
  }

  @Override
  public <I> void setTimer(String id, Instant dueTime, Command<I, ?> command, I input) {
    putTimer(createTimer(id, dueTime, command, input));
  }

  @Override
  public <I> void setTimerAfter(String id, Duration delay, Command<I, ?> command, I input) {
    Timer timer = createTimer(id, getTime().plus(delay), command, input);
    putTimer(
        id,
        DueRecords.encodeTimer(timer).toBuilder()
            .setRelative(true)
            .setDelayStartMillis(DueRecords.toQueueMillis(nowMillis))
            .build());
  }

  private static <I> Timer createTimer(String id, Instant dueTime, Command<I, ?> command, I input) {
    byte[] encodedInput = command.getInputCodec().encode(input);
    return new Timer(
        id, dueTime, command.getName(), command.getVersion(), encodedInput, 0, "", dueTime);
  }

  @Override
  public boolean cancelTimer(String id) {
    boolean exists = DueTable.TIMERS.find(overlay, id) != null;
    if (exists) {
      setStoredTimer(id, null);
    }
    return exists;
  }

  @Override
  public boolean retryTimer(String id) {
    StoredTimer timer = DueTable.TIMERS.find(overlay, id);
    if (timer != null) {
      long queueMillis = DueRecords.toQueueMillis(timer.getDueMillis());
      setStoredTimer(id, timer.toBuilder().setNextAttemptMillis(queueMillis).build());
    }
    return timer != null;
  }

  @Override
  public @Nullable Timer getFiredTimer() {
    return firedTimer;
  }

  @Override
  public <M> boolean enqueue(Outbox<M, ?> outbox, String id, M message) {
    if (OutboxRecords.findEntry(overlay, outbox.name(), id) != null) {
      return false;
    }
    byte[] encoded = outbox.messageCodec().encode(message);
    Instant now = getTime();
    var entry =
        new OutboxEntry(id, outbox.name(), outbox.version(), encoded, now, 0, null, now, "");
    putOutboxEntry(entry, DueRecords.toQueueMillis(nowMillis));
    return true;
  }

  @Override
  public boolean cancelOutboxEntry(Outbox<?, ?> outbox, String id) {
    boolean exists = OutboxRecords.findEntry(overlay, outbox.name(), id) != null;
    if (exists) {
      removeStoredOutboxEntry(outbox.name(), id);
    }
    return exists;
  }

  @Override
  public boolean cancelOutboxEntry(String id) {
    List<StoredOutboxEntry> entries = OutboxRecords.findEntries(overlay, id);
    entries.forEach(entry -> removeStoredOutboxEntry(entry.getOutbox(), id));
    return !entries.isEmpty();
  }

  @Override
  public boolean retryOutboxEntry(Outbox<?, ?> outbox, String id) {
    StoredOutboxEntry entry = OutboxRecords.findEntry(overlay, outbox.name(), id);
    if (entry != null) {
      putStoredOutboxEntry(id, OutboxTransitions.retryEntry(entry, nowMillis));
    }
    return entry != null;
  }

  @Override
  public boolean retryOutboxEntry(String id) {
    List<StoredOutboxEntry> entries = OutboxRecords.findEntries(overlay, id);
    entries.forEach(
        entry -> putStoredOutboxEntry(id, OutboxTransitions.retryEntry(entry, nowMillis)));
    return !entries.isEmpty();
  }

  @Override
  public void setPaused(boolean paused) {
    overlay.set(StoredNames.PAUSED, paused ? ByteString.EMPTY : null);
    dueTimeChanged = true;
  }

  /** Removes {@code timer}, whose command is about to run in this transaction. */
  final void startFiring(Timer timer) {
    firedTimer = timer;
    setStoredTimer(timer.id(), null);
  }

  final void putTimer(Timer timer) {
    putTimer(timer.id(), DueRecords.encodeTimer(timer));
  }

  private void putTimer(String id, StoredTimer timer) {
    checkSize("timer input", timer.getInput().size(), Limits.MAX_VALUE_BYTES);
    setStoredTimer(id, timer);
    checkWriteSize();
  }

  final void putOutboxEntry(OutboxEntry entry) {
    putOutboxEntry(entry, /* delayStartMillis= */ 0);
  }

  private void putOutboxEntry(OutboxEntry entry, long delayStartMillis) {
    checkValueSize("outbox message", entry.message());
    putStoredOutboxEntry(
        entry.id(),
        DueRecords.encodeOutboxEntry(entry, getVersion()).toBuilder()
            .setDelayStartMillis(delayStartMillis)
            .build());
    checkWriteSize();
  }

  final void setStoredTimer(String id, @Nullable StoredTimer timer) {
    DueTable.TIMERS.set(overlay, id, timer);
    dueTimeChanged = true;
  }

  final void putStoredOutboxEntry(String id, StoredOutboxEntry entry) {
    OutboxRecords.setEntry(overlay, entry.getOutbox(), id, entry);
    dueTimeChanged = true;
  }

  final void removeStoredOutboxEntry(String outbox, String id) {
    OutboxRecords.setEntry(overlay, outbox, id, null);
    dueTimeChanged = true;
  }

  /** Returns the key's earliest due time after this transaction, or 0. May miss a page. */
  final long computeNextDueMillis() {
    if (!dueTimeChanged) {
      return state.getNextDueMillis();
    }
    if (isPaused()) {
      return 0;
    }
    Position timer = DueTable.TIMERS.findEarliest(overlay);
    Position entry = DueTable.OUTBOX.findEarliest(overlay);
    if (timer == null) {
      return entry == null ? 0 : entry.millis();
    }
    return entry == null ? timer.millis() : Math.min(timer.millis(), entry.millis());
  }

  /** Returns the key's latest start of a delay after this transaction, or 0. May miss a page. */
  final long computeDelayStartMillis() {
    if (!dueTimeChanged) {
      return state.getDelayStartMillis();
    }
    if (isPaused()) {
      return 0;
    }
    Position timer = DueTable.TIMERS.findLatestDelayStart(overlay);
    Position entry = DueTable.OUTBOX.findLatestDelayStart(overlay);
    return Math.max(timer == null ? 0 : timer.millis(), entry == null ? 0 : entry.millis());
  }

  /**
   * Also runs after each change that adds bytes, so that a command stops before the heap is full.
   */
  void checkWriteSize() {
    checkSize("the write", overlay.getWrittenBytes(), Limits.MAX_WRITE_BYTES);
  }

  /** Rejects the request if {@code byteCount} exceeds {@code limit}. */
  static void checkSize(String subject, long byteCount, long limit) {
    if (byteCount > limit) {
      throw new RejectedException(
          ErrorCodes.LIMIT_EXCEEDED, subject + " has " + byteCount + " bytes, limit is " + limit);
    }
  }

  private static byte[] checkValueSize(String subject, byte[] value) {
    checkSize(subject, value.length, Limits.MAX_VALUE_BYTES);
    return value;
  }
}
