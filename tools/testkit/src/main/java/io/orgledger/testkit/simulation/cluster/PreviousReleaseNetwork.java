package io.orgledger.testkit.simulation.cluster;

import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.PeerMessage;
import io.orgledger.testkit.audit.Violation;

/** The network as release 0.2.0 uses it: it neither sends nor reads the fields of level 3. */
record PreviousReleaseNetwork(Network network) implements Network {
  @Override
  public void send(String address, PeerMessage message) {
    network.send(
        address, message.getRelayed() ? message : message.toBuilder().clearRelease().build());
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
            Violation.check(
                message.getFeatureLevel() == 0 || message.getSequence() == 0,
                "rule 38: release 0.2.0 accepts an ownership message of level 3 from %s",
                message.getSender().getName());
            listener.onMessage(
                message.toBuilder().clearLevel3Sequence().clearFeatureLevel().build());
          }

          @Override
          public void onConnectionFailure(String address, boolean refused) {
            listener.onConnectionFailure(address, refused);
          }
        });
  }
}
