package io.orgledger.internal.execution;

import io.orgledger.api.Change;
import io.orgledger.api.EntryChange;
import io.orgledger.api.UndoneVersions;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.Response;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change record as a {@link Change}, whose parts are converted on demand. */
public record StoredChange(ChangeRecord record) implements Change {
  /** Returns the causal time of {@code time}, limited to the range of such times. */
  public static long toCausalTime(Instant time) {
    long seconds = Math.min(time.getEpochSecond(), Long.MAX_VALUE / 1_000_000 - 1);
    return seconds < 0 ? 0 : seconds * 1_000_000 + time.getNano() / 1_000;
  }

  public static Instant toInstant(long causalTime) {
    return Instant.EPOCH.plus(causalTime, ChronoUnit.MICROS);
  }

  @Override
  public String getKey() {
    return record.getKey();
  }

  @Override
  public long getRound() {
    return record.getRound();
  }

  @Override
  public long getVersion() {
    return record.getVersion();
  }

  @Override
  public Instant getTime() {
    return toInstant(getWriteTime(record));
  }

  /** Returns the causal time of the write, which a takeover does not change (safety rule 49). */
  public static long getWriteTime(ChangeRecord record) {
    return record.getWriteTime() != 0 ? record.getWriteTime() : record.getTime();
  }

  @Override
  public String getCommandName() {
    return record.getOperation();
  }

  @Override
  public int getCommandVersion() {
    return record.getOperationVersion();
  }

  @Override
  public byte[] getInput() {
    return record.getInput().toByteArray();
  }

  @Override
  public @Nullable String findRequestId() {
    return record.getIdText().isEmpty() ? null : record.getIdText().toStringUtf8();
  }

  @Override
  public @Nullable String findRejectionCode() {
    return record.getRejected()
        ? SavedRejections.setError(Response.newBuilder(), record.getResult()).getErrorCode()
        : null;
  }

  @Override
  public boolean isErasure() {
    return record.getCleared();
  }

  @Override
  public int getSizeBytes() {
    return record.getSerializedSize();
  }

  @Override
  public List<EntryChange> listEntries() {
    List<EntryChange> entries = new ArrayList<>(record.getEntriesCount());
    for (var entry : record.getEntriesList()) {
      String name = StoredNames.findQualifiedName(entry.getName());
      if (name != null) {
        entries.add(
            new EntryChange(
                name,
                entry.hasOldValue() ? entry.getOldValue().toByteArray() : null,
                entry.hasNewValue() ? entry.getNewValue().toByteArray() : null,
                !entry.getOldValueUnknown()));
      }
    }
    return entries;
  }

  @Override
  public @Nullable UndoneVersions findUndoneVersions() {
    for (var entry : record.getEntriesList()) {
      if (entry.getName().equals(StoredNames.UNDONE_VERSIONS)) {
        return KeyMetadata.decodeUndoneVersions(entry.getNewValue());
      }
    }
    return null;
  }
}
