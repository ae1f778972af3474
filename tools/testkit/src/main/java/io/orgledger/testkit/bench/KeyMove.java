package io.orgledger.testkit.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orgledger.emulator.storage.AuditReader;
import io.orgledger.emulator.storage.AuditRecord;
import io.orgledger.testkit.load.KeySpace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A takeover as the store saw it: a put of a key's head by another client than the one before. A
 * replica's access key id is its name. This needs nothing from the build under test, and so means
 * the same for every commit.
 *
 * @param nanos the epoch time at which the store accepted the head
 */
public record KeyMove(long nanos, int keyIndex, String source, String target) {
  private static final Pattern HEAD_NAME = Pattern.compile("heads/[0-9a-f]{8}-([\\w-]+)$");
  private static final Pattern KEY = Pattern.compile(KeySpace.KEY_PREFIX + "([0-9]{1,9})");

  /** Reads the moves of the benchmark's keys from the audit trail of one emulator. */
  public static List<KeyMove> readAuditTrail(Path dataDirectory) throws IOException {
    List<KeyMove> moves = new ArrayList<>();
    Map<Integer, String> holders = new HashMap<>();
    AuditReader.readRecords(
        dataDirectory,
        put -> {
          int keyIndex = parseKeyIndex(put);
          String source = keyIndex < 0 ? null : holders.put(keyIndex, put.client());
          if (source != null && !source.equals(put.client())) {
            long nanos = TimeUnit.MILLISECONDS.toNanos(put.timeMillis());
            moves.add(new KeyMove(nanos, keyIndex, source, put.client()));
          }
        });
    return moves;
  }

  /** Returns -1 unless {@code record} is a put of the head of a benchmark key. */
  private static int parseKeyIndex(AuditRecord record) {
    Matcher head = HEAD_NAME.matcher(record.name());
    if (record.isDelete() || !head.find()) {
      return -1;
    }
    Matcher key = KEY.matcher(new String(Base64.getUrlDecoder().decode(head.group(1)), UTF_8));
    return key.matches() ? Integer.parseInt(key.group(1)) : -1;
  }
}
