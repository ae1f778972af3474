package io.orgledger.internal.history;

import io.orgledger.internal.proto.ChangeRecord;

/** The records with versions in {@code (afterVersion, lastVersion]} and such times. */
public record KeyRange(long afterVersion, long lastVersion, long afterTime, long endTime) {
  public static KeyRange ofVersions(long afterVersion, long lastVersion) {
    return new KeyRange(afterVersion, lastVersion, 0, Long.MAX_VALUE);
  }

  public static KeyRange ofTimes(long afterTime, long endTime) {
    return new KeyRange(0, Long.MAX_VALUE, afterTime, endTime);
  }

  /** Returns the rest of this range after {@code record}. */
  public KeyRange skipRecord(ChangeRecord record) {
    return new KeyRange(record.getVersion(), lastVersion, record.getTime(), endTime);
  }

  public KeyRange withAfterTime(long time) {
    return new KeyRange(afterVersion, lastVersion, time, endTime);
  }

  /** Returns whether no write up to {@code latest} can be in this range. */
  boolean isEmptyAt(KeyPosition latest) {
    return Math.min(lastVersion, latest.version()) <= afterVersion
        || endTime <= afterTime
        || (latest.time() != 0 && latest.time() <= afterTime);
  }
}
