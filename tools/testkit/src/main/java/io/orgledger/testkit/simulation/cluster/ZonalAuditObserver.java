package io.orgledger.testkit.simulation.cluster;

import io.orgledger.internal.store.ObjectKind;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.StoreRequest;
import org.jspecify.annotations.Nullable;

/** Passes the changes of the zonal {@code bucket} with the given index to {@code audit}. */
record ZonalAuditObserver(StoreAudit audit, int index, SimulatedStore bucket)
    implements SimulatedStore.Observer {
  @Override
  public void onPutAccepted(StoreRequest request, @Nullable Found previous, Found current) {
    audit.auditZonalPut(index, request.name(), previous, current);
  }

  @Override
  public void onDeleted(String clientAddress, String name) {
    audit.auditZonalDeletion(index, clientAddress, name);
  }

  @Override
  public void onRestored() {
    if (bucket.getObjects().keySet().stream()
        .noneMatch(name -> ObjectKind.fromName(name) == ObjectKind.ZONAL_MARKER)) {
      audit.auditZonalLoss(index);
    }
  }
}
