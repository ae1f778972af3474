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
}
