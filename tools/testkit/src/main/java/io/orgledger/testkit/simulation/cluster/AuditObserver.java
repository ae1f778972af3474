package io.orgledger.testkit.simulation.cluster;

import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.simulation.SimulatedStore;
import io.orgledger.testkit.simulation.StoreRequest;
import org.jspecify.annotations.Nullable;

/** Passes the changes of a simulated store to {@code audit}. */
record AuditObserver(StoreAudit audit) implements SimulatedStore.Observer {
  @Override
  public void onPutAccepted(StoreRequest request, @Nullable Found previous, Found current) {
    audit.auditPut(request.name(), previous, current);
  }

  @Override
  public void onDeleted(String clientAddress, String name) {
    audit.auditDeletion(clientAddress, name);
  }
}
