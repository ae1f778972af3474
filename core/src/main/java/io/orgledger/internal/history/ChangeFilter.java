package io.orgledger.internal.history;

import io.orgledger.internal.proto.ChangeBounds;
import io.orgledger.internal.proto.ChangeRun;

/**
 * Selects the records with times in {@code (afterTime, endTime]} and versions above {@code
 * afterVersion}, from after a position in the order of key hash and time up to {@code maxKeyHash}.
 */
record ChangeFilter(
    long afterTime,
    long endTime,
    long afterVersion,
    long positionKeyHash,
    long positionTime,
    long maxKeyHash) {
  static final ChangeFilter ALL = ofTimes(0, Long.MAX_VALUE);

  static ChangeFilter ofTimes(long afterTime, long endTime) {
    return new ChangeFilter(afterTime, endTime, 0, Long.MIN_VALUE, 0, Long.MAX_VALUE);
  }

  ChangeFilter withPosition(long keyHash, long time) {
    return new ChangeFilter(afterTime, endTime, afterVersion, keyHash, time, maxKeyHash);
  }

  ChangeFilter withTimes(long newAfterTime, long newEndTime) {
    return new ChangeFilter(
        newAfterTime, newEndTime, afterVersion, positionKeyHash, positionTime, maxKeyHash);
  }

  boolean matchesRecord(byte[] bytes, int offset) {
    long keyHash = PackedChanges.getKeyHash(bytes, offset);
    long time = PackedChanges.getTime(bytes, offset);
    return followsPosition(keyHash, time)
        && keyHash <= maxKeyHash
        && time > afterTime
        && time <= endTime
        && PackedChanges.getVersion(bytes, offset) > afterVersion;
  }

  boolean overlapsBounds(ChangeBounds bounds) {
    return followsPosition(bounds.getMaxKeyHash(), bounds.getMaxTime())
        && bounds.getMinKeyHash() <= maxKeyHash
        && bounds.getMaxTime() > afterTime
        && bounds.getMinTime() <= endTime
        && bounds.getMaxVersion() > afterVersion;
  }

  boolean overlapsRun(ChangeRun run) {
    return run.getEndTime() > afterTime && run.getAfterTime() < endTime;
  }

  private boolean followsPosition(long keyHash, long time) {
    return keyHash > positionKeyHash || (keyHash == positionKeyHash && time > positionTime);
  }
}
