package io.orgledger.client.internal;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The union of the views that replicas have reported. A member's state only advances, so a replica
 * with an old view can neither revive a member that has left nor hide one that answers.
 */
final class MemberCache {
  /** A member that no view has listed for this long is forgotten when the next view arrives. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(30);

  /** A joiner that was listed this recently may not have had the time to answer. */
  private static final long JOINER_RETENTION_NANOS = SECONDS.toNanos(1);

  private final Map<Long, Entry> entriesByLogId = new HashMap<>();

  private record Entry(Member member, long listedNanos) {
    boolean isNewJoiner(long nowNanos) {
      return member.state().compareTo(Member.State.JOINED) < 0
          && nowNanos - listedNanos <= JOINER_RETENTION_NANOS;
    }
  }

  /**
   * Returns the merged view. A live member that is not in {@code members} stays only if it {@code
   * isAnswering}: it may have retired unnoticed, and each attempt on its address costs a timeout.
   */
  View mergeMembers(List<Member> members, long nowNanos, Predicate<Member> isAnswering) {
    Set<Long> listedIds = members.stream().map(Member::logId).collect(toSet());
    entriesByLogId
        .values()
        .removeIf(
            entry ->
                entry.member().isLive()
                    && !listedIds.contains(entry.member().logId())
                    && !entry.isNewJoiner(nowNanos)
                    && !isAnswering.test(entry.member()));
    for (Member member : members) {
      Entry known = entriesByLogId.get(member.logId());
      Member later = known == null ? member : member.merge(known.member());
      entriesByLogId.put(member.logId(), new Entry(later, nowNanos));
    }
    entriesByLogId.values().removeIf(entry -> nowNanos - entry.listedNanos() > RETENTION_NANOS);
    return new View(entriesByLogId.values().stream().map(Entry::member).toList());
  }
}
