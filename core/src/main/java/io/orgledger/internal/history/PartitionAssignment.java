package io.orgledger.internal.history;

import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.HistoryManifest;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Who maintains one partition in one view. A small fleet divides the partitions evenly. In a large
 * one each partition has its own candidates, and takes a fifth of a slow core from the one with the
 * lowest load. That work raises the load, so the member that the manifest names keeps the partition
 * until it is busy. Otherwise it would move at each poll, and two members would ingest at once.
 *
 * @param selectedLogId the maintainer if the manifest names none of {@code eligibleLogIds}
 * @param eligibleLogIds the members that may keep the partition
 */
record PartitionAssignment(long selectedLogId, List<Long> eligibleLogIds) {
  /** From this size on, few partitions have no candidate of their own. */
  private static final int MIN_LARGE_FLEET_SIZE = 4 * HistoryNames.PARTITION_COUNT;

  private static final Comparator<Member> LOAD_ORDER =
      Comparator.comparing((Member member) -> member.advertisement().isReduced())
          .thenComparing(member -> member.advertisement().loadClass());

  /** {@code members} must be sorted by log id, and not be empty. */
  static PartitionAssignment compute(List<Member> members, int partition) {
    List<Member> candidates =
        members.size() < MIN_LARGE_FLEET_SIZE
            ? List.of()
            : members.stream().filter(member -> findPartition(member) == partition).toList();
    List<Long> eligibleLogIds =
        candidates.stream().filter(PartitionAssignment::hasCapacity).map(Member::logId).toList();
    if (candidates.isEmpty()) {
      candidates =
          IntStream.iterate(
                  partition % members.size(),
                  index -> index < members.size(),
                  index -> index + HistoryNames.PARTITION_COUNT)
              .mapToObj(members::get)
              .toList();
    }
    return new PartitionAssignment(
        candidates.stream().min(LOAD_ORDER).orElseThrow().logId(), eligibleLogIds);
  }

  /**
   * Returns whether {@code logId} maintains the partition. The selected member also takes it if the
   * manifest ends before {@code overdueTime}, since a failed put can name a member unknowingly.
   */
  boolean isMaintainer(long logId, HistoryManifest manifest, long overdueTime) {
    long namedLogId = manifest.getMaintainerLogId();
    boolean isKept = eligibleLogIds.contains(namedLogId);
    return (isKept && logId == namedLogId)
        || (logId == selectedLogId && (!isKept || manifest.getEndTime() < overdueTime));
  }

  private static int findPartition(Member member) {
    return Math.floorMod(Long.hashCode(member.logId()), HistoryNames.PARTITION_COUNT);
  }

  private static boolean hasCapacity(Member member) {
    return !member.advertisement().isReduced()
        && member.advertisement().loadClass().compareTo(LoadClass.BUSY) < 0;
  }
}
