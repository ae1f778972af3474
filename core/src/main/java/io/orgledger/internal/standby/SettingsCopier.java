package io.orgledger.internal.standby;

import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.LossEpoch;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Copies what a cluster stores outside its keys and its history. */
final class SettingsCopier {
  private final Replication replication;
  private final StoreClient standbyStore;
  private final StoreClient primaryStore;
  private @Nullable String quarantineEtag;

  SettingsCopier(Replication replication) {
    this.replication = replication;
    standbyStore = replication.createStandbyClient();
    primaryStore = replication.createPrimaryClient();
  }

  /** Lets the standby continue the primary's clock, since a new one expires no id for a window. */
  void copyClock(Runnable onCopied) {
    primaryStore.get(
        GetRequest.of(ObjectNames.CLOCK),
        result -> {
          if (result instanceof Found found) {
            standbyStore.compareAndSwap(
                ObjectNames.CLOCK,
                found.body(),
                /* expectedEtag= */ null,
                0,
                swap -> onCopied.run());
          } else {
            onCopied.run();
          }
        });
  }

  /**
   * Copies the quarantine and the marks of {@code primary}, unless the standby has been promoted.
   */
  void copySettings(ClusterRecord primary, Runnable onCopied) {
    replication.updateStandbyCluster(
        standby -> Standbys.isStandby(standby) ? mergeRecords(primary, standby) : standby,
        () -> {
          if (Standbys.isStandby(replication.getStandbyCluster())) {
            copyQuarantine(onCopied);
          } else {
            onCopied.run();
          }
        });
  }

  private static ClusterRecord mergeRecords(ClusterRecord primary, ClusterRecord standby) {
    Set<String> commandNames = new TreeSet<>(standby.getCommandNamesList());
    commandNames.addAll(primary.getCommandNamesList());
    return LossEpoch.copyEpochs(primary, standby.toBuilder())
        .setFeatureLevel(Math.max(standby.getFeatureLevel(), primary.getFeatureLevel()))
        .clearCommandNames()
        .addAllCommandNames(commandNames)
        .clearCommandNamespaces()
        .addAllCommandNamespaces(primary.getCommandNamespacesList())
        .setHasInternalOutboxes(
            standby.getHasInternalOutboxes() || primary.getHasInternalOutboxes())
        .build();
  }

  private void copyQuarantine(Runnable onCopied) {
    primaryStore.get(
        new GetRequest(ObjectNames.QUARANTINE, 0, 0, quarantineEtag),
        result -> {
          if (result instanceof Found found) {
            quarantineEtag = found.etag();
            standbyStore.put(ObjectNames.QUARANTINE, found.body(), onCopied);
          } else {
            onCopied.run();
          }
        });
  }
}
