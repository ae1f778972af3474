package io.orgledger.testkit.simulation.swarm;

import static io.orgledger.testkit.audit.Violation.check;

import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.BlockingCommands;
import io.orgledger.testkit.simulation.cluster.Call;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Submits commands and sets timers that block their holders, each on a new key. */
final class BlockingFaults {
  private static final int MAX_KEY_COUNT = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Exceeds the time in which every key with a due timer gets a holder. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(15);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final BlockingCommands commands;
  private final List<String> keys = new ArrayList<>();

  BlockingFaults(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    commands = cluster.getBlockingCommands();
  }

  void injectFault(SimulatedReplica target) {
    if (keys.size() == MAX_KEY_COUNT) {
      return;
    }
    String key = "blocking-" + keys.size();
    keys.add(key);
    Duration duration = sampler.sampleMillis(1500, 8000);
    if (sampler.sampleBoolean(0.5)) {
      submitRequest(target, commands.encodeSetTimer(key, duration), response -> {});
    } else {
      submitRequest(
          target,
          commands.encodeBlock(key, duration),
          response ->
              check(
                  response.getStatus() != Status.STATUS_SAVED
                      && response.getStatus() != Status.STATUS_DUPLICATE,
                  "key=%s: an aborted command was saved",
                  key));
    }
  }

  /**
   * Runs for {@code period}, and further until no process has been blocked for that long. The check
   * of {@link #waitUntilContained} bounds that time.
   */
  void waitForStablePeriod(Duration period, List<Integer> initialCounts) {
    SimulatedWorld world = cluster.getWorld();
    Duration remaining = period;
    while (remaining.compareTo(Duration.ZERO) > 0) {
      world.runFor(remaining);
      checkRunCounts(initialCounts);
      remaining = period.plusNanos(commands.getLastResumeNanos() - world.getNanos());
    }
  }

  /**
   * Checks that each command blocks two more holders at most.
   *
   * @param initialCounts the result of {@link #getRunCounts} when the other faults ended
   */
  void waitUntilContained(List<Integer> initialCounts) {
    List<Integer> previousCounts = List.of();
    while (!previousCounts.equals(getRunCounts())) {
      previousCounts = getRunCounts();
      cluster.getWorld().runFor(QUIET_PERIOD);
      checkRunCounts(initialCounts);
    }
  }

  private void checkRunCounts(List<Integer> initialCounts) {
    for (int index = 0; index < keys.size(); index++) {
      int runCount = commands.getRunCount(keys.get(index)) - initialCounts.get(index);
      check(runCount <= 2, "key=%s: a command blocked %d holders", keys.get(index), runCount);
    }
  }

  /** Checks that another command works on each key that has had a holder. */
  void checkOtherWrites() {
    for (String key : keys) {
      if (cluster.getAudit().getSavedVersion(key) > 0) {
        Call call =
            submitRequest(
                sampler.sampleElement(cluster.getLiveReplicas()),
                commands.encodeSetTimer(key, Duration.ZERO),
                response -> {});
        cluster.getWorld().runUntil(call::isDone, TIMEOUT.multipliedBy(2));
        check(call.isAcknowledged(), "promise 5: %s", call);
      }
    }
  }

  List<Integer> getRunCounts() {
    return keys.stream().map(commands::getRunCount).toList();
  }

  private Call submitRequest(
      SimulatedReplica replica, Request request, Consumer<Response> checker) {
    return cluster.submitRequest(replica, request.getOperation(), request, TIMEOUT, checker);
  }
}
