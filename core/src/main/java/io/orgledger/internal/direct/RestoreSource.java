package io.orgledger.internal.direct;

/**
 * The export that a restore imports.
 *
 * @param lossyRestoreMillis the loss epoch of its keys, or 0 if neither this restore nor one of its
 *     source loses writes
 * @param exportId equal for all copies of one export, or 0 if it is unknown
 * @param isIncomplete whether the restore omits keys of the source
 */
public record RestoreSource(long lossyRestoreMillis, long exportId, boolean isIncomplete) {
  /** Returns an export of which only the loss epoch is known. */
  public static RestoreSource ofEpoch(long lossyRestoreMillis) {
    return new RestoreSource(lossyRestoreMillis, /* exportId= */ 0, /* isIncomplete= */ false);
  }
}
