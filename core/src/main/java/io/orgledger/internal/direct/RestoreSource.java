package io.orgledger.internal.direct;

import java.util.OptionalLong;

/**
 * The export that a restore imports.
 *
 * @param lossyRestoreMillis the loss epoch of its keys, or 0 if neither this restore nor one of its
 *     source loses writes
 * @param exportId equal for all copies of one export, or 0 if it is unknown
 * @param isIncomplete whether the restore omits keys of the source
 * @param continuedEpochMillis if the source may have created keys since the export, the loss epoch
 *     in which it has numbered them; 0 if it had no loss
 */
public record RestoreSource(
    long lossyRestoreMillis,
    long exportId,
    boolean isIncomplete,
    OptionalLong continuedEpochMillis) {
  /** Returns keys of which only the loss epoch is known. */
  public static RestoreSource ofEpoch(long lossyRestoreMillis) {
    return new RestoreSource(
        lossyRestoreMillis, /* exportId= */ 0, /* isIncomplete= */ false, OptionalLong.empty());
  }
}
