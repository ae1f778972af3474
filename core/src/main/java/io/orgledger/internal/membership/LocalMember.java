package io.orgledger.internal.membership;

import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.MemberRecord;

/** This replica's latest log, which has log id 0 before the first. */
final class LocalMember {
  private Member member;
  private MemberRecord record;

  LocalMember(String name, String address) {
    member = new Member(0, name, 0, address, Member.State.SEALED);
    record = MemberCodec.toRecord(member);
  }

  Member getMember() {
    return member;
  }

  MemberRecord getRecord() {
    return record;
  }

  void setMember(Member newMember) {
    member = newMember;
    record = MemberCodec.toRecord(newMember);
  }
}
