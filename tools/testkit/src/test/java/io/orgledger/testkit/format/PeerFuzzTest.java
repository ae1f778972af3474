package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Replaces some of the messages between live engines by mutations, through a join, a drain and a
 * crash. Peers are trusted, so a mutation may cause a wrong answer, but no hang and no exception.
 */
@Tag("slow")
class PeerFuzzTest {
  @Test
  void keepsRunningAfterMutatedPeerMessages() {
    Mutator.runSeeds(
        60,
        mutator -> {
          try {
            runScenario(mutator);
          } catch (Violation e) {
            // A mutation can be the valid announcement of a later process with the same name.
            assertThat(e).hasMessageContaining("is superseded");
          }
        });
  }

  private static void runScenario(Mutator mutator) {
    GoldenBucket bucket = new GoldenBucket(mutator.random.nextLong());
    SimulatedProcess proxy = bucket.world.startProcess("proxy");
    int[] mutationCount = {0};
    bucket
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              if (source.equals(proxy.getAddress())
                  || mutator.random.nextInt(message.hasOwnership() ? 3 : 30) != 0) {
                return false;
              }
              mutationCount[0]++;
              PeerMessage mutated = mutateMessage(message, mutator);
              proxy.execute(() -> proxy.getNetwork().send(target, mutated));
              return true;
            });

    List<SimulatedReplica> replicas = new ArrayList<>();
    for (String name : List.of("a", "b", "c", "d")) {
      replicas.add(bucket.startReplica(name, ClusterSettings.TINY));
      submitWrites(bucket, replicas.get(0), replicas.size());
    }
    replicas.get(1).drain(Duration.ofSeconds(3));
    submitWrites(bucket, replicas.get(0), 5);
    replicas.get(2).getProcess().crash();
    submitWrites(bucket, replicas.get(0), 6);
    bucket.world.getNetwork().setDropFilter((source, target, message) -> false);
    bucket.world.runFor(Duration.ofSeconds(10));

    assertThat(mutationCount[0]).isPositive();
    assertThat(replicas.get(0).isReady() || replicas.get(3).isReady()).isTrue();
  }

  private static PeerMessage mutateMessage(PeerMessage message, Mutator mutator) {
    return message.hasOwnership() && mutator.random.nextInt(4) > 0
        ? message.toBuilder().setOwnership(mutator.mutateMessage(message.getOwnership())).build()
        : mutator.mutateMessage(message);
  }

  private static void submitWrites(GoldenBucket bucket, SimulatedReplica replica, int round) {
    List<Response> responses = new ArrayList<>();
    int writeCount = 30;
    for (int index = 0; index < writeCount; index++) {
      Request write =
          Messages.encodeWrite(GoldenBucket.createWrite("key-" + index % 8, round * 100L + index));
      bucket.world.runFor(Duration.ofMillis(60));
      GoldenBucket.startRequest(replica, write, Duration.ofSeconds(2), responses::add);
    }
    bucket.world.waitUntil(() -> responses.size() == writeCount, GoldenBucket.TIMEOUT);
  }
}
