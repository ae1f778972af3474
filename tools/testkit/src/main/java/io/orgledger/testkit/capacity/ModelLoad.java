package io.orgledger.testkit.capacity;

import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.ledger.usage.Usage;
import io.orgledger.ledger.usage.UsageEvent;
import io.orgledger.testkit.bench.KeyHistory;
import io.orgledger.testkit.simulation.SimulatedWorld;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Sends Poisson usage events to uniform keys, and checks that each is saved once. */
final class ModelLoad {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_QUANTITY = 1_000;
  private static final int MAX_PENDING_PRELOADS_PER_REPLICA = 64;

  private final SimulatedWorld world;
  private final ModelFleet fleet;
  private final Workload workload;
  private final long[] savedCounts;
  private final long[] highestVersions;
  private @Nullable Histogram latencyMicros;
  private Predicate<String> isMeasuredKey = key -> true;
  private long eventCount;
  private int pendingCount;
  private boolean sending = true;

  ModelLoad(SimulatedWorld world, ModelFleet fleet, Workload workload) {
    this.world = world;
    this.fleet = fleet;
    this.workload = workload;
    savedCounts = new long[workload.keyCount()];
    highestVersions = new long[workload.keyCount()];
  }

  /** Creates every key, and then starts the events. */
  void startLoad() {
    List<ModelFleet.Node> nodes = fleet.getNodes();
    int maxPendingCount =
        workload.meterCount() == 0 ? MAX_PENDING_PRELOADS_PER_REPLICA * nodes.size() : 1;
    for (int index = 0; index < workload.keyCount(); index++) {
      Request request =
          Messages.encodeWrite(
              Write.of(
                  formatKey(index),
                  RequestId.of("preload"),
                  ModelFleet.PRELOAD,
                  (long) workload.meterCount()));
      submitWrite(nodes.get(index % nodes.size()), index, request, /* histogram= */ null);
      world.waitUntil(() -> pendingCount < maxPendingCount, WRITE_TIMEOUT);
    }
    world.waitUntil(() -> pendingCount == 0, WRITE_TIMEOUT);
    scheduleWrite();
  }

  /** Returns the histogram of the writes to {@code keys} that begin before the next call. */
  Histogram recordLatencyMicros(Predicate<String> keys) {
    isMeasuredKey = keys;
    latencyMicros = new Histogram(3);
    return latencyMicros;
  }

  /** Stops the events, and checks the version of every key. */
  void finishLoad() {
    sending = false;
    world.waitUntil(() -> pendingCount == 0, WRITE_TIMEOUT);
    for (int index = 0; index < savedCounts.length; index++) {
      if (savedCounts[index] != highestVersions[index]) {
        throw new IllegalStateException(
            "key %d: %d writes, version %d"
                .formatted(index, savedCounts[index], highestVersions[index]));
      }
    }
  }

  private static String formatKey(int keyIndex) {
    return "org-" + keyIndex;
  }

  private void scheduleWrite() {
    double delaySeconds = world.getRandom().nextExponential() / workload.writesPerSecond();
    world.schedule(
        (long) (delaySeconds * 1e9),
        () -> {
          if (sending) {
            sendWrite();
            scheduleWrite();
          }
        });
  }

  private void sendWrite() {
    int keyIndex = world.getRandom().nextInt(workload.keyCount());
    String key = formatKey(keyIndex);
    ModelFleet.Node node = fleet.selectIngress();
    Instant now = Instant.ofEpochMilli(node.process().getWallMillis());
    int meterCount = workload.meterCount();
    String meter =
        meterCount == 0
            ? "api_calls"
            : KeyHistory.METER_PREFIX + world.getRandom().nextInt(meterCount);
    int quantity = meterCount == 0 ? 1 : 1 + world.getRandom().nextInt(MAX_QUANTITY);
    Request request =
        Messages.encodeWrite(
            Usage.newWrite(key, "event-" + eventCount++, UsageEvent.of(meter, quantity, now)));
    submitWrite(node, keyIndex, request, isMeasuredKey.test(key) ? latencyMicros : null);
  }

  private void submitWrite(
      ModelFleet.Node node, int keyIndex, Request request, @Nullable Histogram histogram) {
    long startNanos = world.getNanos();
    pendingCount++;
    Consumer<Response> callback =
        response -> {
          if (response.getVersion() == 0) {
            throw new IllegalStateException("key " + keyIndex + ": the write failed: " + response);
          }
          pendingCount--;
          savedCounts[keyIndex]++;
          highestVersions[keyIndex] = Math.max(highestVersions[keyIndex], response.getVersion());
          if (histogram != null) {
            histogram.recordValue((world.getNanos() - startNanos) / 1000);
          }
        };
    node.process().execute(() -> node.engine().submit(request, WRITE_TIMEOUT.toNanos(), callback));
  }
}
