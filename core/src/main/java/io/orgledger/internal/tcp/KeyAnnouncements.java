package io.orgledger.internal.tcp;

import io.orgledger.internal.proto.KeyAnnouncement;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.proto.MemberUpdates;
import io.orgledger.internal.proto.PeerMessage;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends a joiner's peer key along with the gossip that announces it, so that the members accept its
 * connections without a GET each.
 *
 * <p>A peer could publish any key itself, so its word is as good as the bucket's, but only for the
 * epoch under which it was authenticated. A process that a rotation revokes can read the new epoch,
 * and still reaches the members that have not rotated. So an announcement of another epoch is
 * neither used nor passed on, and neither is one that has come through a relay.
 */
final class KeyAnnouncements {
  private final PeerKeys keys;
  private final Map<String, KeyAnnouncement> announcementsByAddress = new ConcurrentHashMap<>();

  KeyAnnouncements(PeerKeys keys) {
    this.keys = keys;
  }

  /** Returns {@code message} with the known keys of the standbys in its gossip. Any thread. */
  PeerMessage addAnnouncements(PeerMessage message) {
    if (!message.hasUpdates()
        || message.getUpdates().getKind() != MemberUpdates.Kind.GOSSIP
        || message.getRelayed()) {
      return message;
    }
    PeerMessage.Builder extended = message.toBuilder();
    for (MemberRecord member : message.getUpdates().getMembersList()) {
      if (member.getState() == MemberRecord.State.STANDBY) {
        String address = member.getAddress();
        KeyAnnouncement announcement =
            address.equals(message.getSender().getAddress())
                ? createOwnAnnouncement(address)
                : announcementsByAddress.get(address);
        if (announcement != null && isUsable(announcement)) {
          extended.addKeyAnnouncements(announcement);
        }
      }
    }
    return extended.build();
  }

  /** Reads a message of an open connection, which is of the current epoch. Network thread. */
  void readAnnouncements(PeerMessage message) {
    if (message.getKeyAnnouncementsCount() == 0 || message.getRelayed()) {
      return;
    }
    for (KeyAnnouncement announcement : message.getKeyAnnouncementsList()) {
      if (isUsable(announcement)) {
        if (announcementsByAddress.size() >= PeerIdentity.MAX_CACHED_KEY_COUNT) {
          announcementsByAddress.clear();
        }
        // Each announcement arrives from about eight peers.
        if (!announcement.equals(
            announcementsByAddress.put(announcement.getAddress(), announcement))) {
          keys.addAnnouncedKey(announcement.getCertificateHash());
        }
      }
    }
  }

  private KeyAnnouncement createOwnAnnouncement(String address) {
    PeerIdentity identity = keys.getIdentity();
    return KeyAnnouncement.newBuilder()
        .setAddress(address)
        .setEpoch(identity.epoch)
        .setCertificateHash(identity.publicKey)
        .build();
  }

  private boolean isUsable(KeyAnnouncement announcement) {
    return announcement.getEpoch() == keys.getIdentity().epoch
        && announcement.getCertificateHash().size() == PeerTls.HASH_BYTES;
  }
}
