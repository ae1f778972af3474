package io.orgledger.internal.page;

import org.jspecify.annotations.Nullable;

/** The names from {@code from} (inclusive) to {@code to} (exclusive; null for no bound). */
public record ScanRange(String from, @Nullable String to, Direction direction) {
  public static final ScanRange ALL = new ScanRange("", null, Direction.ASCENDING);

  public boolean isEmpty() {
    return to != null && EntryNames.compare(from, to) >= 0;
  }
}
