package io.orgledger.api;

import java.util.List;

/**
 * The writes of a key whose effects {@linkplain Transaction#applyRestore restores} have removed.
 * Their request ids count as unused, with the exceptions that are listed there.
 *
 * @param ranges in ascending order; the last one starts after the latest restore's target
 */
public record UndoneVersions(List<Range> ranges) {
  /** Those of a key without a restore. */
  public static final UndoneVersions NONE = new UndoneVersions(List.of());

  /** The versions above {@code afterVersion}, up to and including {@code lastVersion}. */
  public record Range(long afterVersion, long lastVersion) {}

  /** Copies {@code ranges}. */
  public UndoneVersions {
    ranges = List.copyOf(ranges);
  }

  /** Returns whether the write {@code version} is undone. */
  public boolean containsVersion(long version) {
    for (Range range : ranges) {
      if (version > range.afterVersion && version <= range.lastVersion) {
        return true;
      }
    }
    return false;
  }
}
