package io.orgledger.acceptance.fault;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.fault.LocalCluster.Replica;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Recorder;
import io.orgledger.acceptance.history.Request;
import io.orgledger.acceptance.workload.Session;
import io.orgledger.acceptance.workload.Tasks;
import io.orgledger.harness.LinkProxies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiPredicate;

/** Injects every type of fault in a shuffled order, again and again, and undoes each. */
public final class FaultDriver {
  private enum Fault {
    KILL_REPLICA,
    KILL_ALL_REPLICAS,
    DRAIN_REPLICA,
    KILL_DRAINING_REPLICA,
    PAUSE_REPLICA,
    PAUSE_REPLICA_AND_KILL_ANOTHER,
    CUT_INBOUND_PEER_LINK,
    CUT_ALL_PEER_LINKS,
    CUT_STORE_LINK,
    CUT_STORE_LINK_AND_KILL,
    KILL_STORE,
    PAUSE_STORE,
    LOSE_PUT_RESPONSES_AND_KILL,
    KILL_ERASING_HOLDER
  }

  /** Exceeds the longest seal wait and the default request timeout. */
  private static final int LONG_HOLD_MILLIS = 12_000;

  private final LocalCluster cluster;
  private final Session session;
  private final Recorder recorder;
  private final Random random;
  private final List<Fault> queue = new ArrayList<>();

  /** Separate from {@code random}, so that the faults of a seed do not depend on their targets. */
  private final Random streamRandom;

  public FaultDriver(LocalCluster cluster, Session session, Recorder recorder, long seed) {
    this.session = session;
    this.cluster = cluster;
    this.recorder = recorder;
    random = new Random(seed);
    streamRandom = new Random(~seed);
  }

  /** Returns when {@code duration} has passed and the last fault is undone. */
  public void injectFaults(Duration duration) {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      Tasks.sleepMillis(random.nextInt(1000, 5000));
      if (queue.isEmpty()) {
        // The load's own erasures meet every other kill, so a short run can end before this one.
        queue.addAll(EnumSet.complementOf(EnumSet.of(Fault.KILL_ERASING_HOLDER)));
        Collections.shuffle(queue, random);
        queue.add(Fault.KILL_ERASING_HOLDER);
      }
      Fault fault = queue.remove(0);
      List<Replica> replicas = new ArrayList<>(cluster.getReplicas());
      Collections.shuffle(replicas, random);
      long holdMillis = random.nextInt(6) == 0 ? LONG_HOLD_MILLIS : random.nextInt(500, 5000);
      JsonNode details = Json.newObject("hits_stream_writer", targetStreamWriter(fault, replicas));
      String description = fault + " " + replicas.get(0).name() + " " + holdMillis + " ms";
      Session.printProgress(description);
      long startMicros = recorder.getTimeMicros();
      injectFault(fault, replicas, holdMillis);
      recorder.recordCall(Request.ofRead(Kind.FAULT, "", description), startMicros, 200, details);
    }
  }

  /**
   * Moves a stream writer to the index in {@code replicas} that {@code fault} targets, two times in
   * three. Returns whether the replica at that index is known to be a stream writer.
   */
  private boolean targetStreamWriter(Fault fault, List<Replica> replicas) {
    boolean shouldMove = streamRandom.nextInt(3) > 0;
    int targetIndex =
        switch (fault) {
          case KILL_ALL_REPLICAS,
              CUT_ALL_PEER_LINKS,
              KILL_STORE,
              PAUSE_STORE,
              KILL_ERASING_HOLDER ->
              -1;
          case PAUSE_REPLICA_AND_KILL_ANOTHER -> streamRandom.nextInt(2);
          default -> 0;
        };
    if (targetIndex < 0) {
      return false;
    }
    Optional<Replica> writer = cluster.findStreamWriter(replicas);
    if (writer.isPresent() && shouldMove) {
      Collections.swap(replicas, targetIndex, replicas.indexOf(writer.get()));
    }
    return writer.equals(Optional.of(replicas.get(targetIndex)));
  }

  private void injectFault(Fault fault, List<Replica> replicas, long holdMillis) {
    Replica first = replicas.get(0);
    BiPredicate<String, String> storeLink =
        (from, to) -> from.equals(first.name()) && to.equals(LinkProxies.STORE);
    Runnable hold = () -> Tasks.sleepMillis(holdMillis);
    switch (fault) {
      case KILL_REPLICA -> runWhileKilled(List.of(first), hold);
      case KILL_ERASING_HOLDER -> {
        String holder = session.eraseNewOrg();
        runWhileKilled(
            replicas.stream().filter(replica -> replica.name().equals(holder)).toList(), hold);
      }
      case KILL_ALL_REPLICAS -> runWhileKilled(replicas, hold);
      case DRAIN_REPLICA -> {
        first.process().terminateProcess();
        first.process().startProcess();
      }
      case KILL_DRAINING_REPLICA -> {
        first.process().sendTerminate();
        Tasks.sleepMillis(holdMillis / 10);
        runWhileKilled(List.of(first), hold);
      }
      case PAUSE_REPLICA -> runWhilePaused(first.process(), hold);
      case PAUSE_REPLICA_AND_KILL_ANOTHER ->
          runWhilePaused(
              first.process(),
              () -> {
                // The seal takes about this long, so the kill hits a successor in its takeovers.
                Tasks.sleepMillis(1400);
                runWhileKilled(List.of(replicas.get(1)), hold);
              });
      case CUT_INBOUND_PEER_LINK -> {
        cluster.getLinks().holdMessages((from, to) -> to.equals(first.name()));
        hold.run();
        cluster.getLinks().restoreLinks();
      }
      case CUT_ALL_PEER_LINKS -> runWhileCut((from, to) -> !to.equals(LinkProxies.STORE), hold);
      case CUT_STORE_LINK -> runWhileCut(storeLink, hold);
      case CUT_STORE_LINK_AND_KILL -> {
        runWhileCut(
            storeLink,
            () -> {
              Tasks.sleepMillis(200);
              first.process().killProcess();
              Tasks.sleepMillis(holdMillis / 10);
            });
        first.process().startProcess();
      }
      case KILL_STORE -> {
        cluster.getStore().process().killProcess();
        hold.run();
        cluster.startStore();
      }
      case PAUSE_STORE -> runWhilePaused(cluster.getStore().process(), hold);
      case LOSE_PUT_RESPONSES_AND_KILL -> {
        for (String action : List.of("DROP_RESPONSE", "ERROR_AFTER_APPLY", "CONFLICT")) {
          cluster.sendFaultRequest(
              "POST",
              Json.newObject("action", action, "method", "PUT", "probability", 0.15).toString());
        }
        runWhileKilled(List.of(first), hold);
        cluster.sendFaultRequest("DELETE", "");
      }
    }
  }

  private static void runWhileKilled(List<Replica> replicas, Runnable action) {
    replicas.forEach(replica -> replica.process().killProcess());
    action.run();
    replicas.forEach(replica -> replica.process().startProcess());
  }

  private static void runWhilePaused(ManagedProcess process, Runnable action) {
    process.setPaused(true);
    action.run();
    process.setPaused(false);
  }

  private void runWhileCut(BiPredicate<String, String> links, Runnable action) {
    cluster.getLinks().cutLinks(links);
    action.run();
    cluster.getLinks().restoreLinks();
  }
}
