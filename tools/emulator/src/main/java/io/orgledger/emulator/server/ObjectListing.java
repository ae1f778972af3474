package io.orgledger.emulator.server;

import static io.orgledger.emulator.server.Responses.appendElement;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.FullHttpResponse;
import io.orgledger.emulator.storage.Entry;
import io.orgledger.emulator.storage.Storage;
import java.time.Instant;
import java.util.Base64;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One page of ListObjectsV2. In a general purpose bucket, its cost depends only on the page size.
 */
final class ObjectListing {
  // Sorts after every byte, so that a prefix with this suffix sorts after all of its names.
  private static final char AFTER_ALL_BYTES = 0x100;

  // The reversal separates names that differ only in their last character.
  private static final Comparator<String> HASH_ORDER =
      Comparator.<String>comparingInt(name -> Integer.reverse(name.hashCode()))
          .thenComparing(Comparator.naturalOrder());

  private final S3Request request;
  private final String prefix;
  private final String delimiter;
  private final String startAfter;
  private final String continuationToken;
  private final boolean urlEncoded;
  private final int maxKeys;
  private final int pageSize;
  private final StringBuilder contents = new StringBuilder();
  private final StringBuilder commonPrefixes = new StringBuilder();
  private int keyCount;

  ObjectListing(S3Request request, int maxPageSize) {
    this.request = request;
    prefix = request.getParameter("prefix", "");
    delimiter = request.getParameter("delimiter", "");
    startAfter = request.getParameter("start-after", "");
    continuationToken = request.getParameter("continuation-token", "");
    urlEncoded = request.getParameter("encoding-type", "").equals("url");
    maxKeys = parseMaxKeys(request.getParameter("max-keys", "1000"));
    pageSize = Math.min(maxKeys, maxPageSize);
    if (request.isForDirectoryBucket()) {
      checkDirectoryParameters();
    }
  }

  private void checkDirectoryParameters() {
    if (!prefix.isEmpty() && !prefix.endsWith("/")) {
      throw new S3Exception(
          S3Error.INVALID_REQUEST, "In a directory bucket, prefix must end in /, got " + prefix);
    }
    if (!delimiter.isEmpty() && !delimiter.equals("/")) {
      throw new S3Exception(
          S3Error.INVALID_REQUEST, "In a directory bucket, delimiter must be /, got " + delimiter);
    }
    if (!startAfter.isEmpty()) {
      throw new S3Exception(
          S3Error.NOT_IMPLEMENTED, "A directory bucket does not support start-after");
    }
  }

  private static int parseMaxKeys(String text) {
    try {
      return Math.toIntExact(Integer.toUnsignedLong(Integer.parseUnsignedInt(text)));
    } catch (NumberFormatException | ArithmeticException e) {
      throw new S3Exception(
          S3Error.INVALID_ARGUMENT, "max-keys must be a non-negative integer, got " + text);
    }
  }

  FullHttpResponse createResponse(Storage storage) {
    String lastKey = null;
    if (pageSize > 0) {
      lastKey =
          request.isForDirectoryBucket() ? collectUnsortedPage(storage) : collectPage(storage);
    }
    StringBuilder xml = new StringBuilder("<ListBucketResult" + Responses.XML_NAMESPACE + ">");
    appendElement(xml, "Name", request.bucket());
    appendName(xml, "Prefix", prefix);
    if (!delimiter.isEmpty()) {
      appendName(xml, "Delimiter", delimiter);
    }
    if (!startAfter.isEmpty()) {
      appendName(xml, "StartAfter", startAfter);
    }
    if (!continuationToken.isEmpty()) {
      appendElement(xml, "ContinuationToken", continuationToken);
    }
    if (lastKey != null) {
      String token =
          Base64.getUrlEncoder().withoutPadding().encodeToString(lastKey.getBytes(ISO_8859_1));
      appendElement(xml, "NextContinuationToken", token);
    }
    if (urlEncoded) {
      appendElement(xml, "EncodingType", "url");
    }
    appendElement(xml, "KeyCount", Integer.toString(keyCount));
    appendElement(xml, "MaxKeys", Integer.toString(maxKeys));
    appendElement(xml, "IsTruncated", Boolean.toString(lastKey != null));
    xml.append(contents).append(commonPrefixes).append("</ListBucketResult>");
    return Responses.createXmlResponse(200, xml);
  }

  /** Returns the last key or common prefix of the page if more follow, and otherwise null. */
  private @Nullable String collectPage(Storage storage) {
    String lastKey = continuationToken.isEmpty() ? startAfter : decodeToken();
    Iterator<String> names = storage.iterateNames(getNextName(lastKey));
    while (names.hasNext()) {
      String name = names.next();
      if (!name.startsWith(prefix)) {
        break;
      }
      Entry entry = storage.getEntry(name);
      if (entry == null) {
        continue;
      }
      if (keyCount == pageSize) {
        return lastKey;
      }
      keyCount++;
      String commonPrefix = findCommonPrefix(name);
      if (commonPrefix == null) {
        lastKey = name;
        appendEntry(entry);
      } else {
        lastKey = commonPrefix;
        appendCommonPrefix(commonPrefix);
        names = storage.iterateNames(getNextName(commonPrefix));
      }
    }
    return null;
  }

  /** Like {@link #collectPage}, in the order of a hash. Reads all names that have the prefix. */
  private @Nullable String collectUnsortedPage(Storage storage) {
    NavigableMap<String, Entry> entriesByKey = new TreeMap<>(HASH_ORDER);
    for (Iterator<String> names = storage.iterateNames(prefix); names.hasNext(); ) {
      String name = names.next();
      if (!name.startsWith(prefix)) {
        break;
      }
      Entry entry = storage.getEntry(name);
      if (entry != null) {
        entriesByKey.put(Objects.requireNonNullElse(findCommonPrefix(name), name), entry);
      }
    }
    String lastKey = null;
    for (var item :
        (continuationToken.isEmpty() ? entriesByKey : entriesByKey.tailMap(decodeToken(), false))
            .entrySet()) {
      if (keyCount == pageSize) {
        return lastKey;
      }
      keyCount++;
      lastKey = item.getKey();
      if (findCommonPrefix(lastKey) == null) {
        appendEntry(item.getValue());
      } else {
        appendCommonPrefix(lastKey);
      }
    }
    return null;
  }

  private void appendCommonPrefix(String commonPrefix) {
    appendName(commonPrefixes.append("<CommonPrefixes>"), "Prefix", commonPrefix);
    commonPrefixes.append("</CommonPrefixes>");
  }

  /** Returns the lowest name that can follow {@code lastKey} in this listing. */
  private String getNextName(String lastKey) {
    if (lastKey.compareTo(prefix) < 0) {
      return prefix;
    }
    String commonPrefix = lastKey.startsWith(prefix) ? findCommonPrefix(lastKey) : null;
    return commonPrefix == null ? lastKey + '\0' : commonPrefix + AFTER_ALL_BYTES;
  }

  private @Nullable String findCommonPrefix(String name) {
    int index = delimiter.isEmpty() ? -1 : name.indexOf(delimiter, prefix.length());
    return index < 0 ? null : name.substring(0, index + delimiter.length());
  }

  private String decodeToken() {
    try {
      return new String(Base64.getUrlDecoder().decode(continuationToken), ISO_8859_1);
    } catch (IllegalArgumentException e) {
      throw new S3Exception(
          S3Error.INVALID_ARGUMENT, "Invalid continuation-token " + continuationToken);
    }
  }

  private void appendEntry(Entry entry) {
    appendName(contents.append("<Contents>"), "Key", entry.name());
    appendElement(contents, "LastModified", Instant.ofEpochMilli(entry.timeMillis()).toString());
    appendElement(contents, "ETag", entry.getEtag());
    appendElement(contents, "Size", Integer.toString(entry.sizeBytes()));
    appendElement(
        contents, "StorageClass", request.isForDirectoryBucket() ? "EXPRESS_ONEZONE" : "STANDARD");
    contents.append("</Contents>");
  }

  private void appendName(StringBuilder xml, String tag, String name) {
    appendElement(xml, tag, urlEncoded ? S3Request.encodeUriPath(name) : name);
  }
}
