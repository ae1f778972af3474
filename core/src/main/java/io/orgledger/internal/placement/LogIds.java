package io.orgledger.internal.placement;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * The ids of the logs of one replica, which has one log for each of its engines. The first is the
 * primary log, which stands for the replica in membership, and the others are secondary.
 *
 * <p>The id of a replica's only log is positive. Otherwise it has the sign bit, random bits, the
 * engine count minus one in bits 4 to 7, and the engine index in bits 0 to 3. Any id therefore
 * names all logs of its replica, and the keys that are placed on it. Feature level 3.
 */
public final class LogIds {
  public static final int MAX_ENGINE_COUNT = 16;

  private static final int INDEX_BITS = 4;
  private static final int INDEX_MASK = MAX_ENGINE_COUNT - 1;
  private static final int LAYOUT_MASK = (1 << (2 * INDEX_BITS)) - 1;

  private LogIds() {}

  public static long createPrimaryId(RandomGenerator random, int engineCount) {
    long bits = random.nextLong(1, Long.MAX_VALUE);
    return engineCount == 1
        ? bits
        : Long.MIN_VALUE | (bits & ~LAYOUT_MASK) | ((engineCount - 1L) << INDEX_BITS);
  }

  public static int getEngineCount(long logId) {
    return (getLayout(logId) >> INDEX_BITS) + 1;
  }

  public static int getEngineIndex(long logId) {
    return getLayout(logId) & INDEX_MASK;
  }

  public static boolean isPrimary(long logId) {
    return getEngineIndex(logId) == 0;
  }

  public static long getPrimaryId(long logId) {
    return logId - getEngineIndex(logId);
  }

  public static boolean haveSameReplica(long logId, long otherLogId) {
    return getPrimaryId(logId) == getPrimaryId(otherLogId);
  }

  /** Returns the secondary logs of a primary log, and none for a secondary one. */
  public static List<Long> listSecondaryIds(long logId) {
    return logId >= 0 || !isPrimary(logId)
        ? List.of()
        : LongStream.range(1, getEngineCount(logId)).map(index -> logId + index).boxed().toList();
  }

  /** Returns the index of a key's engine. Each engine has one of equal ranges of a mixed hash. */
  public static int selectEngine(long keyHash, int engineCount) {
    long fraction = (keyHash * 0x9e3779b97f4a7c15L) >>> Integer.SIZE;
    return (int) ((fraction * engineCount) >>> Integer.SIZE);
  }

  /** Returns whether the key belongs to this one of its replica's logs. */
  static boolean coversKey(long logId, long keyHash) {
    return logId >= 0 || selectEngine(keyHash, getEngineCount(logId)) == getEngineIndex(logId);
  }

  /** Returns whether both logs cover some key. */
  public static boolean haveCommonKeys(long logId, long otherLogId) {
    return startsBeforeEnd(logId, otherLogId) && startsBeforeEnd(otherLogId, logId);
  }

  private static boolean startsBeforeEnd(long startingLogId, long endingLogId) {
    return getEngineIndex(startingLogId) * getEngineCount(endingLogId)
        < (getEngineIndex(endingLogId) + 1) * getEngineCount(startingLogId);
  }

  /** Returns a value that is equal for logs that cover the same keys. */
  static int getLayout(long logId) {
    return logId >= 0 ? 0 : (int) logId & LAYOUT_MASK;
  }
}
