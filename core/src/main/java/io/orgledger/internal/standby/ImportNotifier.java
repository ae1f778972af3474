package io.orgledger.internal.standby;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks a cluster's standbys to copy imported keys, which have no change records (safety rule 53).
 */
public final class ImportNotifier {
  private final Scheduler scheduler;
  private final StoreClient store;
  private final Register<ClusterRecord> cluster;

  public ImportNotifier(Scheduler scheduler, StoreClient store) {
    this.scheduler = scheduler;
    this.store = store;
    cluster = Register.ofCluster(store);
  }

  /**
   * Must follow the put of the imported head. A standby that registers later lists that head, and a
   * promotion that fences the cluster later lists the request.
   */
  public void notifyStandbys(CopyRequest request, Runnable onNotified, Consumer<String> onRefused) {
    notifyStandbys(request, List.of(), onNotified, onRefused);
  }

  private void notifyStandbys(
      CopyRequest request,
      List<Long> notifiedIds,
      Runnable onNotified,
      Consumer<String> onRefused) {
    cluster.read(
        record -> {
          String refusal = Standbys.findWriteRefusal(record);
          List<Long> standbyIds = Standbys.listIds(record);
          if (refusal != null) {
            onRefused.accept(refusal);
          } else if (notifiedIds.containsAll(standbyIds)) {
            onNotified.run();
          } else {
            ConcurrentTasks.runAll(
                scheduler,
                standbyIds,
                standbyIds.size(),
                (id, onStored) ->
                    store.put(
                        request.getObjectName(StandbyNames.getImportPrefix(id)),
                        ByteString.EMPTY,
                        onStored),
                () -> notifyStandbys(request, standbyIds, onNotified, onRefused));
          }
        },
        onRefused);
  }
}
