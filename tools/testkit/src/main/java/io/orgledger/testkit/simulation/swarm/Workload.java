package io.orgledger.testkit.simulation.swarm;

import io.orgledger.internal.proto.Response.Status;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.Call;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster.ClientWrite;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import io.orgledger.testkit.simulation.model.Action.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Open-loop clients that write, retry, replay old requests, and read through any replica. */
final class Workload {
  static final int MAX_TIMER_DELAY_MILLIS = 12_000;

  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final int TIMER_COUNT = 3;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private final List<String> keys;
  private final List<Kind> kinds = new ArrayList<>(List.of(Kind.PUT));
  private final List<ClientWrite> pastWrites = new ArrayList<>();
  private final List<Call> writeCalls = new ArrayList<>();
  private final Duration meanGap;
  private final int entryCount;
  private final int maxValueBytes;
  private final double readShare;
  private final double storeReadShare;
  private final double noTakeoverShare;
  private final double replayShare;
  private final double timestampShare;
  private final double delayedShare;
  private final boolean hasReadOnlyReplicas;
  private boolean stopped;

  Workload(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    world = cluster.getWorld();
    int keyCount = sampler.sampleMagnitude(1, sampler.sampleBoolean(0.03) ? 200 : 24);
    keys = IntStream.range(0, keyCount).mapToObj(i -> "key-" + i).toList();
    kinds.addAll(
        sampler.sampleSubset(
            List.of(
                Kind.PUT,
                Kind.PUT,
                Kind.DELETE,
                Kind.ADD,
                Kind.ADD,
                Kind.SET_TIMER,
                Kind.CANCEL_TIMER,
                Kind.ENQUEUE),
            0.6));
    kinds.addAll(List.copyOf(kinds));
    kinds.addAll(sampler.sampleSubset(List.of(Kind.ERASE), 0.3));
    meanGap = sampler.sampleMillis(15, 300);
    entryCount = sampler.sampleMagnitude(1, 30);
    int largeValueBytes = sampler.sampleBoolean(0.03) ? 6_000_000 : 200_000;
    maxValueBytes = sampler.sampleBoolean(0.1) ? largeValueBytes : sampler.sampleMagnitude(8, 2000);
    readShare = sampler.sampleElement(List.of(0.0, 0.1, 0.3, 0.6));
    storeReadShare = sampler.sampleElement(List.of(0.02, 0.1, 0.3));
    hasReadOnlyReplicas = readShare > 0 && sampler.sampleBoolean(0.6);
    noTakeoverShare = sampler.sampleElement(List.of(0.0, 0.0, 0.3, 0.8));
    replayShare = sampler.sampleElement(List.of(0.0, 0.05, 0.3));
    timestampShare = sampler.sampleElement(List.of(0.0, 0.5, 1.0));
    delayedShare = sampler.sampleElement(List.of(0.0, 0.1, 0.5));
  }

  List<String> getKeys() {
    return keys;
  }

  long getAcknowledgedCount() {
    return writeCalls.stream().filter(Call::isAcknowledged).count();
  }

  void start() {
    world.traceEvent(
        () -> "workload: %d keys, mean gap %s, kinds %s".formatted(keys.size(), meanGap, kinds));
    scheduleRequest();
  }

  void stop() {
    stopped = true;
  }

  private void scheduleRequest() {
    // Bursts put several requests for one key into one commit.
    long gapNanos = sampler.sampleBoolean(0.2) ? 0 : sampler.sampleGapNanos(meanGap);
    world.schedule(
        gapNanos,
        () -> {
          if (!stopped) {
            sendRequest();
            scheduleRequest();
          }
        });
  }

  private void sendRequest() {
    // The skew leaves some keys idle, whose timers and custody depend on no request.
    String key = keys.get(sampler.sampleMagnitude(1, keys.size()) - 1);
    List<SimulatedReplica> replicas = cluster.getLiveReplicas();
    replicas.forEach(this::readFromStaleHolder);
    if (sampler.sampleBoolean(storeReadShare) || replicas.isEmpty()) {
      cluster.submitStoreRead(key);
    } else if (sampler.sampleBoolean(readShare)) {
      sendRead(sampler.sampleElement(replicas), key);
    } else if (!pastWrites.isEmpty() && sampler.sampleBoolean(replayShare)) {
      int age = sampler.sampleMagnitude(1, pastWrites.size());
      sendAttempt(pastWrites.get(pastWrites.size() - age), 1);
    } else {
      ClientWrite write = createWrite(key);
      pastWrites.add(write);
      if (sampler.sampleBoolean(delayedShare)) {
        // An attempt that the client has given up on arrives after the retry that follows here.
        world.schedule(sampleTimeout().toNanos(), () -> sendAttempt(write, MAX_ATTEMPT_COUNT));
      }
      sendAttempt(write, 1);
    }
  }

  /** Random reads seldom find a replica that does not know yet that it has lost a key. */
  private void readFromStaleHolder(SimulatedReplica replica) {
    List<String> lostKeys =
        keys.stream()
            .filter(
                key ->
                    replica.holdsKey(key)
                        && !replica
                            .getLogIds()
                            .contains(cluster.getAudit().getHead(key).getLogId()))
            .toList();
    if (!lostKeys.isEmpty()) {
      sendRead(replica, sampler.sampleElement(lostKeys));
    }
  }

  private void sendRead(SimulatedReplica replica, String key) {
    if (sampler.sampleBoolean(noTakeoverShare)) {
      cluster.submitNoTakeoverRead(replica, key, sampleTimeout());
    } else {
      cluster.submitRead(replica, key, sampleTimeout());
    }
  }

  private ClientWrite createWrite(String key) {
    Kind kind = sampler.sampleElement(kinds);
    boolean isTimer = kind == Kind.SET_TIMER || kind == Kind.CANCEL_TIMER;
    int index = sampler.random().nextInt(isTimer ? TIMER_COUNT : entryCount);
    int amount =
        switch (kind) {
          case PUT -> sampler.sampleMagnitude(1, maxValueBytes) - 1;
          case ADD -> sampler.random().nextInt(-10, 10);
          case SET_TIMER -> sampler.sampleMagnitude(100, MAX_TIMER_DELAY_MILLIS) - 100;
          default -> 0;
        };
    return cluster.createWrite(key, kind, index, amount, sampler.sampleBoolean(timestampShare));
  }

  private void sendAttempt(ClientWrite write, int attemptNumber) {
    List<SimulatedReplica> replicas = cluster.getLiveReplicas();
    if (stopped || replicas.isEmpty()) {
      return;
    }
    // A stale holder with unsaved writes answers no read, so some replicas get reads only.
    List<SimulatedReplica> writable =
        replicas.subList(hasReadOnlyReplicas ? replicas.size() / 2 : 0, replicas.size());
    Call call = cluster.submitWrite(sampler.sampleElement(writable), write, sampleTimeout());
    writeCalls.add(call);
    // The client's own timeout may end before the replica's, so attempts overlap.
    world.schedule(
        sampleTimeout().toNanos(),
        () -> {
          boolean isFinal =
              call.isAcknowledged()
                  || (call.isDone() && call.getStatus() == Status.STATUS_REJECTED);
          if (!isFinal && attemptNumber < MAX_ATTEMPT_COUNT && sampler.sampleBoolean(0.7)) {
            sendAttempt(write, attemptNumber + 1);
          } else if (call.isAcknowledged() && !stopped && sampler.sampleBoolean(0.03)) {
            cluster.submitConflict(sampler.sampleElement(replicas), write, sampleTimeout());
          }
        });
  }

  private Duration sampleTimeout() {
    return sampler.sampleMillis(sampler.sampleBoolean(0.2) ? 5 : 300, 8000);
  }
}
