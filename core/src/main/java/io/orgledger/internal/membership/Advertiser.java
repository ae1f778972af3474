package io.orgledger.internal.membership;

import io.orgledger.internal.peer.LocalMember;
import io.orgledger.internal.peer.MemberTable;
import io.orgledger.internal.placement.Advertisement;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectStore;

/** Publishes this replica's {@link Advertisement} for its current log, from feature level 3 on. */
final class Advertiser {
  private final ObjectStore store;
  private final LocalMember localMember;
  private final MemberTable table;
  private Advertisement intended;

  Advertiser(ObjectStore store, LocalMember localMember, MemberTable table, double weight) {
    this.store = store;
    this.localMember = localMember;
    this.table = table;
    intended = Advertisement.of(weight);
  }

  /** The caller repeats this on every tick, which covers a new log and a rise of the level. */
  void publishIfChanged() {
    Member self = localMember.getMember();
    int revision = self.advertisement().revision();
    if (self.isLive()
        && !self.advertisement().equals(intended.withRevision(revision))
        && store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3)) {
      table.merge(
          self.withAdvertisement(intended.withRevision(revision + 1)), MemberTable.Source.LOCAL);
    }
  }
}
