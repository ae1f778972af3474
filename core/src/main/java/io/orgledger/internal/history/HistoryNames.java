package io.orgledger.internal.history;

import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.Interval;
import io.orgledger.internal.store.ObjectNames;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The partitions of the history, and the names of its objects. Part of the storage format. */
public final class HistoryNames {
  public static final int PARTITION_COUNT = 16;

  private static final int PARTITION_SHIFT = Long.SIZE - 4;
  private static final HexFormat HEX = HexFormat.of();
  private static final int TIME_DIGIT_COUNT = 16;
  private static final Pattern LARGE_RECORD_NAME =
      Pattern.compile(
          ObjectNames.HISTORY_PREFIX
              + "[0-9a-f]/large/.+/([0-9]{1,18})-([0-9]{1,18})-([0-9]{1,18})");

  private HistoryNames() {}

  /** Partitions are ascending ranges of the signed {@code keyHash}. */
  public static int getPartition(long keyHash) {
    return (int) (keyHash >> PARTITION_SHIFT) + PARTITION_COUNT / 2;
  }

  public static int getPartition(String key) {
    return getPartition(Text.computeHash(key));
  }

  /** The latest end time sorts first, so the first page of a listing has it. */
  static String getIntervalName(Interval interval) {
    return ObjectNames.INTERVAL_PREFIX
        + HEX.toHexDigits(Long.MAX_VALUE - interval.getEndTime())
        + "."
        + Base64.getUrlEncoder().withoutPadding().encodeToString(interval.toByteArray());
  }

  /** Returns null unless {@code name} is that of an interval object. */
  public static @Nullable Interval parseIntervalName(String name) {
    try {
      String encoded = name.substring(ObjectNames.INTERVAL_PREFIX.length() + TIME_DIGIT_COUNT + 1);
      Interval interval = Interval.parseFrom(Base64.getUrlDecoder().decode(encoded));
      int sectionCount = interval.getSectionLengthsCount();
      return getIntervalName(interval).equals(name)
              && (sectionCount == 0 || sectionCount == PARTITION_COUNT)
          ? interval
          : null;
    } catch (InvalidProtocolBufferException
        | IllegalArgumentException
        | IndexOutOfBoundsException e) {
      return null;
    }
  }

  public static String getPartitionPrefix(int partition) {
    return ObjectNames.HISTORY_PREFIX + Integer.toHexString(partition) + "/";
  }

  public static String getManifestName(int partition) {
    return getPartitionPrefix(partition) + "manifest";
  }

  public static String getManifestCopyName(int partition) {
    return getPartitionPrefix(partition) + "copy";
  }

  /** Returns the relative prefix of the objects that attempts at manifest {@code sequence} add. */
  static String getGenerationPrefix(long sequence) {
    return sequence + "/";
  }

  static String getLargeRecordPrefix(int partition) {
    return getPartitionPrefix(partition) + "large/";
  }

  static String getLargeRecordPrefix(String key) {
    return getLargeRecordPrefix(getPartition(key)) + ObjectNames.encodeText(key) + "/";
  }

  static String getLargeRecordName(ChangeRecord reference) {
    return getLargeRecordPrefix(reference.getKey())
        + reference.getRound()
        + "-"
        + reference.getVersion()
        + "-"
        + reference.getTime();
  }

  /** Returns the round, version and time in the name of a large record, or null. */
  static @Nullable ChangeRecord parseLargeRecordName(String name) {
    Matcher matcher = LARGE_RECORD_NAME.matcher(name);
    return matcher.matches()
        ? ChangeRecord.newBuilder()
            .setRound(Long.parseLong(matcher.group(1)))
            .setVersion(Long.parseLong(matcher.group(2)))
            .setTime(Long.parseLong(matcher.group(3)))
            .build()
        : null;
  }
}
