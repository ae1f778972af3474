package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Offer;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recoverer selects the keys with due timers by the time that fires them. */
class UrgentOfferTest {
  private static final Command<Long, Long> FIRE =
      Command.of("fire", 1, Codec.LONG, Codec.LONG, (transaction, input) -> 0L);
  private static final Command<Long, Long> SET_TIMER =
      Command.of(
          "set_timer",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, dueMillis) -> {
            transaction.setTimer("timer", Instant.ofEpochMilli(dueMillis), FIRE, 0L);
            return 0L;
          });
  private static final Application APPLICATION =
      Application.newBuilder().addCommand(FIRE).addCommand(SET_TIMER).build();

  private final GoldenBucket bucket = new GoldenBucket(1);

  /** One of the two survivors is the recoverer. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void offersDueKeysAsUrgentWhileASurvivorsClockIsBehind(int survivorIndex) {
    List<SimulatedReplica> replicas =
        Stream.of("a", "b", "c")
            .map(name -> bucket.startReplica(name, 64 << 20, APPLICATION))
            .toList();
    bucket.world.runFor(Duration.ofSeconds(10));
    long dueMillis = bucket.world.getWallMillis() + Duration.ofMinutes(5).toMillis();
    for (int index = 0; index < 30; index++) {
      var write = Write.of("org-" + index, RequestId.of("id"), SET_TIMER, dueMillis);
      bucket.submitRequest(replicas.get(0), Messages.encodeWrite(write));
    }

    bucket.world.runFor(
        Duration.ofMillis(dueMillis - bucket.world.getWallMillis()).minusSeconds(5));
    // After a longer skew, the survivor would give up its log.
    replicas.get(survivorIndex).getProcess().jumpClock(Duration.ofHours(-1));
    List<Offer> offers = new ArrayList<>();
    bucket
        .world
        .getNetwork()
        .setDropFilter(
            (source, target, message) -> {
              offers.addAll(message.getOwnership().getOffersList());
              return false;
            });

    replicas.get(0).getProcess().crash();
    bucket.world.runFor(Duration.ofSeconds(3));

    assertThat(offers).isNotEmpty().allMatch(Offer::getUrgent);
  }
}
