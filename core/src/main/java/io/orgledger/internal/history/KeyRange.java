package io.orgledger.internal.history;

import io.orgledger.internal.execution.StoredChange;
import io.orgledger.internal.proto.ChangeRecord;

/**
 * The records with versions in {@code (afterVersion, lastVersion]} and such times.
 *
 * @param followsRecord whether {@code afterTime} is the time of the record {@code afterVersion}
 */
public record KeyRange(
    long afterVersion, long lastVersion, long afterTime, long endTime, boolean followsRecord) {
  public static KeyRange ofVersions(long afterVersion, long lastVersion) {
    return new KeyRange(afterVersion, lastVersion, 0, Long.MAX_VALUE, /* followsRecord= */ false);
  }

  public static KeyRange ofTimes(long afterTime, long endTime) {
    return new KeyRange(0, Long.MAX_VALUE, afterTime, endTime, /* followsRecord= */ false);
  }

  /** Returns the rest of this range after {@code record}. */
  public KeyRange skipRecord(ChangeRecord record) {
    return new KeyRange(
        record.getVersion(),
        lastVersion,
        StoredChange.getWriteTime(record),
        endTime,
        /* followsRecord= */ true);
  }

  public KeyRange withAfterTime(long time) {
    return new KeyRange(afterVersion, lastVersion, time, endTime, /* followsRecord= */ false);
  }

  /**
   * A carried record's write precedes its time in the archive, by which reads find it (rule 49).
   */
  boolean includesRecord(ChangeRecord record) {
    long writeTime = StoredChange.getWriteTime(record);
    return record.getVersion() <= lastVersion && writeTime > afterTime && writeTime <= endTime;
  }

  /** Returns whether no write up to {@code latest} can be in this range. */
  boolean isEmptyAt(KeyPosition latest) {
    return Math.min(lastVersion, latest.version()) <= afterVersion
        || endTime <= afterTime
        // Since latest was read, a takeover may have given that record a later time (rule 49).
        || (!followsRecord && latest.time() != 0 && latest.time() <= afterTime);
  }
}
