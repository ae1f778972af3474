package io.orgledger.internal.embedded;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.engine.ReplicaProtocol;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.proto.ClusterRecord;
import io.orgledger.internal.store.ObjectStore;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The clock, store and network of a replica: real ones, or those of an in-memory cluster. */
public interface Environment {
  EventLoop createLoop(Consumer<Throwable> onFatalError);

  /**
   * Gives remote clients, if this environment has any, further admin tokens that may change. Each
   * client then needs a token. Precedes {@link #openAdapters}.
   */
  default void setAdminTokenSource(Supplier<Set<String>> source) {}

  /** The clock and the store client of one engine. */
  record EngineAdapters(Scheduler scheduler, ObjectStore store) {}

  /** Opens the adapters. Blocks, and runs before the first event of {@code loop}. */
  Adapters openAdapters(EventLoop loop, Metrics metrics, MemoryBudget memory);

  /**
   * Open adapters.
   *
   * @param openSeparateStore returns the first shard for another loop, without a request
   * @param openSecondaryAdapters returns those of a secondary engine, without a request
   * @param clusterRecord returns the {@code cluster} object as it was last read
   * @param isLossEpochCurrent whether a later call of {@code clusterRecord} has the epoch of every
   *     loss so far
   * @param hasImportMarkers false if an earlier release created the cluster
   * @param address the host:port that peers connect to
   * @param serveClients lets remote clients submit to an engine
   * @param closeNetwork flushes the last messages; blocks
   */
  record Adapters(
      Scheduler scheduler,
      ObjectStore store,
      Function<EventLoop, ObjectStore> openSeparateStore,
      BiFunction<EventLoop, Metrics, EngineAdapters> openSecondaryAdapters,
      String clusterId,
      Supplier<ClusterRecord> clusterRecord,
      BooleanSupplier isLossEpochCurrent,
      boolean hasImportMarkers,
      Network network,
      String address,
      Consumer<ReplicaProtocol> serveClients,
      Runnable closeNetwork) {}
}
