package io.orgledger.api;

import io.orgledger.internal.direct.DirectHistoryReader;
import io.orgledger.internal.direct.DirectQuarantine;
import io.orgledger.internal.direct.DirectStoreReader;
import io.orgledger.internal.direct.DirectStoreWriter;
import io.orgledger.internal.direct.StoreWorkers;
import io.orgledger.internal.embedded.ClockAdvancer;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.internal.embedded.InMemoryEnvironment;
import io.orgledger.internal.store.FeatureLevel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Replicas for an application's tests. They run the production protocol, one thread each, on a
 * bucket and a network in this JVM's heap, and open no socket. Thread-safe.
 *
 * <pre>{@code
 * try (InMemoryCluster cluster = InMemoryCluster.start(application, 3)) {
 *   cluster.getReplica(0).submit("acme", RequestId.random(), CHARGE, 500L).join();
 *   cluster.kill(cluster.getReplica(0));
 * }
 * }</pre>
 */
public final class InMemoryCluster implements AutoCloseable {
  private static final long PAGE_CACHE_BYTES = 32L << 20;

  private final InMemoryEnvironment environment = new InMemoryEnvironment();
  private final StoreWorkers storeWorkers =
      StoreWorkers.open(StoreAccessSettings.DEFAULT, (loop, index) -> environment.openStore(loop));
  private final List<EmbeddedReplica> replicas = new ArrayList<>();
  private int startedCount;

  /** Creates a cluster with an empty bucket and no replica. */
  public InMemoryCluster() {}

  /** Returns a cluster of {@code replicaCount} started replicas that run {@code application}. */
  public static InMemoryCluster start(Application application, int replicaCount) {
    InMemoryCluster cluster = new InMemoryCluster();
    for (int index = 0; index < replicaCount; index++) {
      cluster.addReplica(builder -> builder.addApplication(application));
    }
    return cluster;
  }

  /**
   * Starts a replica, named {@code replica-0}, {@code replica-1} and so on unless {@code
   * configuration} names it. Store, address, TLS and token settings are ignored.
   */
  public synchronized Replica addReplica(Consumer<ReplicaBuilder> configuration) {
    ReplicaBuilder builder =
        new ReplicaBuilder()
            .setStandbyDuration(Duration.ZERO)
            .setName("replica-" + startedCount++)
            .setPageCacheBytes(PAGE_CACHE_BYTES);
    configuration.accept(builder);
    EmbeddedReplica replica = new EmbeddedReplica(builder.createSettings(), environment);
    replica.start();
    replicas.add(replica);
    return replica;
  }

  /** Returns the replicas that have not been stopped or killed, oldest first. */
  public synchronized List<Replica> getReplicas() {
    return List.copyOf(replicas);
  }

  /** Returns the element at {@code index} of {@link #getReplicas}. */
  public synchronized Replica getReplica(int index) {
    return replicas.get(index);
  }

  /** Drains and closes {@code replica}, as a deploy does. */
  public void stop(Replica replica) {
    removeReplica(replica).close();
  }

  /** Stops {@code replica} without a handoff, as a crash does. */
  public void kill(Replica replica) {
    removeReplica(replica).abort();
  }

  /**
   * Moves the wall clock of all replicas and the bucket forward. It stops at the due time of each
   * outbox attempt on the way, so an entry is retried before its maximum age parks it; a stop
   * follows the previous one by at least a second, and a sixteenth of the time advanced. Returns
   * once the due timers have fired and the due outbox attempts have started, or once they have made
   * no progress for 5 s, as in a quarantine. Request ids expire 24 hours and 15 minutes after their
   * write, or up to a day later on a key that is written meanwhile. Timeouts are not affected.
   */
  public void advanceClock(Duration duration) {
    createClockAdvancer().advanceClock(Arguments.checkNotNegative("duration", duration).toMillis());
  }

  private synchronized ClockAdvancer createClockAdvancer() {
    return new ClockAdvancer(environment, storeWorkers, replicas);
  }

  /**
   * Makes all replicas and store access see {@code level} from now on; initially it is the latest.
   * A lower level than before imitates a holder that has not yet learned of a rise.
   */
  public void setFeatureLevel(int level) {
    environment.setFeatureLevel(FeatureLevel.of(level));
  }

  /** Returns a reader of the bucket, which is closed with the cluster. */
  public StoreReader getStoreReader() {
    return new DirectStoreReader(storeWorkers.share());
  }

  /** Returns a reader of the change history, which is closed with the cluster. */
  public HistoryReader getHistoryReader() {
    return new DirectHistoryReader(storeWorkers::share);
  }

  /** Returns a writer to the bucket, which is closed with the cluster. */
  public StoreWriter getStoreWriter() {
    return new DirectStoreWriter(storeWorkers.share());
  }

  /** Returns the quarantine in the bucket, which is closed with the cluster. */
  public Quarantine getQuarantine() {
    return new DirectQuarantine(storeWorkers.share());
  }

  /** Kills all replicas. */
  @Override
  public void close() {
    getReplicas().forEach(this::kill);
    storeWorkers.close();
  }

  private synchronized EmbeddedReplica removeReplica(Replica replica) {
    int index = replicas.indexOf(replica);
    if (index < 0) {
      throw new IllegalArgumentException(replica.getName() + " is not running in this cluster");
    }
    return replicas.remove(index);
  }
}
