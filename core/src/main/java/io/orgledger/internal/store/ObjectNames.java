package io.orgledger.internal.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Text;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The names of all objects, relative to the store prefix. Users' text appears only as base64url,
 * after a hash that spreads the names over the store's partitions.
 */
public final class ObjectNames {
  public static final String CLUSTER = "cluster";
  public static final String CLOCK = "clock";
  public static final String CHALLENGE = "challenge";
  public static final String QUARANTINE = "quarantine";
  public static final String HEAD_PREFIX = "heads/";
  public static final String PAGE_PREFIX = "pages/";
  public static final String PROBE_PREFIX = "probes/";
  public static final String LOG_PREFIX = "logs/";
  public static final String MEMBER_PREFIX = "members/";
  public static final String GENERATION_PREFIX = "generations/";
  public static final String PAUSE_MARKER_PREFIX = "paused/";
  public static final String DUE_MARKER_PREFIX = "due/";
  public static final String CREATION_MARKER_PREFIX = "created/";
  public static final String SWEEP_MARKER_PREFIX = "sweeps/";
  public static final String ERASURE_MARKER_PREFIX = "erasures/";
  public static final String CREATION_MARKER_SCAN = "marker-scan";
  public static final String IMPORT_SCAN = "import-scan";
  public static final String INTERVAL_PREFIX = "changes/";
  public static final String HISTORY_PREFIX = "history/";
  public static final String STANDBY_PREFIX = "standby/";
  public static final String PEER_KEY_PREFIX = "peer-keys/";

  /** Empty, in a cluster that has a successor. Every join lists it with the members. */
  public static final String JOIN_FENCE = MEMBER_PREFIX + "fence";

  /** The consecutive slots of a stream that one reservation names. */
  public static final int RESERVED_SLOT_COUNT = 64;

  /** Extends the name of the object whose prefix a health probe tests. */
  static final String PROBE_SUFFIX = ".probe";

  static final String RUN_FILE_PREFIX = "run-";
  static final String SLOT_FILE_PREFIX = "slot-";
  private static final String ROOT_SUFFIX = "/root";
  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern PAGE_NAME =
      Pattern.compile(PAGE_PREFIX + ".+/([0-9]{1,18})-[0-9a-f]{16}");
  private static final Pattern ROOT_NAME =
      Pattern.compile(LOG_PREFIX + "([0-9a-f]{16})" + ROOT_SUFFIX);
  private static final Pattern RUN_NAME =
      Pattern.compile(LOG_PREFIX + "[0-9a-f]{16}/run-([0-9]{1,18})");
  private static final Pattern SLOT_NAME =
      Pattern.compile(LOG_PREFIX + "([0-9a-f]{16})/slot-([0-9]{1,18})-([0-9]{1,18})");
  private static final Pattern RESERVATION_NAME =
      Pattern.compile(LOG_PREFIX + "([0-9a-f]{16})/reservation-([0-9]{1,18})-([0-9]{1,16})");
  private static final Pattern MEMBER_NAME = Pattern.compile(MEMBER_PREFIX + "([0-9a-f]{16})\\..*");
  private static final Pattern SWEEP_MARKER_NAME =
      Pattern.compile(SWEEP_MARKER_PREFIX + "([0-9a-f]{16})-([0-9]{1,18})");
  private static final int HASH_DIGITS = 8;

  /** File-backed stores such as MinIO limit each path segment to 255 bytes. */
  private static final int MAX_SEGMENT_LENGTH = 200;

  /** The plus sign is outside base64url, so no name is a directory of another. */
  private static final String SEGMENT_SEPARATOR = "+/";

  /**
   * The parts of a name from {@link #getSlotName}; {@code logId} is that of the stream's writer.
   */
  public record SlotName(long logId, long streamNumber, long slotNumber) {}

  /** An empty object that asks for the last sweep of a retired log at {@code dueMillis}. */
  public record SweepMarker(long logId, long dueMillis) {
    public static Optional<SweepMarker> parseName(String name) {
      return Optional.of(SWEEP_MARKER_NAME.matcher(name))
          .filter(Matcher::matches)
          .map(
              match ->
                  new SweepMarker(
                      HexFormat.fromHexDigitsToLong(match.group(1)),
                      Long.parseLong(match.group(2))));
    }

    public String getName() {
      return SWEEP_MARKER_PREFIX + formatLogId(logId) + "-" + dueMillis;
    }
  }

  private ObjectNames() {}

  public static String getHeadName(String key) {
    return HEAD_PREFIX + encodeText(key);
  }

  /** Returns the key that {@link #getHeadName} maps to {@code headName}. */
  public static String parseHeadName(String headName) {
    String encoded = headName.substring(HEAD_PREFIX.length() + HASH_DIGITS + 1);
    return decodeBase64(joinSegments(encoded));
  }

  /** Returns false for a foreign object, such as a folder marker that an S3 console created. */
  public static boolean isHeadName(String name) {
    try {
      return name.equals(getHeadName(parseHeadName(name)));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      return false;
    }
  }

  /** Returns the key of a head, page or marker, or null for any other name. */
  static @Nullable String findKey(String name) {
    for (String prefix : List.of(CREATION_MARKER_PREFIX, PAUSE_MARKER_PREFIX, DUE_MARKER_PREFIX)) {
      if (name.startsWith(prefix)) {
        return findKey(HEAD_PREFIX + name.substring(prefix.length()));
      }
    }
    int endIndex = name.lastIndexOf('/');
    String headName =
        name.startsWith(PAGE_PREFIX) && endIndex > PAGE_PREFIX.length()
            ? HEAD_PREFIX + name.substring(PAGE_PREFIX.length(), endIndex)
            : name;
    return isHeadName(headName) ? parseHeadName(headName) : null;
  }

  /** Returns a name that no object has, in the shard of the object {@code name}. */
  public static String getAbsentName(String name) {
    return name.substring(0, Math.min(name.length() - 1, name.indexOf('/') + 1 + HASH_DIGITS))
        + ".absent";
  }

  /** Returns the name of a probe object in the shard of {@code key}. */
  public static String getRetentionProbeName(String key) {
    return PROBE_PREFIX + encodeText(key).substring(0, HASH_DIGITS) + "-retention";
  }

  public static String getCreationMarkerName(String key) {
    return CREATION_MARKER_PREFIX + encodeText(key);
  }

  public static String getPauseMarkerName(String key) {
    return PAUSE_MARKER_PREFIX + encodeText(key);
  }

  public static String getDueMarkerName(String key) {
    return DUE_MARKER_PREFIX + encodeText(key);
  }

  /** Returns the keys of the markers among {@code names}, which start with {@code prefix}. */
  public static List<String> parseMarkerNames(String prefix, List<String> names) {
    return names.stream()
        .map(name -> HEAD_PREFIX + name.substring(prefix.length()))
        .filter(ObjectNames::isHeadName)
        .map(ObjectNames::parseHeadName)
        .toList();
  }

  /** Returns the prefix of all pages of {@code key}, and of no other object. */
  public static String getPagePrefix(String key) {
    return PAGE_PREFIX + encodeText(key) + "/";
  }

  public static String getPageName(String key, long round, long pageId) {
    return getPagePrefix(key) + round + "-" + HEX.toHexDigits(pageId);
  }

  /** Returns the round in a name from {@link #getPageName}, or nothing for any other name. */
  public static OptionalLong parsePageRound(String name) {
    return parseNumber(PAGE_NAME, name);
  }

  public static String formatLogId(long logId) {
    return HEX.toHexDigits(logId);
  }

  public static String getRootName(long logId) {
    return LOG_PREFIX + formatLogId(logId) + ROOT_SUFFIX;
  }

  public static boolean isRootName(String name) {
    return name.startsWith(LOG_PREFIX) && name.endsWith(ROOT_SUFFIX);
  }

  /** Returns the log id in a name from {@link #getRootName}, or nothing for any other name. */
  public static OptionalLong parseRootLogId(String name) {
    Matcher matcher = ROOT_NAME.matcher(name);
    return matcher.matches()
        ? OptionalLong.of(HexFormat.fromHexDigitsToLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  public static String getRunPrefix(long logId) {
    return getLogPrefix(logId) + RUN_FILE_PREFIX;
  }

  public static String getRunName(long logId, long runId) {
    return getRunPrefix(logId) + runId;
  }

  /** Returns the id in a name from {@link #getRunName}, or nothing for any other name. */
  public static OptionalLong parseRunId(String name) {
    return parseNumber(RUN_NAME, name);
  }

  /** Returns the prefix of the log's root, its runs, and the slots of its streams. */
  public static String getLogPrefix(long logId) {
    return LOG_PREFIX + formatLogId(logId) + "/";
  }

  public static String getSlotPrefix(long logId) {
    return getLogPrefix(logId) + SLOT_FILE_PREFIX;
  }

  public static String getStreamPrefix(long logId, long streamNumber) {
    return getSlotPrefix(logId) + streamNumber + "-";
  }

  public static String getSlotName(long logId, long streamNumber, long slotNumber) {
    return getStreamPrefix(logId, streamNumber) + slotNumber;
  }

  public static boolean isSlotName(String name) {
    return SLOT_NAME.matcher(name).matches();
  }

  /** Returns null unless {@code name} is that of a slot. */
  public static @Nullable SlotName parseSlotName(String name) {
    Matcher matcher = SLOT_NAME.matcher(name);
    return matcher.matches()
        ? new SlotName(
            HexFormat.fromHexDigitsToLong(matcher.group(1)),
            Long.parseLong(matcher.group(2)),
            Long.parseLong(matcher.group(3)))
        : null;
  }

  public static String getReservationName(long logId, long streamNumber, long blockNumber) {
    return getLogPrefix(logId) + "reservation-" + streamNumber + "-" + blockNumber;
  }

  public static boolean isReservationName(String name) {
    return RESERVATION_NAME.matcher(name).matches();
  }

  /** Returns the slots that the reservation {@code name} covers, or none for any other name. */
  public static List<String> listReservedSlotNames(String name) {
    Matcher matcher = RESERVATION_NAME.matcher(name);
    if (!matcher.matches()) {
      return List.of();
    }
    long logId = HexFormat.fromHexDigitsToLong(matcher.group(1));
    long streamNumber = Long.parseLong(matcher.group(2));
    long firstSlot = Long.parseLong(matcher.group(3)) * RESERVED_SLOT_COUNT;
    return LongStream.range(firstSlot, firstSlot + RESERVED_SLOT_COUNT)
        .mapToObj(slot -> getSlotName(logId, streamNumber, slot))
        .toList();
  }

  /** Returns the log id in the name of a member object, or nothing for any other name. */
  public static OptionalLong parseMemberLogId(String name) {
    Matcher matcher = MEMBER_NAME.matcher(name);
    return matcher.matches()
        ? OptionalLong.of(HexFormat.fromHexDigitsToLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  private static OptionalLong parseNumber(Pattern pattern, String name) {
    Matcher matcher = pattern.matcher(name);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  public static String getGenerationName(String replicaName) {
    return GENERATION_PREFIX + encodeText(replicaName);
  }

  public static String getPeerKeyPrefix(long epoch) {
    return PEER_KEY_PREFIX + HEX.toHexDigits(epoch) + "/";
  }

  public static String getPeerKeyName(long epoch, ByteString publicKey) {
    return getPeerKeyPrefix(epoch)
        + Base64.getUrlEncoder().withoutPadding().encodeToString(publicKey.toByteArray());
  }

  public static String encodeBase64(String text) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(text.getBytes(UTF_8));
  }

  public static String decodeBase64(String encoded) {
    return new String(Base64.getUrlDecoder().decode(encoded), UTF_8);
  }

  /** Splits {@code text}, which has no plus sign, into path segments that every store accepts. */
  public static String splitIntoSegments(String text) {
    return text.length() <= MAX_SEGMENT_LENGTH
        ? text
        : text.substring(0, MAX_SEGMENT_LENGTH)
            + SEGMENT_SEPARATOR
            + splitIntoSegments(text.substring(MAX_SEGMENT_LENGTH));
  }

  /** The inverse of {@link #splitIntoSegments}. */
  public static String joinSegments(String path) {
    return path.replace(SEGMENT_SEPARATOR, "");
  }

  public static String encodeText(String text) {
    int hash = (int) Text.computeHash(text);
    return HEX.toHexDigits(hash) + "-" + splitIntoSegments(encodeBase64(text));
  }
}
