package io.orgledger.internal.history;

import io.orgledger.internal.state.KeyState;

/** A key's latest saved write and erasure, against which a read verifies its end. */
public record KeyPosition(String key, long version, long time, long erasedVersion) {
  /** {@code state} must have only saved writes, as one from a {@code StoredKeyLoader} does. */
  public static KeyPosition of(String key, KeyState state) {
    return new KeyPosition(
        key, state.getVersion(), state.getChangeTime(), state.getErasure().getVersion());
  }
}
