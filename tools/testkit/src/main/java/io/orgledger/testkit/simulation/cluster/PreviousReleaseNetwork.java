package io.orgledger.testkit.simulation.cluster;

import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.testkit.audit.Violation;

/**
 * The network as the release whose highest level is {@code level} uses it: it neither sends nor
 * reads the fields of higher levels.
 */
record PreviousReleaseNetwork(Network network, FeatureLevel level) implements Network {
  @Override
  public void send(String address, PeerMessage message) {
    PeerMessage.Builder sent = message.toBuilder();
    if (!message.getRelayed() && message.hasRelease()) {
      if (level == FeatureLevel.LEVEL_2) {
        sent.clearRelease();
      } else {
        sent.setRelease(PreviousReleaseStore.lowerRelease(message.getRelease()));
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
            if (!message.getDestinationAddress().isEmpty()) {
              // A relay keeps the fields that it does not know.
              network.send(
                  message.getDestinationAddress(),
                  message.toBuilder().clearDestinationAddress().setRelayed(true).build());
              return;
            }
            PeerMessage.Builder received =
                message.toBuilder().clearLevel4Sequence().clearFeatureLevel();
            if (level == FeatureLevel.LEVEL_2) {
              received.clearLevel3Sequence();
            }
            Violation.check(
                message.getFeatureLevel() <= level.getNumber()
                    || (received.getSequence() == 0 && received.getLevel3Sequence() == 0),
                "rule 38: the previous release accepts an ownership message of level %d from %s",
                message.getFeatureLevel(),
                message.getSender().getName());
            listener.onMessage(received.build());
          }

          @Override
          public void onConnectionFailure(String address, boolean refused) {
            listener.onConnectionFailure(address, refused);
          }
        });
  }
}
