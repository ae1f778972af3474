package io.orgledger.internal.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Base64;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names of all objects, relative to the store prefix. Users' text appears only as base64url,
 * after a hash that spreads the names over the store's partitions.
 */
public final class ObjectNames {
  public static final String CLUSTER = "cluster";
  public static final String CHALLENGE = "challenge";
  public static final String HEAD_PREFIX = "heads/";
  public static final String PAGE_PREFIX = "pages/";
  public static final String LOG_PREFIX = "logs/";
  public static final String MEMBER_PREFIX = "members/";
  public static final String GENERATION_PREFIX = "generations/";

  private static final String ROOT_SUFFIX = "/root";
  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern PAGE_NAME =
      Pattern.compile(PAGE_PREFIX + ".+/([0-9]{1,18})-[0-9a-f]{16}");
  private static final int HASH_DIGITS = 8;

  /** File-backed stores such as MinIO limit each path segment to 255 bytes. */
  private static final int MAX_SEGMENT_LENGTH = 200;

  private ObjectNames() {}

  public static String getHeadName(String key) {
    return HEAD_PREFIX + encodeText(key);
  }

  /** Returns the key that {@link #getHeadName} maps to {@code headName}. */
  public static String parseHeadName(String headName) {
    String encoded = headName.substring(HEAD_PREFIX.length() + HASH_DIGITS + 1);
    return new String(Base64.getUrlDecoder().decode(encoded.replace("+/", "")), UTF_8);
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
    Matcher matcher = PAGE_NAME.matcher(name);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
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

  public static String getRunPrefix(long logId) {
    return LOG_PREFIX + formatLogId(logId) + "/run-";
  }

  public static String getRunName(long logId, long runId) {
    return getRunPrefix(logId) + runId;
  }

  public static String getGenerationName(String replicaName) {
    return GENERATION_PREFIX + encodeText(replicaName);
  }

  private static String encodeText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    String encoded = Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    if (encoded.length() > MAX_SEGMENT_LENGTH) {
      // The plus sign is outside the alphabet, so no name is a directory of another.
      encoded =
          encoded.substring(0, MAX_SEGMENT_LENGTH) + "+/" + encoded.substring(MAX_SEGMENT_LENGTH);
    }
    return HEX.toHexDigits((int) Hashing.xxh3_64().hashBytesToLong(bytes)) + "-" + encoded;
  }
}
