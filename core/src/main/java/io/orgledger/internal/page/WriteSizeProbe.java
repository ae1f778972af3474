package io.orgledger.internal.page;

import org.jspecify.annotations.Nullable;

/** Tests whether the store accepts the size of a write, before that write can end the log. */
public interface WriteSizeProbe {
  WriteSizeProbe UNLIMITED = new WriteSizeProbe() {};

  /** Returns the probe that a write of {@code writeBytes} must wait for, or null. */
  default PagePins.@Nullable Prerequisite findProbe(long writeBytes) {
    return null;
  }

  default long getMaxWriteBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns the smallest size of a write that the store is known to refuse. */
  default long getMinRefusedBytes() {
    return Long.MAX_VALUE;
  }
}
