package io.orgledger.internal.tcp;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.KeyAnnouncement;
import io.orgledger.internal.proto.MemberRecord;
import io.orgledger.internal.proto.MemberUpdates;
import io.orgledger.internal.proto.PeerMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/**
 * Floods a joiner's peer key with the gossip, so that the members accept its connections without a
 * GET each. Each address that gets member updates gets each recent key once, whichever members the
 * updates name: in a mass start a record often travels in a later state, or in a whole table, and
 * the overlay changes meanwhile. A member that has had to read a key floods it too, since the
 * joiner's own gossip may be late or lost.
 *
 * <p>A peer could publish any key itself, so its word is as good as the bucket's, but only for the
 * epoch under which it was authenticated. A process that a rotation revokes can read the new epoch,
 * and still reaches the members that have not rotated. So an announcement of another epoch is
 * neither used nor passed on, and neither is one that has come through a relay.
 */
final class KeyAnnouncements {
  /** Exceeds the time from a joiner's listing of the keys to its first gossip. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(10);

  private record RecentKey(KeyAnnouncement announcement, long arrivalNanos, Set<String> sentTo) {}

  private final PeerKeys keys;
  private final Set<ByteString> knownHashes = new HashSet<>();
  private final Deque<RecentKey> recentKeys = new ArrayDeque<>();

  KeyAnnouncements(PeerKeys keys) {
    this.keys = keys;
  }

  /** Floods a key that this process has read under the current epoch. Network thread. */
  void announceReadKey(ByteString certificateHash) {
    tryAddRecentKey(
        KeyAnnouncement.newBuilder()
            .setEpoch(keys.getIdentity().epoch)
            .setCertificateHash(certificateHash)
            .build());
  }

  /** Repeats the recent keys for {@code address}, whose queued messages are lost. Any thread. */
  synchronized void recordLoss(String address) {
    recentKeys.forEach(key -> key.sentTo().remove(address));
  }

  /** Returns {@code message} with the recent keys that {@code address} has not got. Any thread. */
  PeerMessage addAnnouncements(String address, PeerMessage message) {
    if (!message.hasUpdates() || message.getRelayed()) {
      return message;
    }
    PeerMessage.Builder extended = message.toBuilder();
    synchronized (this) {
      if (announcesSender(message)) {
        tryAddRecentKey(createOwnAnnouncement(message.getSender().getAddress()));
      }
      removeExpiredKeys();
      for (RecentKey key : recentKeys) {
        if (key.sentTo().add(address) && isUsable(key.announcement())) {
          extended.addKeyAnnouncements(key.announcement());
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
      if (tryAddRecentKey(announcement)) {
        keys.addAnnouncedKey(announcement.getCertificateHash());
      }
    }
  }

  /** Returns false for a key that is unusable or known. Each arrives from about eight peers. */
  private synchronized boolean tryAddRecentKey(KeyAnnouncement announcement) {
    if (!isUsable(announcement) || !knownHashes.add(announcement.getCertificateHash())) {
      return false;
    }
    removeExpiredKeys();
    recentKeys.add(new RecentKey(announcement, System.nanoTime(), new HashSet<>()));
    if (knownHashes.size() >= PeerIdentity.MAX_CACHED_KEY_COUNT) {
      knownHashes.clear();
      recentKeys.clear();
    }
    return true;
  }

  private void removeExpiredKeys() {
    long nowNanos = System.nanoTime();
    while (!recentKeys.isEmpty()
        && nowNanos - recentKeys.getFirst().arrivalNanos() > RETENTION_NANOS) {
      recentKeys.removeFirst();
    }
  }

  private static boolean announcesSender(PeerMessage message) {
    return message.getUpdates().getKind() == MemberUpdates.Kind.GOSSIP
        && message.getUpdates().getMembersList().stream()
            .anyMatch(
                member ->
                    member.getState() == MemberRecord.State.STANDBY
                        && member.getAddress().equals(message.getSender().getAddress()));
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
