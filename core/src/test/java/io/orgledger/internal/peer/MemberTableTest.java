package io.orgledger.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.TargetPeriod;
import org.junit.jupiter.api.Test;

class MemberTableTest {
  private long wallMillis;
  private final MemberTable table = new MemberTable(() -> wallMillis);

  @Test
  void recordsFirstLocalTransitionsIntoAndOutOfTargetStates() {
    table.merge(createStandby(1, 1000), MemberTable.Source.LISTING);

    for (Member.State state : Member.State.values()) {
      wallMillis += 2000;
      table.advanceState(1, state);
    }

    assertThat(table.findMember(1).targetPeriod()).isEqualTo(new TargetPeriod(0, 4000, 8000));
  }

  @Test
  void addsEndOfRetiredPredecessorToMember() {
    wallMillis = 99_000;
    Member predecessor = createStandby(1, 0).withTargetPeriod(new TargetPeriod(0, 1000, 5000));
    table.merge(predecessor.withState(Member.State.RETIRED), MemberTable.Source.PEER);

    table.merge(createStandby(2, 9000), MemberTable.Source.PEER);

    Member decoded = MemberCodec.fromRecord(MemberCodec.toRecord(table.findMember(2)));
    assertThat(decoded.targetPeriod()).isEqualTo(new TargetPeriod(5000, 9000, 0));
  }

  @Test
  void recordsNoTimeForMemberWithoutStartTime() {
    wallMillis = 5000;
    table.merge(createStandby(1, 0), MemberTable.Source.LISTING);

    table.advanceState(1, Member.State.DRAINING);

    assertThat(table.findMember(1).targetPeriod()).isEqualTo(TargetPeriod.UNKNOWN);
  }

  private static Member createStandby(long generation, long startMillis) {
    return new Member(generation, "a", generation, "host:1", Member.State.STANDBY)
        .withTargetPeriod(TargetPeriod.ofStart(startMillis));
  }
}
