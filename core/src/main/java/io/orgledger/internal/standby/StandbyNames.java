package io.orgledger.internal.standby;

import io.orgledger.internal.store.ObjectNames;
import java.util.HexFormat;

/** The names of the objects of replication. Part of the storage format. */
public final class StandbyNames {
  /** In a standby. The objects of its inbox have the names of an archive under this prefix. */
  public static final String PREFIX = ObjectNames.STANDBY_PREFIX;

  public static final String PROGRESS = PREFIX + "progress";

  /** In a standby: the {@link CopyRequest}s for keys that lack writes before the cut. */
  static final String MISSING_PREFIX = PREFIX + "missing/";

  /** In a standby: the erasures that still need a sweep. */
  static final String SWEEP_PREFIX = PREFIX + "sweeps/";

  private StandbyNames() {}

  /**
   * Returns the prefix, in a primary, of the {@link CopyRequest}s for its writes without records.
   */
  public static String getImportPrefix(long standbyId) {
    return "imports/" + HexFormat.of().toHexDigits(standbyId) + "/";
  }
}
