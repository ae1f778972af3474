package io.orgledger.internal.balance;

import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.LoadClass;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.LoadReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Fleets of equal members, as the replica with {@link #OWN_LOG_ID} sees them. */
final class Fleets {
  static final long OWN_LOG_ID = 1000;

  private Fleets() {}

  /** Healthy members with the given load make up the rest of {@code memberCount}. */
  static YieldRule createRule(
      int memberCount, int delayMillis, int cpuPercent, List<Member> unhealthyMembers) {
    List<Member> others = new ArrayList<>(unhealthyMembers);
    int healthyCount = memberCount - 1 - others.size();
    others.addAll(createMembers(healthyCount, 2 * OWN_LOG_ID, LoadClass.NORMAL, 1));
    LoadReport load =
        LoadReport.newBuilder()
            .setQueueDelayMicros(1000 * delayMillis)
            .setCpuPercent(cpuPercent)
            .build();
    return new YieldRule(
        OWN_LOG_ID,
        /* weight= */ 1,
        others,
        Collections.nCopies(Math.min(8, healthyCount), load),
        /* hasClaims= */ true);
  }

  static YieldRule createRule(int memberCount, int delayMillis, int cpuPercent) {
    return createRule(memberCount, delayMillis, cpuPercent, List.of());
  }

  static List<Member> createMembers(
      int count, long firstLogId, LoadClass loadClass, double weight) {
    List<Member> members = new ArrayList<>();
    for (long logId = firstLogId; logId < firstLogId + count; logId++) {
      members.add(
          new Member(logId, "replica-" + logId, 1, "", Member.State.JOINED)
              .withAdvertisement(new Advertisement(1, 1, weight, List.of(), List.of(), loadClass)));
    }
    return members;
  }

  static List<Member> createMembers(int count, Member.State state) {
    return createMembers(count, 1, LoadClass.NORMAL, 1).stream()
        .map(member -> member.withState(state))
        .toList();
  }
}
