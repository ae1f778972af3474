package io.orgledger.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.HotKey;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Forward;
import io.orgledger.internal.proto.Request;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RelayTableTest {
  private static final int HOT_KEY_COUNT = 4;
  private static final int RELAY_COUNT = 5;
  private static final long LOCAL_LOG_ID = 1;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final RelayTable relays = new RelayTable(scheduler, logId -> false);
  private final List<Member> members = new ArrayList<>();

  /** The first members hold one hot key each, and every second one of the other 40 is busy. */
  @BeforeEach
  void createView() {
    for (int index = 0; index < HOT_KEY_COUNT + 40; index++) {
      List<HotKey> hotKeys =
          index < HOT_KEY_COUNT ? List.of(new HotKey(getKeyHash(index), RELAY_COUNT)) : List.of();
      LoadClass loadClass = index % 2 == 0 ? LoadClass.BUSY : LoadClass.NORMAL;
      members.add(
          new Member(index + 1L, "r" + index, 1, "r" + index, Member.State.JOINED)
              .withAdvertisement(new Advertisement(1, 1, 1, List.of(), hotKeys, loadClass)));
    }
    relays.onViewChanged(new View(members));
  }

  @Test
  void givesEachKeyItsOwnRelaysAndSkipsBusyMembers() {
    Set<Member> selected = new HashSet<>();
    for (int keyIndex = 0; keyIndex < HOT_KEY_COUNT; keyIndex++) {
      for (int count = 0; count < 200; count++) {
        scheduler.runFor(Duration.ofMillis(10));
        selected.add(relays.selectRelay(getKeyHash(keyIndex), members.get(keyIndex), LOCAL_LOG_ID));
      }
    }

    assertThat(selected)
        .hasSize(HOT_KEY_COUNT * RELAY_COUNT)
        .noneMatch(member -> member.advertisement().loadClass() == LoadClass.BUSY);
  }

  @Test
  void lengthensPacingAndRoundTripWhileHolderHasBacklog() {
    long initialPacingNanos = getPacingNanos();

    recordAnswers(Duration.ofSeconds(2));
    relays.onViewChanged(new View(members));

    assertThat(getPacingNanos()).isEqualTo(Duration.ofMillis(150).toNanos());
    assertThat(relays.getRoundTripNanos(getKeyHash(0))).isEqualTo(Duration.ofSeconds(2).toNanos());
    assertThat(relays.getRoundTripNanos(Text.computeHash("cold"))).isZero();

    recordAnswers(Duration.ofMillis(1));

    assertThat(getPacingNanos()).isEqualTo(initialPacingNanos);
    assertThat(relays.getRoundTripNanos(getKeyHash(0))).isLessThan(Duration.ofMillis(5).toNanos());
  }

  @Test
  void resendsHotKeyOnlyAfterTwiceItsRoundTrip() {
    recordAnswers(Duration.ofSeconds(2));
    var pending = new PendingCalls(new MemoryBudget(32 << 20));
    Map<String, Long> resendMillisByKey = new HashMap<>();
    var sweeper =
        new CallSweeper(
            scheduler,
            createMembership(),
            pending,
            /* responder= */ null,
            new PeerOutbox(scheduler, (logId, message) -> {}),
            relays,
            call -> resendMillisByKey.putIfAbsent(call.getKey(), scheduler.getWallMillis()),
            new Metrics());
    for (String key : List.of("hot-0", "cold")) {
      Call call = createCall(key);
      call.location = Call.Location.FORWARDED;
      call.attempt = 1;
      assertThat(pending.tryAdd(call)).isTrue();
      sweeper.watchDeadline(call);
      sweeper.watchForward(call);
    }

    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(resendMillisByKey).isEqualTo(Map.of("cold", 1550L, "hot-0", 5550L));
  }

  /** Suspects nobody, and is not cut off. */
  private Membership createMembership() {
    return (Membership)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Membership.class},
            (proxy, method, arguments) ->
                method.getReturnType() == View.class ? new View(members) : false);
  }

  private static Call createCall(String key) {
    Request request = Request.newBuilder().setKey(key).build();
    long timeoutNanos = Duration.ofMinutes(1).toNanos();
    return new Call(request, 0, timeoutNanos, null, 0, Forward.getDefaultInstance());
  }

  private void recordAnswers(Duration delay) {
    for (int count = 0; count < 200; count++) {
      relays.recordAnswer(createCall("hot-0"), /* serviceNanos= */ 0, delay.toNanos());
    }
  }

  private long getPacingNanos() {
    return relays.findHotKey(getKeyHash(0)).getLimits().pacingNanos();
  }

  private static long getKeyHash(int keyIndex) {
    return Text.computeHash("hot-" + keyIndex);
  }
}
