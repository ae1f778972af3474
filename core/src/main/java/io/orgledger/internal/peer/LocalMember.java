package io.orgledger.internal.peer;

import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.MemberRecord;

/** This replica's latest log, which has log id 0 before the first. */
public final class LocalMember {
  private Member member;
  private MemberRecord record;

  public LocalMember(String name, String address) {
    member = new Member(0, name, 0, address, Member.State.SEALED);
    record = MemberCodec.toRecord(member);
  }

  public Member getMember() {
    return member;
  }

  MemberRecord getRecord() {
    return record;
  }

  public void setMember(Member newMember) {
    member = newMember;
    record = MemberCodec.toRecord(newMember);
  }
}
