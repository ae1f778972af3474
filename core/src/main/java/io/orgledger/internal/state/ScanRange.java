package io.orgledger.internal.state;

import org.jspecify.annotations.Nullable;

/** The names from {@code from} (inclusive) to {@code to} (exclusive; null for no bound). */
record ScanRange(String from, @Nullable String to, Direction direction) {
  static final ScanRange ALL = new ScanRange("", null, Direction.ASCENDING);

  boolean isEmpty() {
    return to != null && EntryNames.compare(from, to) >= 0;
  }
}
