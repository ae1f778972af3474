package io.orgledger.internal.due;

import io.orgledger.api.Limits;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.DueEntry;
import io.orgledger.internal.proto.IdleMark;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The names of the due index. Each partition is an ordinary key with a reserved name, so it is
 * placed, fenced, moved and recovered like any other. A partition exists from its first entry on,
 * and is never idle.
 */
public final class DueIndex {
  /** With 100 million entries, a partition has about 20 MB, and a tree of one level. */
  private static final int PARTITION_COUNT = 256;

  private static final String KEY_PREFIX = Limits.RESERVED_KEY_PREFIX;
  private static final HexFormat HEX = HexFormat.of();
  private static final int NUMBER_DIGITS = 16;

  /** Sorts after every name of {@link #formatEntryName}. */
  static final String DELAY_PREFIX = "s";

  public static final List<String> INDEX_KEYS =
      IntStream.range(0, PARTITION_COUNT)
          .mapToObj(partition -> KEY_PREFIX + HEX.toHexDigits((byte) partition))
          .toList();

  private DueIndex() {}

  public static boolean isIndexKey(String key) {
    return key.startsWith(KEY_PREFIX);
  }

  /** Returns the partition of {@code key}. A listing of heads has a partition's keys together. */
  public static String getIndexKey(String key) {
    return INDEX_KEYS.get((int) Text.computeHash(key) >>> 24);
  }

  /** Returns the entry that {@code mark}, which has a wake time, requires for {@code key}. */
  public static DueEntry createEntry(String key, IdleMark mark) {
    return DueEntry.newBuilder()
        .setKey(key)
        .setRound(mark.getEntryRound())
        .setWakeMillis(mark.getWakeMillis())
        .setDelayStartMillis(mark.getDelayStartMillis())
        .build();
  }

  /**
   * Returns the name of {@code entry} in its partition, which sorts by time. It has the round, so
   * that a delayed removal cannot remove the entry of a later release (safety rule 41).
   */
  public static String formatEntryName(DueEntry entry) {
    return formatNumber(entry.getWakeMillis())
        + " "
        + Long.toHexString(entry.getRound())
        + " "
        + Long.toHexString(entry.getDelayStartMillis())
        + " "
        + entry.getKey();
  }

  /** Returns the second name of an entry with a delay, which sorts by the start of that delay. */
  static String formatDelayName(DueEntry entry) {
    return DELAY_PREFIX + formatNumber(entry.getDelayStartMillis()) + formatEntryName(entry);
  }

  /** The inverse of {@link #formatEntryName} and {@link #formatDelayName}. */
  public static DueEntry parseEntryName(String name) {
    int startIndex = name.startsWith(DELAY_PREFIX) ? DELAY_PREFIX.length() + NUMBER_DIGITS : 0;
    String[] fields = name.substring(startIndex).split(" ", 4);
    return DueEntry.newBuilder()
        .setWakeMillis(HexFormat.fromHexDigitsToLong(fields[0]))
        .setRound(HexFormat.fromHexDigitsToLong(fields[1]))
        .setDelayStartMillis(HexFormat.fromHexDigitsToLong(fields[2]))
        .setKey(fields[3])
        .build();
  }

  static String formatNumber(long number) {
    return HEX.toHexDigits(number);
  }
}
