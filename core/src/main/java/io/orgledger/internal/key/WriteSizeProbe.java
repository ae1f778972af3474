package io.orgledger.internal.key;

/** Tests whether the store accepts the size of a write, before that write can end the log. */
public interface WriteSizeProbe {
  boolean needsProbe(int inputBytes);

  /** Runs {@code onEnded} when a probe has ended, which may be an earlier one of another size. */
  void startProbe(int inputBytes, Runnable onEnded);
}
