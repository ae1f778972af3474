package io.orgledger.testkit.simulation.ledger;

import com.google.protobuf.ByteString;
import io.orgledger.api.Query;
import io.orgledger.api.QueryResult;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreReader;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.direct.DirectStoreReader;
import io.orgledger.internal.direct.StoreWorker;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectKind;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.testkit.simulation.SimulatedProcess;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads exactly what is saved at the current instant of a simulation, with no fault or latency. */
public final class StoreInspector {
  private static final int LIST_PAGE_SIZE = 1_000;

  /** A second event queue, so that no event of the simulation runs during a read. */
  private final SimulatedWorld privateWorld = new SimulatedWorld(0);

  private final StoreReader reader;

  StoreInspector(SimulatedCluster cluster) {
    SimulatedProcess process = privateWorld.startProcess("inspector");
    var regional =
        new InMemoryObjectStore(
            cluster.getWorld().getStore().getObjects(), process::execute, LIST_PAGE_SIZE);
    var zonal =
        new InMemoryObjectStore(
            cluster.getAudit().getLandedZonalSegments(), process::execute, LIST_PAGE_SIZE);
    reader =
        createReader(
            process,
            new ForwardingObjectStore(regional) {
              @Override
              public ObjectStore openZonalBucket(ZonalSet set, int index) {
                return new IntactBucket(zonal);
              }
            });
  }

  /** A zonal bucket with every landed segment and every marker. */
  private static final class IntactBucket extends ForwardingObjectStore {
    IntactBucket(ObjectStore landedSegments) {
      super(landedSegments);
    }

    @Override
    public void get(GetRequest request, Consumer<GetResult> callback) {
      boolean isMarker = ObjectKind.fromName(request.name()) == ObjectKind.ZONAL_MARKER;
      delegate.get(
          request, result -> callback.accept(isMarker ? new Found(ByteString.EMPTY, "") : result));
    }
  }

  /** Returns the product's store reader, running in a simulated process. */
  public static StoreReader createReader(Scheduler process, ObjectStore store) {
    return new DirectStoreReader(createWorkers(process, store));
  }

  /** Returns the workers of a store reader or writer, running in a simulated process. */
  public static StoreWorkers createWorkers(Scheduler process, ObjectStore store) {
    var worker =
        new StoreWorker(
            process,
            store,
            Runnable::run,
            StoreAccessSettings.DEFAULT,
            new MemoryBudget(MemoryBudget.getLimitForHeap(512 << 20))
                .getAccount("store_access", MemoryBudget.Priority.REQUEST));
    return new StoreWorkers(List.of(worker), () -> {});
  }

  <I, R> QueryResult<R> runQuery(String key, Query<I, R> query, I input) {
    CompletableFuture<QueryResult<R>> result = reader.query(key, query, input);
    privateWorld.waitUntil(result::isDone, Duration.ofSeconds(1));
    return result.join();
  }
}
