package io.orgledger.emulator.server;

import io.orgledger.emulator.admin.RequestType;
import io.orgledger.emulator.admin.Stats;
import io.orgledger.emulator.storage.ObjectNames;
import io.orgledger.emulator.storage.Storage;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The counters behind {@code /_admin/stats}. One lock makes a snapshot consistent. */
final class RequestCounters {
  private static final int HISTORY_SECONDS = 3600;
  private static final int MAX_DIRECTORY_COUNT = 256;
  private static final String OVERFLOW_DIRECTORY = "*";

  private final String prefix;
  private final long[] totals = new long[RequestType.values().length];
  private final Map<String, long[]> countsByDirectory = new HashMap<>();
  private final long[] countsByStatus = new long[600];
  private final long[] historySeconds = new long[HISTORY_SECONDS];
  private final long[] historyCounts = new long[HISTORY_SECONDS];
  private long bytesIn;
  private long bytesOut;

  RequestCounters(String statsPrefix) {
    boolean needsSlash = !statsPrefix.isEmpty() && !statsPrefix.endsWith("/");
    prefix = ObjectNames.fromText(needsSlash ? statsPrefix + "/" : statsPrefix);
  }

  void recordRequest(RequestType type, String name, int bodyBytes) {
    int start = name.startsWith(prefix) ? prefix.length() : 0;
    String directory = name.substring(start, Math.max(start, name.indexOf('/', start)));
    long second = System.currentTimeMillis() / 1000;
    int slot = (int) (second % HISTORY_SECONDS);
    synchronized (this) {
      totals[type.ordinal()]++;
      bytesIn += bodyBytes;
      if (countsByDirectory.size() >= MAX_DIRECTORY_COUNT
          && !countsByDirectory.containsKey(directory)) {
        directory = OVERFLOW_DIRECTORY;
      }
      countsByDirectory
          .computeIfAbsent(directory, key -> new long[totals.length])[type.ordinal()]++;
      if (historySeconds[slot] != second) {
        historySeconds[slot] = second;
        historyCounts[slot] = 0;
      }
      historyCounts[slot]++;
    }
  }

  synchronized void recordResponse(int status, int bodyBytes) {
    countsByStatus[status]++;
    bytesOut += bodyBytes;
  }

  synchronized Stats getStats(Storage storage) {
    Map<String, Map<RequestType, Long>> byDirectory = new TreeMap<>();
    countsByDirectory.forEach(
        (directory, counts) -> byDirectory.put(ObjectNames.toText(directory), toMap(counts)));
    Map<Long, Long> perSecond = new TreeMap<>();
    long oldestSecond = System.currentTimeMillis() / 1000 - HISTORY_SECONDS;
    for (int slot = 0; slot < HISTORY_SECONDS; slot++) {
      if (historySeconds[slot] > oldestSecond) {
        perSecond.put(historySeconds[slot], historyCounts[slot]);
      }
    }
    Map<Integer, Long> byStatus = new TreeMap<>();
    for (int status = 0; status < countsByStatus.length; status++) {
      if (countsByStatus[status] > 0) {
        byStatus.put(status, countsByStatus[status]);
      }
    }
    return new Stats(
        toMap(totals),
        bytesIn,
        bytesOut,
        byDirectory,
        perSecond,
        byStatus,
        storage.getObjectCount(),
        storage.getLiveBytes());
  }

  private static Map<RequestType, Long> toMap(long[] counts) {
    Map<RequestType, Long> map = new EnumMap<>(RequestType.class);
    for (RequestType type : RequestType.values()) {
      map.put(type, counts[type.ordinal()]);
    }
    return map;
  }
}
