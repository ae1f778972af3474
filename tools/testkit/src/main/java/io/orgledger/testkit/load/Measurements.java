package io.orgledger.testkit.load;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** Counters, and latency histograms in microseconds per time interval. Not thread safe. */
public final class Measurements {
  public static final int SIGNIFICANT_DIGITS = 2;

  @JsonProperty private final long[] counts = new long[Counter.values().length];
  private final Map<Series, TreeMap<Long, Histogram>> histograms = new EnumMap<>(Series.class);
  private final HandoffWrites handoffWrites = new HandoffWrites(new long[0]);

  public void addCount(Counter counter, long amount) {
    counts[counter.ordinal()] += amount;
  }

  public long getCount(Counter counter) {
    return counts[counter.ordinal()];
  }

  public void recordLatency(Series series, long epochNanos, long latencyNanos) {
    getInterval(series, epochNanos / series.getIntervalNanos())
        .recordValue(Math.max(0, latencyNanos) / 1_000);
  }

  public HandoffWrites getHandoffWrites() {
    return handoffWrites;
  }

  /** Returns the sum of the intervals that overlap {@code [startNanos, endNanos)}. */
  public Histogram getHistogram(Series series, long startNanos, long endNanos) {
    Histogram sum = new Histogram(SIGNIFICANT_DIGITS);
    if (startNanos < endNanos) {
      long intervalNanos = series.getIntervalNanos();
      getIntervals(series)
          .subMap(startNanos / intervalNanos, (endNanos - 1) / intervalNanos + 1)
          .values()
          .forEach(sum::add);
    }
    return sum;
  }

  public void add(Measurements other) {
    for (Counter counter : Counter.values()) {
      addCount(counter, other.getCount(counter));
    }
    addHandoffWrites(other.handoffWrites);
    other.histograms.forEach(
        (series, intervals) ->
            intervals.forEach((index, histogram) -> getInterval(series, index).add(histogram)));
  }

  @JsonSetter("handoffWrites")
  void addHandoffWrites(HandoffWrites writes) {
    writes.stream().forEach(handoffWrites::add);
  }

  /** Returns every histogram, compressed, by series and by the index of its interval. */
  @JsonProperty
  Map<Series, Map<Long, byte[]>> getEncodedHistograms() {
    Map<Series, Map<Long, byte[]>> encoded = new EnumMap<>(Series.class);
    for (Series series : Series.values()) {
      Map<Long, byte[]> intervals = new TreeMap<>();
      getIntervals(series).forEach((index, histogram) -> intervals.put(index, encode(histogram)));
      encoded.put(series, intervals);
    }
    return encoded;
  }

  @JsonProperty
  void setEncodedHistograms(Map<Series, Map<Long, byte[]>> encoded) throws DataFormatException {
    for (var series : encoded.entrySet()) {
      for (var interval : series.getValue().entrySet()) {
        getInterval(series.getKey(), interval.getKey())
            .add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(interval.getValue()), 0));
      }
    }
  }

  private static byte[] encode(Histogram histogram) {
    byte[] bytes = new byte[histogram.getNeededByteBufferCapacity()];
    return Arrays.copyOf(bytes, histogram.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(bytes)));
  }

  private SortedMap<Long, Histogram> getIntervals(Series series) {
    return histograms.computeIfAbsent(series, unused -> new TreeMap<>());
  }

  private Histogram getInterval(Series series, long intervalIndex) {
    return getIntervals(series)
        .computeIfAbsent(intervalIndex, unused -> new PackedHistogram(SIGNIFICANT_DIGITS));
  }
}
