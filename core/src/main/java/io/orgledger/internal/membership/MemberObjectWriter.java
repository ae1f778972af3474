package io.orgledger.internal.membership;

import io.orgledger.internal.peer.MemberCodec;
import io.orgledger.internal.peer.MembershipSettings;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.Release;
import io.orgledger.internal.store.StoreClient;

/** Stores member objects, each of which precedes the root of its log. */
final class MemberObjectWriter {
  private final StoreClient storeClient;
  private final MembershipSettings settings;

  MemberObjectWriter(StoreClient storeClient, MembershipSettings settings) {
    this.storeClient = storeClient;
    this.settings = settings;
  }

  void putMember(Member member, Runnable onStored) {
    storeClient.put(
        MemberCodec.getObjectName(member),
        ObjectFormat.MEMBER.encode(createRecord(member)),
        onStored);
  }

  /** Returns the content of a member or generation object. */
  MemberRecord createRecord(Member member) {
    return MemberCodec.toRecord(member).toBuilder()
        .setAdvancesClock(true)
        .setRelease(Release.createInfo(settings.holdsFeatureLevel()))
        .build();
  }
}
