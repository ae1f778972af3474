package io.orgledger.internal.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.proto.ClusterLink;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.proto.StandbyOrigin;
import io.orgledger.internal.store.LossEpoch;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Cursors and loss epochs across two promotions. */
class ClusterCursorTest {
  private static final FeedCursor OLDEST = FeedCursor.ofOldest(0, HistoryNames.PARTITION_COUNT);

  private final ClusterRecord first =
      ClusterRecord.newBuilder().setClusterId(1).setFeatureLevel(4).build();
  private final ClusterRecord firstAtLevel3 = first.toBuilder().setFeatureLevel(3).build();
  private final ClusterRecord second = promote(createStandby(first), 100);
  private final ClusterRecord third = promote(createStandby(second), 200);

  @Test
  void acceptsCursorOfEachPredecessorUpToItsCut() {
    assertThat(findRefusal(first, PartitionCursor.afterTime(100), third)).isNull();
    assertThat(findRefusal(first, PartitionCursor.afterTime(101), third)).contains("dropped");
    assertThat(findRefusal(second, PartitionCursor.afterTime(200), third)).isNull();
    assertThat(findRefusal(third, PartitionCursor.afterTime(50), first))
        .contains("does not continue");
  }

  @Test
  void rewindsCursorWithinWindowThatSpansCut() {
    String refusal = findRefusal(first, new PartitionCursor(90, 110, 7, 95), second);

    var rewound =
        ClusterCursor.decodeCursor(refusal.substring(refusal.lastIndexOf(' ') + 1), OLDEST);

    assertThat(rewound.position().positions()).containsExactly(new PartitionCursor(90, 100, 7, 95));
    assertThat(rewound.findRefusal(second)).isNull();
  }

  @Test
  void issuesCursorsOfPrimaryInStandby() {
    ClusterRecord standby = createStandby(first).build();

    assertThat(findRefusal(first, PartitionCursor.afterTime(500), standby)).isNull();
    assertThat(findRefusal(standby, PartitionCursor.afterTime(500), second)).contains("dropped");
  }

  @Test
  void issuesCursorsOfRelease030AtLevel3() {
    assertThat(ClusterCursor.encodeCursor(OLDEST, first.toBuilder().setFeatureLevel(3).build()))
        .isEqualTo(OLDEST.encode());
  }

  @Test
  void omitsErasureTimeThatRelease030CannotDecode() {
    var cursor = new FeedCursor(0, OLDEST.positions(), /* erasureTime= */ 101);

    assertThat(ClusterCursor.encodeCursor(cursor, firstAtLevel3)).isEqualTo(OLDEST.encode());
  }

  @Test
  void keepsErasureTimeInRewoundCursor() {
    var cursor = new FeedCursor(0, List.of(PartitionCursor.afterTime(101)), /* erasureTime= */ 100);
    String refusal =
        ClusterCursor.decodeCursor(ClusterCursor.encodeCursor(cursor, first), OLDEST)
            .findRefusal(second);

    var rewound =
        ClusterCursor.decodeCursor(refusal.substring(refusal.lastIndexOf(' ') + 1), OLDEST);

    assertThat(rewound.position())
        .isEqualTo(new FeedCursor(0, List.of(PartitionCursor.afterTime(100)), 100));
  }

  @Test
  void keepsLostAttemptsAcrossLosslessPromotion() {
    ClusterRecord.Builder lossy = second.toBuilder();
    lossy.getOriginBuilder().setIsLossy(true).setPromotionMillis(5);

    assertThat(LossEpoch.getLostAttemptsMillis(promote(createStandby(lossy.build()), 200)))
        .isEqualTo(5);
  }

  @Test
  void refusesCursorOfLevel3PastCutOfEarlierLossyPromotion() {
    ClusterRecord successor = promote(createStandby(createLossySecond()), 20_000);

    for (ClusterRecord cluster : List.of(successor, promote(createStandby(successor), 30_000))) {
      assertThat(findRefusal(firstAtLevel3, PartitionCursor.afterTime(100), cluster)).isNull();
      assertThat(findRefusal(firstAtLevel3, PartitionCursor.afterTime(101), cluster))
          .contains("dropped");
    }
  }

  /** The old primary has served the consumer until after the promotion. */
  @Test
  void refusesCursorOfLevel3FromAfterLossyPromotion() {
    assertThat(findRefusal(firstAtLevel3, PartitionCursor.afterTime(6_000), createLossySecond()))
        .as("the refusal of the old primary's cursor")
        .isNotNull();
  }

  @Test
  void acceptsOwnCursorsAtLevel3AfterLossyPromotion() {
    ClusterRecord promoted = createLossySecond().toBuilder().setFeatureLevel(3).build();

    assertThat(findRefusal(promoted, PartitionCursor.afterTime(6_000), promoted)).isNull();
    assertThat(findRefusal(firstAtLevel3, PartitionCursor.afterTime(6_000), promoted))
        .contains("dropped");
  }

  private ClusterRecord createLossySecond() {
    ClusterRecord.Builder lossy = second.toBuilder();
    lossy.getOriginBuilder().setIsLossy(true).setCutTime(100).setPromotionMillis(5);
    return lossy.build();
  }

  private static String findRefusal(
      ClusterRecord issuer, PartitionCursor position, ClusterRecord cluster) {
    String text = ClusterCursor.encodeCursor(new FeedCursor(0, List.of(position)), issuer);
    return ClusterCursor.decodeCursor(text, OLDEST).findRefusal(cluster);
  }

  private static ClusterRecord.Builder createStandby(ClusterRecord primary) {
    return LossEpoch.copyEpochs(
        primary,
        ClusterRecord.newBuilder()
            .setClusterId(primary.getClusterId() + 1)
            .setFeatureLevel(primary.getFeatureLevel())
            .setOrigin(
                StandbyOrigin.newBuilder()
                    .setPrimary(ClusterLink.newBuilder().setClusterId(primary.getClusterId()))));
  }

  private static ClusterRecord promote(ClusterRecord.Builder standby, long cutTime) {
    standby.getOriginBuilder().setRole(StandbyOrigin.Role.ROLE_PROMOTED);
    LossEpoch.endSharedHistory(standby, cutTime);
    return standby.build();
  }
}
