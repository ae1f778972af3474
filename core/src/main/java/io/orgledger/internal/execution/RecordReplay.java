package io.orgledger.internal.execution;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.orgledger.api.RequestId;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.EntryChange;
import io.orgledger.internal.state.KeyState;
import java.util.ArrayList;
import java.util.List;

/** Repeats the writes of change records on a key's state, without running their commands. */
public final class RecordReplay {
  private final KeyState state;
  private boolean mayHaveChangedDelays;

  public RecordReplay(KeyState state) {
    this.state = state;
  }

  /** Applies {@code record}, whose version must be the next one. Reads no page. */
  public void applyRecord(ChangeRecord record) {
    checkInvariant(
        record.getVersion() == state.getVersion() + 1,
        "rule 54: key=%s: the record of version %d cannot follow version %d",
        record.getKey(),
        record.getVersion(),
        state.getVersion());
    List<Mutation> mutations = new ArrayList<>(record.getEntriesCount() + 1);
    if (record.getCleared()) {
      mutations.add(Mutation.CLEAR);
      mayHaveChangedDelays = true;
    }
    for (EntryChange entry : record.getEntriesList()) {
      mutations.add(
          new Mutation(entry.getName(), entry.hasNewValue() ? entry.getNewValue() : null));
      mayHaveChangedDelays |= affectsDelays(entry.getName());
    }
    state.applyWrite(
        mutations,
        record.hasRequestHash() ? List.of(createRequest(record)) : List.of(),
        MICROSECONDS.toMillis(record.getTime()),
        record.getNextDueMillis());
    state.setChangeTime(record.getTime());
    if (record.getCleared()) {
      state.setErasureChangeTime();
    }
  }

  /**
   * Sets the one part of the state that records omit. May miss a page, and can then be repeated.
   */
  public void updateDelayStart(PagePins pins) {
    if (mayHaveChangedDelays) {
      long dueMillis = state.getNextDueMillis();
      state.setDelayStartMillis(
          dueMillis == OperationRunner.PAUSED_DUE_MILLIS
              ? 0
              : Delays.findLatestStartMillis(new EntryOverlay(state, pins)));
    }
  }

  private static boolean affectsDelays(String name) {
    return name.startsWith(StoredNames.TIMER_DELAY_PREFIX)
        || name.startsWith(StoredNames.OUTBOX_DELAY_PREFIX)
        || name.equals(StoredNames.PAUSED);
  }

  /** A record has no submission tag, so every later request with its id is a duplicate. */
  private static StoredRequest createRequest(ChangeRecord record) {
    RequestId id =
        record.getIdText().isEmpty()
            ? new RequestId(record.getIdHigh(), record.getIdLow(), null)
            : RequestId.of(record.getIdText().toStringUtf8());
    return new StoredRequest(
        id.fingerprintHigh(),
        id.fingerprintLow(),
        record.getRequestHash(),
        record.hasIdTimestampMillis() ? record.getIdTimestampMillis() : StoredRequest.NO_TIMESTAMP,
        record.getVersion(),
        record.getResult(),
        record.getRejected(),
        record.getRound(),
        /* submissionTag= */ 0);
  }
}
