package io.orgledger.internal.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.orgledger.internal.base.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WeightedPlacementTest {
  private static final long[] KEY_HASHES =
      IntStream.range(0, 100_000).mapToLong(index -> Text.computeHash("org-" + index)).toArray();

  @Test
  void placesKeysInProportionToWeights() {
    double[] weights = {0.1, 0.9, 1, 1, 3, 4};
    View view = createView(weights);

    for (Member member : view.getMembers()) {
      long keyCount =
          LongStream.of(KEY_HASHES).filter(hash -> member.equals(view.findTarget(hash))).count();
      double expectedCount = KEY_HASHES.length * member.advertisement().weight() / 10;
      assertThat((double) keyCount).isCloseTo(expectedCount, within(4 * Math.sqrt(expectedCount)));
    }
  }

  @Test
  void placesKeysAsWithoutWeightsIfAllAreEqual() {
    View unweighted = createView(1, 1, 1, 1, 1);
    View weighted = createView(7, 7, 7, 7, 7);

    assertThat(LongStream.of(KEY_HASHES))
        .allMatch(hash -> weighted.findTarget(hash).id().equals(unweighted.findTarget(hash).id()));
  }

  @Test
  void movesKeysOnlyAwayFromMemberThatLowersItsWeight() {
    View before = createView(1, 2, 1, 3);
    View after = createView(1, 0.5, 1, 3);

    assertThat(
            LongStream.of(KEY_HASHES)
                .filter(hash -> !before.findTarget(hash).id().equals(after.findTarget(hash).id()))
                .mapToObj(hash -> before.findTarget(hash).name())
                .distinct())
        .containsExactly("replica-1");
    assertThat(after.getFingerprint()).isNotEqualTo(before.getFingerprint());
  }

  @Test
  void ordersMembersConsistentlyWithPreferredOwner() {
    Placement placement = createView(0.25, 1, 1, 2, 8).getPlacement();

    for (long hash : LongStream.of(KEY_HASHES).limit(2000).toArray()) {
      Member member = placement.findPreferredOwner(hash);
      for (int rank = 0; rank < 4; rank++) {
        Member lower = placement.findNextLower(hash, member);
        assertThat(placement.getRank(hash, member.name())).isEqualTo(rank);
        assertThat(placement.findNextHigher(hash, lower)).isEqualTo(member);
        member = lower;
      }
      assertThat(placement.findNextLower(hash, member)).isNull();
    }
  }

  @Test
  void keepsPinnedKeysWhateverTheWeight() {
    List<Long> pinned = LongStream.of(KEY_HASHES).limit(20).boxed().toList();
    List<Member> members = new ArrayList<>(createView(1, 1, 1).getMembers());
    members.set(
        1,
        members
            .get(1)
            .withAdvertisement(
                new Advertisement(2, 1, 0.001, pinned, List.of(), LoadClass.NORMAL)));
    View view = new View(members);

    assertThat(pinned).allMatch(hash -> view.findRoute(hash).name().equals("replica-1"));
  }

  @Test
  void placesAssignedKeysOnTheirSuccessorUntilItDrains() {
    List<Long> hashes = LongStream.of(KEY_HASHES).limit(20).boxed().toList();
    List<KeyAssignment> assignments =
        hashes.stream().map(hash -> new KeyAssignment(hash, 3, 0)).toList();
    View earlier = createView(1, 1, 1, 1);
    List<Member> members = new ArrayList<>(earlier.getMembers());
    var advertisement =
        new Advertisement(2, 1, 1, List.of(), List.of(), LoadClass.NORMAL, assignments);
    members.set(0, members.get(0).withAdvertisement(advertisement));
    View view = new View(members);
    members.set(2, members.get(2).withState(Member.State.DRAINING));
    View draining = new View(members);

    assertThat(hashes)
        .allMatch(hash -> view.findRoute(hash).logId() == 3 && view.findTarget(hash).logId() == 3)
        .noneMatch(hash -> draining.findTarget(hash).logId() == 3);
    assertThat(view.selectContenders(earlier, 2).getMembers())
        .extracting(Member::logId)
        .contains(3L);
  }

  @Test
  void selectsMembersWithChangedWeightsAsContenders() {
    View earlier = createView(1, 1, 1, 1);

    assertThat(createView(1, 1, 2, 1).selectContenders(earlier, 1).getMembers())
        .extracting(Member::logId)
        .containsExactly(1L, 3L);
    assertThat(createView(0.5, 1, 1, 1).selectContenders(earlier, 1).getMembers()).hasSize(4);
  }

  @Test
  void findsExactlyTheKeysWithAnotherTarget() {
    List<View> views =
        List.of(
            View.EMPTY,
            createView(1, 1, 1, 1),
            createView(1, 1, 1),
            createView(1, 0.5, 1, 1, 1),
            createView(1, 1, 3, 1));

    for (View earlier : views) {
      for (View view : views) {
        TargetChanges changes = view.compareTargets(earlier);
        for (long hash : LongStream.of(KEY_HASHES).limit(500).toArray()) {
          long earlierLogId = findTargetLogId(earlier, hash);
          assertThat(changes.hasOtherTarget(hash, earlierLogId))
              .isEqualTo(findTargetLogId(view, hash) != earlierLogId);
        }
      }
    }
  }

  private static long findTargetLogId(View view, long keyHash) {
    Member target = view.findTarget(keyHash);
    return target == null ? 0 : target.logId();
  }

  @Test
  void findsPreferredOwnerAmongMatchingMembers() {
    Placement placement = createView(0.25, 1, 1, 2, 8).getPlacement();
    Predicate<Member> hasOddId = member -> member.logId() % 2 == 1;
    Placement selected = placement.selectMembers(hasOddId);

    assertThat(LongStream.of(KEY_HASHES).limit(2000))
        .allMatch(
            hash ->
                placement
                    .findPreferredOwner(hash, hasOddId)
                    .equals(selected.findPreferredOwner(hash)));
    assertThat(placement.findPreferredOwner(1, member -> false)).isNull();
  }

  @Test
  void mergesLaterStateWithLaterAdvertisement() {
    Member joined = createView(1).getMembers().get(0);
    Member draining = joined.withState(Member.State.DRAINING);
    Member reweighted = joined.withAdvertisement(Advertisement.of(2));

    assertThat(draining.merge(reweighted))
        .isEqualTo(reweighted.merge(draining))
        .isEqualTo(reweighted.withState(Member.State.DRAINING));
  }

  private static View createView(double... weights) {
    return new View(
        IntStream.range(0, weights.length)
            .mapToObj(
                index ->
                    new Member(index + 1, "replica-" + index, 1, "host:1", Member.State.JOINED)
                        .withAdvertisement(Advertisement.of(weights[index])))
            .toList());
  }
}
