package io.orgledger.testkit.check;

import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.Kind;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** The latency of acknowledged events and the number of failed attempts, by time of sending. */
final class LatencyTimeline {
  private static final int MAX_BUCKET_COUNT = 600;
  private static final int SIGNIFICANT_DIGITS = 2;

  final long startMicros;
  final long bucketMicros;
  final Histogram overall = new Histogram(SIGNIFICANT_DIGITS);
  final Histogram[] latencies;
  final long[] failureCounts;

  LatencyTimeline(long startMicros, long endMicros) {
    this.startMicros = startMicros;
    long seconds = TimeUnit.MICROSECONDS.toSeconds(Math.max(0, endMicros - startMicros));
    bucketMicros = TimeUnit.SECONDS.toMicros(seconds / MAX_BUCKET_COUNT + 1);
    int bucketCount = (int) (TimeUnit.SECONDS.toMicros(seconds) / bucketMicros) + 1;
    failureCounts = new long[bucketCount];
    latencies = new Histogram[bucketCount];
    Arrays.setAll(latencies, index -> new Histogram(SIGNIFICANT_DIGITS));
  }

  void addAttempt(Attempt attempt) {
    long offsetMicros = attempt.getStartMicros() - attempt.getDelayMicros() - startMicros;
    long index = Math.floorDiv(offsetMicros, bucketMicros);
    if (attempt.getKind() != Kind.EVENT || index < 0 || index >= latencies.length) {
      return;
    }
    if (RecordedWrite.isAcknowledgement(attempt)) {
      long latencyMicros = attempt.getDelayMicros() + attempt.getDurationMicros();
      latencies[(int) index].recordValue(latencyMicros);
      overall.recordValue(latencyMicros);
    } else {
      failureCounts[(int) index]++;
    }
  }
}
