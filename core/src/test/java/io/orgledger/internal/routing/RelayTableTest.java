package io.orgledger.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.HotKey;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Forward;
import io.orgledger.internal.proto.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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

  private void recordAnswers(Duration delay) {
    Request request = Request.newBuilder().setKey("hot-0").build();
    for (int count = 0; count < 200; count++) {
      var call = new Call(request, 0, 0, null, 0, Forward.getDefaultInstance());
      relays.recordAnswer(call, /* serviceNanos= */ 0, delay.toNanos());
    }
  }

  private long getPacingNanos() {
    return relays.findHotKey(getKeyHash(0)).getLimits().pacingNanos();
  }

  private static long getKeyHash(int keyIndex) {
    return Text.computeHash("hot-" + keyIndex);
  }
}
