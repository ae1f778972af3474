package io.orgledger.internal.upgrade;

import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.Release;
import java.util.function.BooleanSupplier;

/**
 * Spreads the feature level with every peer message, so that no data arrives before its level
 * (safety rule 38). A release below the level gets no ownership message, and its gossip is ignored:
 * it would report every member whose root it cannot decode as damaged.
 */
public final class FeatureLevelNetwork implements Network {
  private final Network network;
  private final ObjectStore store;
  private final MemberReleases releases;

  public FeatureLevelNetwork(Network network, ObjectStore store, MemberReleases releases) {
    this.network = network;
    this.store = store;
    this.releases = releases;
  }

  @Override
  public void send(String address, PeerMessage message) {
    PeerMessage.Builder sent = message.toBuilder();
    if (!message.hasOwnership() && !message.getRelayed()) {
      sent.setRelease(releases.getOwnRelease());
    }
    FeatureLevel level = store.getFeatureLevel();
    if (level.isAtLeast(FeatureLevel.LEVEL_3)) {
      sent.setFeatureLevel(level.getNumber()).clearSequence();
      if (level == FeatureLevel.LEVEL_3) {
        sent.setLevel3Sequence(message.getSequence());
      } else {
        sent.setLevel4Sequence(message.getSequence());
      }
    }
    network.send(address, sent.build());
  }

  @Override
  public void setListener(Listener listener) {
    network.setListener(
        new Listener() {
          @Override
          public void onMessage(PeerMessage message) {
            receiveMessage(message, listener);
          }

          @Override
          public void onConnectionFailure(String address, boolean refused) {
            listener.onConnectionFailure(address, refused);
          }
        });
  }

  @Override
  public boolean isConnecting(String address) {
    return network.isConnecting(address);
  }

  @Override
  public BooleanSupplier openTestConnection(String address) {
    return network.openTestConnection(address);
  }

  @Override
  public boolean isRotatingKeys() {
    return network.isRotatingKeys();
  }

  private void receiveMessage(PeerMessage message, Listener listener) {
    if (message.getFeatureLevel() >= FeatureLevel.LEVEL_3.getNumber()) {
      store.reportFeatureLevel(
          FeatureLevel.of(Math.min(message.getFeatureLevel(), FeatureLevel.LATEST.getNumber())));
    }
    if (message.hasOwnership()) {
      long sequence = Math.max(message.getLevel3Sequence(), message.getLevel4Sequence());
      listener.onMessage(
          sequence == 0
              ? message
              : message.toBuilder()
                  .setSequence(sequence)
                  .clearLevel3Sequence()
                  .clearLevel4Sequence()
                  .build());
    } else if (message.hasRelease()) {
      releases.recordRelease(message.getSender().getLogId(), message.getRelease());
      if (Release.supportsLevel(message.getRelease(), store.getFeatureLevel())) {
        listener.onMessage(message);
      }
    } else if (!store.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_3)) {
      listener.onMessage(message);
    }
  }
}
