package io.orgledger.internal.store;

/**
 * The set of stored and sent formats that a cluster may use. The level only rises, and only after
 * every replica that does not support the next one is fenced. A new cluster has the latest level.
 *
 * <p>A process learns of a rise some seconds late, so a key can move from a holder that knows the
 * higher level to one that does not. The level therefore only decides what a process starts to
 * write: it must read and keep the data of every level that it supports.
 */
public enum FeatureLevel {
  /** The formats of release 0.2.0, whose replicas may be members. */
  LEVEL_2(2),

  /** The formats of release 0.3.0. */
  LEVEL_3(3),

  /** The formats of release 0.4.0. */
  LEVEL_4(4);

  /** The highest level that this release supports. */
  public static final FeatureLevel LATEST = LEVEL_4;

  private final int number;

  FeatureLevel(int number) {
    this.number = number;
  }

  /**
   * Returns the level with {@code number}.
   *
   * @throws IllegalArgumentException if this release has no such level
   */
  public static FeatureLevel of(int number) {
    for (FeatureLevel level : values()) {
      if (level.number == number) {
        return level;
      }
    }
    throw new IllegalArgumentException(
        "unknown feature level %d, expected %d to %d"
            .formatted(number, LEVEL_2.number, LATEST.number));
  }

  /** Returns the number by which flags, metrics and stored objects name this level. */
  public int getNumber() {
    return number;
  }

  /** Returns whether this level includes {@code other}. */
  public boolean isAtLeast(FeatureLevel other) {
    return number >= other.number;
  }
}
