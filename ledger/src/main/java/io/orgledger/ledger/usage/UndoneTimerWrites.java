package io.orgledger.ledger.usage;

import io.orgledger.api.Codec;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.TimerWrites;
import io.orgledger.ledger.proto.TimerWrites.Series;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.value.Timestamps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The versions at which timers have recorded usage that restores have undone. A timer's write has
 * no request id, so its timer, meter and timestamp identify its event.
 */
public final class UndoneTimerWrites {
  private static final Codec<TimerWrites> CODEC = Codecs.of(TimerWrites::parseFrom);

  /** One event that a timer has recorded at {@code version}. */
  public record TimerWrite(String timerId, String meter, long timestampMillis, long version) {}

  private UndoneTimerWrites() {}

  static List<Long> listVersions(StateView view, String timerId, UsageEvent event) {
    long millis = event.timestamp().toEpochMilli();
    TimerWrites stored = view.get(getEntryName(timerId, millis), CODEC);
    List<Long> versions = new ArrayList<>();
    for (Series series : stored == null ? List.<Series>of() : stored.getSeriesList()) {
      if (series.getTimerId().equals(timerId) && series.getMeter().equals(event.meter())) {
        for (int index = 0; index < series.getVersionsCount(); index++) {
          if (series.getTimestampsMillis(index) == millis) {
            versions.add(series.getVersions(index));
          }
        }
      }
    }
    return versions;
  }

  /** Adds {@code writes} to the stored ones. */
  public static void storeWrites(Transaction transaction, List<TimerWrite> writes) {
    Map<String, Set<TimerWrite>> writesByName = new TreeMap<>();
    for (TimerWrite write : writes) {
      writesByName
          .computeIfAbsent(
              getEntryName(write.timerId, write.timestampMillis), unused -> new LinkedHashSet<>())
          .add(write);
    }
    transaction.prefetch(List.copyOf(writesByName.keySet()));
    writesByName.forEach(
        (name, merged) -> {
          merged.addAll(readWrites(transaction, name));
          transaction.put(name, CODEC, encodeWrites(List.copyOf(merged)));
        });
  }

  public static TimerWrites encodeWrites(List<TimerWrite> writes) {
    TimerWrites.Builder encoded = TimerWrites.newBuilder();
    Map<List<String>, Series.Builder> seriesByKey = new LinkedHashMap<>();
    for (TimerWrite write : writes) {
      seriesByKey
          .computeIfAbsent(
              List.of(write.timerId, write.meter),
              unused -> encoded.addSeriesBuilder().setTimerId(write.timerId).setMeter(write.meter))
          .addTimestampsMillis(write.timestampMillis)
          .addVersions(write.version);
    }
    return encoded.build();
  }

  public static List<TimerWrite> decodeWrites(TimerWrites encoded) {
    List<TimerWrite> writes = new ArrayList<>();
    for (Series series : encoded.getSeriesList()) {
      for (int index = 0; index < series.getVersionsCount(); index++) {
        writes.add(
            new TimerWrite(
                series.getTimerId(),
                series.getMeter(),
                series.getTimestampsMillis(index),
                series.getVersions(index)));
      }
    }
    return writes;
  }

  private static List<TimerWrite> readWrites(StateView view, String name) {
    TimerWrites stored = view.get(name, CODEC);
    return stored == null ? List.of() : decodeWrites(stored);
  }

  private static String getEntryName(String timerId, long timestampMillis) {
    return EntryNames.ofTimerWrites(
        timerId, DayIndex.toDay(Timestamps.toQuarterHour(timestampMillis)));
  }
}
