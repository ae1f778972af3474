package io.orgledger.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dynatrace.hash4j.hashing.Hashing;
import io.orgledger.json.JsonWriter;
import io.orgledger.ledger.value.InvalidInputException;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The last member of each line of an export: the XXH3-64 hash of the line from its first brace up
 * to that member's comma. A byte order mark and the line ending are not covered.
 */
final class LineChecksum {
  static final String MEMBER = "checksum";

  private static final int SUFFIX_BYTES = formatSuffix(0).length;

  /** A line with its ending. */
  record Line(byte[] bytes, long checksum) {}

  private LineChecksum() {}

  /** Ends the line that {@code json} has, whose outermost object is still open. */
  static Line endLine(JsonWriter json) {
    byte[] content = json.toByteArray();
    long checksum = Hashing.xxh3_64().hashBytesToLong(content);
    byte[] line = Arrays.copyOf(content, content.length + SUFFIX_BYTES + 1);
    System.arraycopy(formatSuffix(checksum), 0, line, content.length, SUFFIX_BYTES);
    line[line.length - 1] = '\n';
    return new Line(line, checksum);
  }

  /** Returns the checksum of {@code line}, which is one JSON object, or throws if it is wrong. */
  static long verifyLine(byte[] line) {
    int start = 0;
    while (line[start] != '{') {
      start++;
    }
    int end = line.length;
    while (line[end - 1] != '}') {
      end--;
    }
    int suffixIndex = Math.max(start, end - SUFFIX_BYTES);
    long checksum = Hashing.xxh3_64().hashBytesToLong(line, start, suffixIndex - start);
    if (!Arrays.equals(line, suffixIndex, end, formatSuffix(checksum), 0, SUFFIX_BYTES)) {
      throw new InvalidInputException("the checksum is wrong, so the line is damaged or edited");
    }
    return checksum;
  }

  static String formatChecksum(long checksum) {
    return HexFormat.of().toHexDigits(checksum);
  }

  private static byte[] formatSuffix(long checksum) {
    return (",\"" + MEMBER + "\":\"" + formatChecksum(checksum) + "\"}").getBytes(US_ASCII);
  }
}
