package io.orgledger.internal.base;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Something that stays stuck or slow, and that an operator should know of.
 *
 * @param key the only key that it affects, or null
 * @param description what is stuck, and the cause
 */
public record Problem(Kind kind, @Nullable String key, String description) {
  /** The label of the series {@code problems} and {@code problem_episodes_total}. */
  public enum Kind {
    /** A commit, a seal or a retirement. */
    ROOT_PUT,
    /** A spill, a large write or a merge. */
    RUN_PUT,
    /** A takeover or a checkpoint. */
    HEAD_PUT,
    /** A checkpoint. */
    PAGE_PUT,
    OTHER_PUT,
    READ,
    DELETION,
    /** A symptom that no peer is known to lack. */
    IMPAIRED,
    /** A fault for which the replica has given up its keys. */
    UNHEALTHY,
    SLOW_THREAD,
    WRITE_SIZE_LIMIT,
    UNSUPPORTED_WORK,
    PAUSED_KEYS,
    /** A bucket that keeps object versions, which no erasure can delete. */
    BUCKET_VERSIONING,
    /** A zonal bucket that fails, and that erasures wait for. */
    ZONAL_BUCKET,
    /** The archive of the change history cannot be written or maintained. */
    HISTORY,
    /** A partition of the due index is damaged, so its keys stay held. */
    DUE_INDEX,
    PAUSED_IMPORTS;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
