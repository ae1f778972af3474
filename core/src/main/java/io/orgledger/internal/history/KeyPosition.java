package io.orgledger.internal.history;

import io.orgledger.internal.state.KeyState;

/**
 * A key's latest saved write and erasure, against which a read verifies its end.
 *
 * @param mayGetLaterTime whether a takeover may yet give the latest records new times (rule 49)
 */
public record KeyPosition(
    String key, long version, long time, long erasedVersion, boolean mayGetLaterTime) {
  /** {@code state} must have only saved writes, as one from a {@code StoredKeyLoader} does. */
  public static KeyPosition of(String key, KeyState state, boolean isLastChangeInHead) {
    return new KeyPosition(
        key,
        state.getVersion(),
        state.getChangeTime(),
        state.getErasure().getVersion(),
        isLastChangeInHead);
  }

  /** Returns a time that no record up to {@code version} follows. */
  long getMaxTime() {
    return mayGetLaterTime ? Long.MAX_VALUE : time;
  }
}
