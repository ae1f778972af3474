package io.orgledger.testkit.bench;

import io.orgledger.testkit.cluster.OperationsClient;
import io.orgledger.testkit.cluster.ServerProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The kind of replica that a fault affects first. */
public enum FaultTarget {
  ANY,
  WRITER,
  NON_WRITER;

  /** A replica that saves a segment within this time is a stream writer. */
  static final Duration SAMPLE_DURATION = Duration.ofMillis(500);

  private static final int MAX_SAMPLE_COUNT = 10;

  /** Returns the segment count of each replica. */
  interface SegmentCounts {
    List<Long> fetchCounts() throws IOException;
  }

  /** Returns {@code replicas}, with those of this kind first. */
  List<ServerProcess> sortReplicas(List<ServerProcess> replicas)
      throws IOException, InterruptedException {
    return this == ANY
        ? replicas
        : sampleReplicas(replicas, () -> fetchSegmentCounts(replicas), SAMPLE_DURATION);
  }

  /** Repeats a sample that shows no target, since a stall stops the streams for a moment. */
  <T> List<T> sampleReplicas(List<T> replicas, SegmentCounts counts, Duration sampleDuration)
      throws IOException, InterruptedException {
    List<Long> earlierCounts = counts.fetchCounts();
    for (int sampleCount = 0; sampleCount < MAX_SAMPLE_COUNT; sampleCount++) {
      Thread.sleep(sampleDuration.toMillis());
      List<Long> laterCounts = counts.fetchCounts();
      List<T> sortedReplicas = sortReplicas(replicas, earlierCounts, laterCounts);
      if (!sortedReplicas.isEmpty()) {
        return sortedReplicas;
      }
      earlierCounts = laterCounts;
    }
    throw new IOException("no replica matches --fault-target " + this);
  }

  /** Returns an empty list if no replica is of this kind. */
  <T> List<T> sortReplicas(List<T> replicas, List<Long> earlierCounts, List<Long> laterCounts) {
    List<T> targets = new ArrayList<>();
    List<T> others = new ArrayList<>();
    for (int index = 0; index < replicas.size(); index++) {
      boolean isWriter = laterCounts.get(index) > earlierCounts.get(index);
      (isWriter == (this == WRITER) ? targets : others).add(replicas.get(index));
    }
    if (targets.isEmpty()) {
      return targets;
    }
    targets.addAll(others);
    return targets;
  }

  private static List<Long> fetchSegmentCounts(List<ServerProcess> replicas) throws IOException {
    List<Long> counts = new ArrayList<>();
    for (ServerProcess replica : replicas) {
      counts.add(
          OperationsClient.ANONYMOUS
              .getReplicaCounters(replica.getUrl())
              .getOrDefault("orgledger_stream_segments_total", 0L));
    }
    return counts;
  }

  /** Returns the flag value. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
