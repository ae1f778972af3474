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
import io.orgledger.internal.execution.DueTable.Due;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.proto.StoredTimer;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagePins;
import java.time.Instant;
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
    byte[] encodedInput = command.getInputCodec().encode(input);
    putTimer(
        new Timer(
            id, dueTime, command.getName(), command.getVersion(), encodedInput, 0, "", dueTime));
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
    if (DueTable.OUTBOX.find(overlay, id) != null) {
      return false;
    }
    byte[] encodedMessage = outbox.messageCodec().encode(message);
    Instant now = getTime();
    putOutboxEntry(new OutboxEntry(id, outbox.name(), encodedMessage, now, 0, null, now, ""));
    return true;
  }

  @Override
  public boolean cancelOutboxEntry(String id) {
    boolean exists = DueTable.OUTBOX.find(overlay, id) != null;
    if (exists) {
      setStoredOutboxEntry(id, null);
    }
    return exists;
  }

  @Override
  public boolean retryOutboxEntry(String id) {
    StoredOutboxEntry entry = DueTable.OUTBOX.find(overlay, id);
    if (entry == null) {
      return false;
    }
    StoredOutboxEntry.Builder retried =
        entry.toBuilder().setNextAttemptMillis(DueRecords.toQueueMillis(nowMillis));
    if (entry.getNextAttemptMillis() == 0) {
      retried.clearFirstAttemptMillis();
    }
    setStoredOutboxEntry(id, retried.build());
    return true;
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
    checkValueSize("timer input", timer.input());
    setStoredTimer(timer.id(), DueRecords.encodeTimer(timer));
    checkWriteSize();
  }

  final void putOutboxEntry(OutboxEntry entry) {
    checkValueSize("outbox message", entry.message());
    setStoredOutboxEntry(entry.id(), DueRecords.encodeOutboxEntry(entry, getVersion()));
    checkWriteSize();
  }

  final void setStoredTimer(String id, @Nullable StoredTimer timer) {
    DueTable.TIMERS.set(overlay, id, timer);
    dueTimeChanged = true;
  }

  final void setStoredOutboxEntry(String id, @Nullable StoredOutboxEntry entry) {
    DueTable.OUTBOX.set(overlay, id, entry);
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
    Due timer = DueTable.TIMERS.findEarliest(overlay);
    Due entry = DueTable.OUTBOX.findEarliest(overlay);
    if (timer == null) {
      return entry == null ? 0 : entry.dueMillis();
    }
    return entry == null ? timer.dueMillis() : Math.min(timer.dueMillis(), entry.dueMillis());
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
