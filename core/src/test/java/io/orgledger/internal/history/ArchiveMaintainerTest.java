package io.orgledger.internal.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.HistoryManifest;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArchiveMaintainerTest {
  @Test
  void selectsDistinctMembersWithSpareCpuInLargeFleet() {
    assertThat(selectMaintainers(100, index -> index % 5 == 0 ? LoadClass.SPARE : LoadClass.BUSY))
        .doesNotHaveDuplicates()
        .allMatch(member -> member.advertisement().loadClass() == LoadClass.SPARE);
  }

  @Test
  void dividesPartitionsEvenlyInSmallFleet() {
    assertThat(selectMaintainers(3, index -> LoadClass.values()[index]))
        .extracting(Member::logId)
        .startsWith(0L, 1L, 2L, 0L, 1L, 2L);
  }

  @Test
  void leavesAPartitionToItsEligibleMaintainerUntilItIsOverdue() {
    var assignment = new PartitionAssignment(/* selectedLogId= */ 1, List.of(1L, 2L));
    var manifest = HistoryManifest.newBuilder().setMaintainerLogId(2).setEndTime(100).build();
    var ofBusyMember = manifest.toBuilder().setMaintainerLogId(3).build();

    assertThat(assignment.isMaintainer(2, manifest, /* overdueTime= */ 100)).isTrue();
    assertThat(assignment.isMaintainer(1, manifest, /* overdueTime= */ 100)).isFalse();
    assertThat(assignment.isMaintainer(1, manifest, /* overdueTime= */ 101)).isTrue();
    assertThat(assignment.isMaintainer(1, ofBusyMember, /* overdueTime= */ 100)).isTrue();
    assertThat(assignment.isMaintainer(3, ofBusyMember, /* overdueTime= */ 100)).isFalse();
  }

  private static List<Member> selectMaintainers(int memberCount, IntFunction<LoadClass> loadClass) {
    List<Member> members =
        IntStream.range(0, memberCount)
            .mapToObj(
                index ->
                    new Member(index, "r" + index, 1, "r" + index, Member.State.JOINED)
                        .withAdvertisement(
                            new Advertisement(
                                1, 1, 1, List.of(), List.of(), loadClass.apply(index))))
            .toList();
    return IntStream.range(0, HistoryNames.PARTITION_COUNT)
        .mapToObj(
            partition ->
                members.get((int) PartitionAssignment.compute(members, partition).selectedLogId()))
        .toList();
  }
}
