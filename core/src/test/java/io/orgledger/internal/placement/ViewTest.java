package io.orgledger.internal.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.Text;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ViewTest {
  /**
   * Replicas and clients of different releases must agree on placement. The vectors come from the
   * reference C implementation of XXH3 and a separate implementation of the score.
   */
  @ParameterizedTest
  @CsvSource({
    "org-1, 121c1b1fdbce3332, 2, 14, 206",
    "org-42, 5334ba6518342864, 1, 11, 62",
    "acme, 44ad98655d8858e1, 0, 14, 267",
    "Zürich/組織, cfbd2b6c4b4444bc, 2, 7, 166",
  })
  void matchesPinnedVectors(String key, String hash, int ownerOf3, int ownerOf16, int ownerOf400) {
    assertThat(Text.computeHash(key)).isEqualTo(Long.parseUnsignedLong(hash, 16));
    assertThat(findOwnerName(new View(createMembers(3)), key)).isEqualTo("replica-" + ownerOf3);
    assertThat(findOwnerName(new View(createMembers(16)), key)).isEqualTo("replica-" + ownerOf16);
    assertThat(findOwnerName(new View(createMembers(400)), key)).isEqualTo("replica-" + ownerOf400);
  }

  @Test
  void balancesTwoMillionKeysOverFourHundredMembersWithinSixPercent() {
    View view = new View(createMembers(400));
    int[] keyCounts = new int[400];
    for (int index = 0; index < 2_000_000; index++) {
      keyCounts[
          (int) view.getPlacement().findPreferredOwner(Text.computeHash("org-" + index)).logId()
              - 1]++;
    }

    assertThat(Arrays.stream(keyCounts).boxed()).allMatch(count -> Math.abs(count - 5000) <= 300);
  }

  @Test
  void movesOnlyKeysOfDrainingMemberAndSpreadsThemByRank() {
    List<Member> members = createMembers(16);
    View before = new View(members);
    members.set(0, members.get(0).withState(Member.State.DRAINING));
    View after = new View(members);
    Set<String> successors = new HashSet<>();

    for (int index = 0; index < 10_000; index++) {
      String key = "org-" + index;
      String owner = findOwnerName(after, key);
      if (findOwnerName(before, key).equals("replica-0")) {
        successors.add(owner);
        assertThat(before.getPlacement().getRank(Text.computeHash(key), owner)).isEqualTo(1);
      } else {
        assertThat(owner).isEqualTo(findOwnerName(before, key));
      }
    }

    assertThat(successors).hasSize(15).doesNotContain("replica-0");
  }

  @Test
  void selectsContendersThatDecideOwnKeysLikeWholeView() {
    List<Member> members = createMembers(20);
    View earlier = new View(members.subList(0, 16));
    members.set(3, members.get(3).withState(Member.State.SEALED));
    View later = new View(members);
    Placement contenders = later.selectContenders(earlier, 1);
    Set<String> owners = new HashSet<>();

    for (int index = 0; index < 10_000; index++) {
      String key = "org-" + index;
      if (findOwnerName(earlier, key).equals("replica-0")) {
        owners.add(findOwnerName(contenders, key));
        assertThat(findOwnerName(contenders, key)).isEqualTo(findOwnerName(later, key));
      }
    }

    assertThat(contenders.getMembers()).hasSize(5).hasSameSizeAs(owners);
    assertThat(later.selectContenders(earlier, 4)).isSameAs(later.getPlacement());
    assertThat(later.selectContenders(earlier, 20)).isSameAs(later.getPlacement());
  }

  @Test
  void prefersNewestGenerationOfName() {
    Member older = new Member(1, "a", 1, "host:1", Member.State.JOINED);
    Member newer = new Member(2, "a", 2, "host:2", Member.State.JOINED);

    assertThat(new View(List.of(older, newer)).getPlacement().findPreferredOwner(7))
        .isEqualTo(newer);
    assertThat(View.EMPTY.getPlacement().findPreferredOwner(7)).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "STANDBY, JOINED, 1, 1",
    "JOINING, JOINED, 0, 1",
    "JOINED, JOINED, 0, 0",
    "DRAINING, JOINED, 1, 1",
    "LEAVING, JOINED, 1, 1",
    "SEALED, JOINED, 1, 1",
    "STANDBY, STANDBY, 0, 0",
    "STANDBY, DRAINING, 0, 1",
    "JOINING, JOINING, 0, 1",
    "DRAINING, JOINING, 1, 1"
  })
  void findsTargetAndRouteFromStates(
      Member.State winnerState, Member.State otherState, int targetRank, int routeRank) {
    List<Member> members = createMembers(2);
    long keyHash = 7;
    Member winner = new View(members).findTarget(keyHash);
    members.remove(winner);
    List<Member> ranked =
        List.of(winner.withState(winnerState), members.get(0).withState(otherState));

    View view = new View(ranked);

    assertThat(view.findTarget(keyHash)).isEqualTo(ranked.get(targetRank));
    assertThat(view.findRoute(keyHash)).isEqualTo(ranked.get(routeRank));
  }

  @ParameterizedTest
  @CsvSource({
    "JOINING JOINING JOINED JOINED, 2 1 0",
    "JOINING DRAINING JOINED JOINED, 2 1 0",
    "DRAINING JOINED JOINED JOINED, 1 0 1",
    "DRAINING JOINING JOINED JOINED, 2 1 0 1",
    "STANDBY DRAINING LEAVING JOINED, 3 1 3",
    "JOINING JOINING JOINING JOINED, 2 1 0",
    "STANDBY DRAINING LEAVING LEAVING, 1 0",
    "JOINING:10 JOINING:20 JOINING:30 JOINING:40, 0",
    "JOINING:20 JOINING:10 JOINING:30 JOINING:40, 1 0",
    "JOINING:20 JOINING:30 JOINING:10 JOINING:40, 2 0",
    "JOINING:20 JOINED:30 JOINED:10 JOINED:10, 2 0",
    "JOINING:30 JOINING:20 JOINING:10 JOINING:40, 2 1 0",
    "JOINING:10 JOINING:10 JOINING:30 JOINING:40, 1 0",
    "JOINING JOINING:20 JOINING JOINING:40, 2 1 0",
    "DRAINING:10 JOINING:20 JOINING:30 JOINING:40, 1 0 1",
    "JOINING:30:20 JOINING:50:40 JOINED:10 JOINED:10, 0",
    "JOINING:50:40 JOINING:30:20 JOINED:10 JOINED:10, 1 0",
    "JOINING:30:20 JOINING:35:25 JOINED:10 JOINED:10, 2 0",
    "JOINING:30:20 STANDBY:50:40 JOINED:10 JOINED:10, 0",
    "JOINING:30:20 RETIRED:10:0:40 JOINED:10 JOINED:10, 0",
    "JOINING:30:20 RETIRED:10:0:25 JOINED:10 JOINED:10, 2 0",
    "JOINING:30:20 DRAINING:10:0:40 JOINED:10 JOINED:10, 1 0",
    "JOINING:50:40 DRAINING:10:0:30 JOINING:55:45 JOINING:60:50, 0",
    "DRAINING:10:0:40 DRAINING:10:0:30 JOINED:10 JOINED:10, 2 0 2"
  })
  void visitsPossibleHoldersOfKeyAndEndsAtTarget(String statesByRank, String expectedRanks) {
    long keyHash = 7;
    Placement placement = new View(createMembers(4)).getPlacement();
    List<Member> members = new ArrayList<>();
    for (Member member : placement.getMembers()) {
      // A state may be followed by three times in seconds: start, predecessor's end, and end.
      String[] fields =
          statesByRank.split(" ", -1)[placement.getRank(keyHash, member.name())].split(":", -1);
      long[] timesMillis = new long[3];
      for (int index = 1; index < fields.length; index++) {
        timesMillis[index - 1] = 1000 * Long.parseLong(fields[index]);
      }
      var period = new TargetPeriod(timesMillis[1], timesMillis[0], timesMillis[2]);
      members.add(member.withState(Member.State.valueOf(fields[0])).withTargetPeriod(period));
    }
    View view = new View(members);

    List<String> ranks = new ArrayList<>();
    long senderLogId = 0;
    for (Member hop = view.findRoute(keyHash); hop.logId() != senderLogId && ranks.size() < 9; ) {
      ranks.add(String.valueOf(placement.getRank(keyHash, hop.name())));
      Member next = view.findNextHop(keyHash, hop.logId(), senderLogId);
      senderLogId = hop.logId();
      hop = next;
    }

    assertThat(String.join(" ", ranks)).isEqualTo(expectedRanks);
  }

  @Test
  void routesAtMostThreeSharesToOnlyJoinedMember() {
    List<Member> members = createMembers(100);
    Member joined = members.get(0);
    members.replaceAll(
        member -> member.equals(joined) ? member : member.withState(Member.State.JOINING));
    View view = new View(members);

    long routedCount =
        IntStream.range(0, 100_000)
            .filter(index -> joined.equals(view.findRoute(Text.computeHash("org-" + index))))
            .count();

    assertThat(routedCount).isBetween(2_800L, 3_200L);
  }

  private static String findOwnerName(View view, String key) {
    return findOwnerName(view.getPlacement(), key);
  }

  private static String findOwnerName(Placement placement, String key) {
    return placement.findPreferredOwner(Text.computeHash(key)).name();
  }

  private static List<Member> createMembers(int count) {
    List<Member> members = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      members.add(new Member(index + 1, "replica-" + index, 1, "host:1", Member.State.JOINED));
    }
    return members;
  }
}
