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

  /** Returns {@code replicas}, with those of this kind first. */
  List<ServerProcess> sortReplicas(List<ServerProcess> replicas)
      throws IOException, InterruptedException {
    if (this == ANY) {
      return replicas;
    }
    List<Long> earlierCounts = fetchSegmentCounts(replicas);
    Thread.sleep(SAMPLE_DURATION.toMillis());
    return sortReplicas(replicas, earlierCounts, fetchSegmentCounts(replicas));
  }

  <T> List<T> sortReplicas(List<T> replicas, List<Long> earlierCounts, List<Long> laterCounts)
      throws IOException {
    List<T> targets = new ArrayList<>();
    List<T> others = new ArrayList<>();
    for (int index = 0; index < replicas.size(); index++) {
      boolean isWriter = laterCounts.get(index) > earlierCounts.get(index);
      (isWriter == (this == WRITER) ? targets : others).add(replicas.get(index));
    }
    if (targets.isEmpty()) {
      throw new IOException("no replica matches --fault-target " + this);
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
