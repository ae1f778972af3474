package io.orgledger.internal.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.HotKey;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewPublisherTest {
  private static final int MEMBER_COUNT = 100;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final MemberTable table = new MemberTable(scheduler::getWallMillis);
  private int viewCount;
  private final ViewPublisher publisher =
      new ViewPublisher(
          scheduler,
          new LocalMember("local", "local"),
          table,
          MembershipSettings.of("local", "local"),
          () -> viewCount++);

  @Test
  void batchesLoadClassesForLongerThanWeights() {
    mergeAdvertisements(Advertisement.DEFAULT);

    assertThat(
            mergeAdvertisements(new Advertisement(1, 1, 1, List.of(), List.of(), LoadClass.BUSY)))
        .isEqualTo(3);
    assertThat(publisher.getView().getMembers())
        .allMatch(member -> member.advertisement().loadClass() == LoadClass.BUSY);
    assertThat(
            mergeAdvertisements(new Advertisement(2, 1, 0.5, List.of(), List.of(), LoadClass.BUSY)))
        .isEqualTo(21);
  }

  @Test
  void publishesSendersWeightAtOnceAndItsLoadClassWithTheBatch() {
    mergeAdvertisements(Advertisement.DEFAULT);
    Member sender = table.findMember(1);
    Member busy =
        sender.withAdvertisement(new Advertisement(1, 1, 1, List.of(), List.of(), LoadClass.BUSY));
    Member reduced =
        sender.withAdvertisement(
            new Advertisement(2, 1, 0.5, List.of(), List.of(), LoadClass.BUSY));

    table.merge(busy, MemberTable.Source.PEER);
    publisher.publishUnlessOnlyLoadClass(busy);
    assertThat(publisher.getView().findMember(1)).isEqualTo(sender);
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(publisher.getView().findMember(1)).isEqualTo(busy);

    publisher.publishUnlessOnlyLoadClass(reduced);
    assertThat(publisher.getView().findMember(1)).isEqualTo(reduced);
  }

  @Test
  void changesDigestForWeightsAndHotKeysButNotForLoadClasses() {
    mergeAdvertisements(Advertisement.DEFAULT);
    long defaultDigest = table.getDigest();

    mergeAdvertisements(new Advertisement(1, 1, 1, List.of(), List.of(), LoadClass.BUSY));
    assertThat(table.getDigest()).isEqualTo(defaultDigest);

    mergeAdvertisements(new Advertisement(2, 1, 0.5, List.of(), List.of(), LoadClass.BUSY));
    assertThat(table.getDigest()).isNotEqualTo(defaultDigest);

    mergeAdvertisements(
        new Advertisement(3, 1, 1, List.of(), List.of(new HotKey(7, 2)), LoadClass.BUSY));
    assertThat(table.getDigest()).isNotEqualTo(defaultDigest);
  }

  /** Changes all members within a second, and returns the number of new views. */
  private int mergeAdvertisements(Advertisement advertisement) {
    viewCount = 0;
    for (int index = 1; index <= MEMBER_COUNT; index++) {
      table.merge(
          new Member(index, "r" + index, 1, "r" + index, Member.State.JOINED)
              .withAdvertisement(advertisement),
          MemberTable.Source.PEER);
      scheduler.runFor(Duration.ofMillis(10));
    }
    scheduler.runFor(Duration.ofSeconds(1));
    return viewCount;
  }
}
