package io.orgledger.api;

import io.orgledger.internal.base.HashRange;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of {@code count} disjoint sets that together have every key. A key's partition depends only
 * on its name. The sets have about the same size if {@code count} is a power of two.
 *
 * @param number from 1 to {@code count}
 * @param count from 1 to 256
 */
public record KeyPartition(int number, int count) {
  /** The partition that has every key. */
  public static final KeyPartition ALL = new KeyPartition(1, 1);

  private static final Pattern FORMAT = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");

  /** Validates both values. */
  public KeyPartition {
    if (number < 1 || number > count || count > HashRange.BYTE_VALUE_COUNT) {
      throw createFormatError(number + "/" + count);
    }
  }

  /**
   * Parses {@code I/N}. {@code 0/N} is {@code N/N}, so workers may count from 0 or from 1.
   *
   * @throws IllegalArgumentException if {@code text} is malformed or out of range
   */
  public static KeyPartition parse(String text) {
    Matcher matcher = FORMAT.matcher(text.strip());
    if (!matcher.matches()) {
      throw createFormatError(text);
    }
    int number = Integer.parseInt(matcher.group(1));
    int count = Integer.parseInt(matcher.group(2));
    return new KeyPartition(number == 0 ? count : number, count);
  }

  /** Returns whether {@code key} belongs to this partition. */
  public boolean containsKey(String key) {
    return HashRange.ofPartition(number, count).containsKey(key);
  }

  /** Returns the text that {@link #parse} accepts. */
  @Override
  public String toString() {
    return number + "/" + count;
  }

  private static IllegalArgumentException createFormatError(String text) {
    return new IllegalArgumentException(
        "partition must be I/N, with N from 1 to 256 and I at most N, got " + text);
  }
}
