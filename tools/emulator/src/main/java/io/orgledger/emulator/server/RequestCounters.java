package io.orgledger.emulator.server;

import io.orgledger.emulator.admin.RequestHistory;
import io.orgledger.emulator.admin.RequestType;
import io.orgledger.emulator.admin.Stats;
import io.orgledger.emulator.storage.ObjectNames;
import io.orgledger.emulator.storage.Storage;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The counters behind {@code /_admin/stats} and {@code /_admin/history}. One lock makes a snapshot
 * consistent.
 */
final class RequestCounters {
  private static final int HISTORY_SECONDS = 3600;
  private static final int MAX_DIRECTORY_COUNT = 256;
  private static final String OVERFLOW_DIRECTORY = "*";
  private static final Pattern NESTED_NAME =
      Pattern.compile("([^/]++/)[^/]++/([a-z]++)(?:-[-0-9]*+)?");

  private final String prefix;
  private final long firstSecond = getCurrentSecond();
  private final Counters totals = new Counters();
  private final TreeMap<Long, Counters> countersBySecond = new TreeMap<>();
  private final long[] countsByStatus = new long[600];

  RequestCounters(String statsPrefix) {
    boolean needsSlash = !statsPrefix.isEmpty() && !statsPrefix.endsWith("/");
    prefix = ObjectNames.fromText(needsSlash ? statsPrefix + "/" : statsPrefix);
  }

  void recordRequest(RequestType type, String name, int bodyBytes) {
    String directory =
        getDirectory(name.startsWith(prefix) ? name.substring(prefix.length()) : name);
    synchronized (this) {
      if (totals.countsByDirectory.size() >= MAX_DIRECTORY_COUNT
          && !totals.countsByDirectory.containsKey(directory)) {
        directory = OVERFLOW_DIRECTORY;
      }
      totals.addRequest(type, directory, bodyBytes);
      getCurrentCounters().addRequest(type, directory, bodyBytes);
    }
  }

  /** Maps {@code heads/1} to {@code heads}, and {@code logs/1/run-2} to {@code logs/run}. */
  private static String getDirectory(String name) {
    Matcher nested = NESTED_NAME.matcher(name);
    return nested.matches()
        ? nested.group(1) + nested.group(2)
        : name.substring(0, Math.max(0, name.indexOf('/')));
  }

  synchronized void recordResponse(int status, int bodyBytes) {
    countsByStatus[status]++;
    totals.bytesOut += bodyBytes;
    getCurrentCounters().bytesOut += bodyBytes;
  }

  synchronized Stats getStats(Storage storage) {
    Map<Long, Long> perSecond = new TreeMap<>();
    countersBySecond
        .tailMap(getCurrentSecond() - HISTORY_SECONDS)
        .forEach((second, counters) -> perSecond.put(second, Arrays.stream(counters.counts).sum()));
    perSecond.values().removeIf(count -> count == 0);
    Map<Integer, Long> byStatus = new TreeMap<>();
    for (int status = 0; status < countsByStatus.length; status++) {
      if (countsByStatus[status] > 0) {
        byStatus.put(status, countsByStatus[status]);
      }
    }
    return new Stats(
        toMap(totals.counts),
        totals.bytesIn,
        totals.bytesOut,
        totals.toCounts().requestsByDirectory(),
        perSecond,
        byStatus,
        storage.getObjectCount(),
        storage.getLiveBytes());
  }

  synchronized RequestHistory getHistory(long requestedSecond) {
    long endSecond = getCurrentSecond();
    long startSecond =
        Math.max(requestedSecond, Math.max(firstSecond, endSecond - HISTORY_SECONDS));
    Map<Long, RequestHistory.Counts> seconds = new TreeMap<>();
    countersBySecond
        .subMap(Math.min(startSecond, endSecond), endSecond)
        .forEach((second, counters) -> seconds.put(second, counters.toCounts()));
    return new RequestHistory(startSecond, endSecond, seconds);
  }

  private Counters getCurrentCounters() {
    long second = getCurrentSecond();
    Counters counters = countersBySecond.get(second);
    if (counters == null) {
      countersBySecond.headMap(second - HISTORY_SECONDS).clear();
      counters = new Counters();
      countersBySecond.put(second, counters);
    }
    return counters;
  }

  private static long getCurrentSecond() {
    return System.currentTimeMillis() / 1000;
  }

  private static Map<RequestType, Long> toMap(long[] counts) {
    Map<RequestType, Long> map = new EnumMap<>(RequestType.class);
    for (RequestType type : RequestType.values()) {
      map.put(type, counts[type.ordinal()]);
    }
    return map;
  }

  /** The counters of one second, or of the emulator's lifetime. */
  private static final class Counters {
    final long[] counts = new long[RequestType.values().length];
    final Map<String, long[]> countsByDirectory = new HashMap<>();
    long bytesIn;
    long bytesOut;

    void addRequest(RequestType type, String directory, int bodyBytes) {
      counts[type.ordinal()]++;
      countsByDirectory
          .computeIfAbsent(directory, key -> new long[counts.length])[type.ordinal()]++;
      bytesIn += bodyBytes;
    }

    RequestHistory.Counts toCounts() {
      Map<String, Map<RequestType, Long>> byDirectory = new TreeMap<>();
      countsByDirectory.forEach(
          (directory, byType) -> byDirectory.put(ObjectNames.toText(directory), toMap(byType)));
      return new RequestHistory.Counts(byDirectory, bytesIn, bytesOut);
    }
  }
}
