package io.orgledger.internal.store;

import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * The names of the objects of zonal streams. Slots have the names of {@link
 * ObjectNames#getSlotName}. They and the markers are in the zonal buckets, and the rest is in the
 * regional one.
 */
public final class ZonalNames {
  public static final String SET_PREFIX = "zonal/sets/";

  /** Names the retired logs that may still have segments in a bucket that was unreachable. */
  public static final String UNCOLLECTED_LOG_PREFIX = "zonal/uncollected/";

  static final String MARKER_FILE_PREFIX = "marker-";

  private static final String ZONAL_FILE_PREFIX = "/zonal-";
  private static final String SET_FILE_PREFIX = "zonal-set-";
  private static final Pattern ID = Pattern.compile("[0-9a-f]{16}");

  private ZonalNames() {}

  public static String getSetName(long setId) {
    return SET_PREFIX + HexFormat.of().toHexDigits(setId);
  }

  public static String getUncollectedLogName(long logId) {
    return UNCOLLECTED_LOG_PREFIX + ObjectNames.formatLogId(logId);
  }

  /** Returns the prefix of the empty object that names the set in which a log has put segments. */
  public static String getSetReferencePrefix(long logId) {
    return ObjectNames.getLogPrefix(logId) + SET_FILE_PREFIX;
  }

  public static String getSetReferenceName(long logId, long setId) {
    return getSetReferencePrefix(logId) + HexFormat.of().toHexDigits(setId);
  }

  /** Returns the id that follows {@code prefix} in {@code name}, or nothing for any other name. */
  public static OptionalLong parseId(String prefix, String name) {
    return name.startsWith(prefix) && ID.matcher(name.substring(prefix.length())).matches()
        ? OptionalLong.of(HexFormat.fromHexDigitsToLong(name, prefix.length(), name.length()))
        : OptionalLong.empty();
  }

  public static String getMarkerName(long logId, int bucketIndex, long markerNumber) {
    return ObjectNames.getLogPrefix(logId) + MARKER_FILE_PREFIX + bucketIndex + "-" + markerNumber;
  }

  public static String getReservationName(long logId, long streamNumber, long blockNumber) {
    return ObjectNames.getReservationName(logId, streamNumber, blockNumber)
        .replace("/reservation-", ZONAL_FILE_PREFIX + "reservation-");
  }

  /** Returns the slots that the zonal reservation {@code name} covers; none for any other name. */
  public static List<String> listReservedSlotNames(String name) {
    return name.contains(ZONAL_FILE_PREFIX)
        ? ObjectNames.listReservedSlotNames(name.replace(ZONAL_FILE_PREFIX, "/"))
        : List.of();
  }
}
