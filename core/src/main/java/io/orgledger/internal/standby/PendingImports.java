package io.orgledger.internal.standby;

import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.store.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lists the imports that a standby has not copied. They have no change records, so the progress
 * must name them before its cut passes them (safety rule 54).
 */
final class PendingImports {
  /** Bounds the size of the progress. */
  private static final int MAX_NAMED_COUNT = 100;

  private final Replication replication;
  private final StoreClient primary;
  private List<Consumer<StandbyProgress.PendingImports>> waitingCallbacks = new ArrayList<>();
  private boolean isListing;

  PendingImports(Replication replication) {
    this.replication = replication;
    primary = replication.createPrimaryClient();
  }

  /** Passes on a listing that begins after this call, without a time. Callers share listings. */
  void listImports(Consumer<StandbyProgress.PendingImports> callback) {
    waitingCallbacks.add(callback);
    startListing();
  }

  private void startListing() {
    if (isListing || waitingCallbacks.isEmpty()) {
      return;
    }
    isListing = true;
    List<Consumer<StandbyProgress.PendingImports>> callbacks = waitingCallbacks;
    waitingCallbacks = new ArrayList<>();
    CopyRequest.listRequests(
        primary,
        StandbyNames.getImportPrefix(replication.getStandbyCluster().getClusterId()),
        /* minCount= */ MAX_NAMED_COUNT + 1,
        requests -> {
          isListing = false;
          StandbyProgress.PendingImports imports = encodeRequests(requests);
          callbacks.forEach(callback -> callback.accept(imports));
          startListing();
        });
  }

  private static StandbyProgress.PendingImports encodeRequests(List<CopyRequest> requests) {
    var imports = StandbyProgress.PendingImports.newBuilder();
    requests.stream()
        .limit(MAX_NAMED_COUNT)
        .forEach(
            request ->
                imports.addRequestsBuilder().setKey(request.key()).setVersion(request.version()));
    return imports.setIsTruncated(requests.size() > MAX_NAMED_COUNT).build();
  }
}
