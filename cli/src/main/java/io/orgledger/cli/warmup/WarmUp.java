package io.orgledger.cli.warmup;

import io.orgledger.api.Replica;
import io.orgledger.api.StoreLocation;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.internal.log.LogImageWarmUp;
import io.orgledger.ledger.Ledger;
import io.orgledger.server.LedgerServer;
import io.orgledger.server.ServerSettings;
import io.orgledger.server.http.EventLoops;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM link and compile the write, forwarding, commit and handoff paths before a replica
 * joins. Two temporary replicas serve writes on an in-memory store on loopback, and then one hands
 * its keys to the other. While the real replica starts, that other one is killed, and a third takes
 * over. It never touches the real bucket. journal/decisions/operations/warm-up.md has the
 * measurements.
 */
public final class WarmUp implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Enough for a fence to read several segments. */
  private static final int MIN_SEGMENT_COUNT = 8;

  private final Deque<Runnable> closeActions = new ArrayDeque<>();

  /** The first replica after the handoff, and the load, which enters at the drained replica. */
  record Fleet(StoreLocation store, Replica holder, LoopbackLoad load) {}

  /** The amount of work. */
  public enum Size {
    /** Links every path, and passes the request thresholds that the launcher sets on one core. */
    SHORT(12, 56, 6, Duration.ofSeconds(2)),

    /** Also passes the JVM's default thresholds, and opens more connections. */
    LONG(300, 1200, 32, TIMEOUT);

    final int keyCount;
    final int requestCount;
    final int connectionCount;

    /**
     * No request is sent later than this after the warm-up's start. A slow core then compiles the
     * rest as a standby, and is still ready within 6 s.
     */
    final Duration timeLimit;

    Size(int keyCount, int requestCount, int connectionCount, Duration timeLimit) {
      this.timeLimit = timeLimit;
      this.keyCount = keyCount;
      this.requestCount = requestCount;
      this.connectionCount = connectionCount;
    }
  }

  WarmUp() {}

  /**
   * Returns after the handoff, and runs {@code onEnded} after the failover. A failure is only
   * logged, since a cold replica is slower but correct.
   */
  public static void run(Size size, Runnable onEnded) {
    LOG.info("warming up: the replicas warm-up-1 to warm-up-3 are temporary, on a store in memory");
    WarmUp warmUp = new WarmUp();
    // The failover mostly waits for timers, and no key of the real replica needs it this early.
    var unusedEnd =
        CompletableFuture.completedFuture(size)
            .thenApply(unused -> warmUp.exercisePaths(size, size.timeLimit))
            .thenApplyAsync(fleet -> warmUp.exerciseFailover(fleet, size), WarmUp::startDaemon)
            .whenCompleteAsync(
                (successor, failure) -> {
                  if (failure != null) {
                    LOG.warn(
                        "the warm-up failed, so the first requests or the first failover will be slow: {}",
                        String.valueOf(failure.getCause()));
                  }
                  warmUp.close();
                  LOG.info("the warm-up has ended");
                  onEnded.run();
                },
                WarmUp::startDaemon);
  }

  private static void startDaemon(Runnable task) {
    Thread thread = new Thread(task, "warm-up");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
  }

  Fleet exercisePaths(Size size, Duration timeLimit) {
    long deadlineNanos = System.nanoTime() + timeLimit.toNanos();
    Vertx vertx = EventLoops.newVertx(1);
    closeActions.push(() -> EventLoops.waitFor(vertx.close()));
    StoreLocation store = LoopbackStore.start(vertx);
    Replica successor = startReplica("warm-up-1", store);
    Replica holder = startReplica("warm-up-2", store);
    var load = new LoopbackLoad(vertx, startServer(holder), size);
    EventLoops.waitFor(load.sendRequests(size.keyCount, deadlineNanos));
    Future<?> laterRequests = load.sendRequests(size.requestCount - size.keyCount, deadlineNanos);
    holder.handOffKeys(TIMEOUT);
    EventLoops.waitFor(laterRequests);
    return new Fleet(store, successor, load);
  }

  /**
   * Kills the holder while its log has a run and is attached to its own stream, and returns its
   * successor. journal/decisions/membership/fast-failover.md has the gain.
   */
  Replica exerciseFailover(Fleet fleet, Size size) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    Replica holder = fleet.holder();
    LoopbackLoad load = fleet.load();
    repeatUntilIncrease(holder, "log_spills_total", 1, load::sendLargeWrites, deadlineNanos);
    Replica successor = startReplica("warm-up-3", fleet.store());
    repeatUntilIncrease(
        holder,
        "stream_segments_total",
        MIN_SEGMENT_COUNT,
        () -> load.sendRequests(size.connectionCount, deadlineNanos),
        deadlineNanos);
    // Closing may outlast the seal, and only requests that wait for the seal cause prefetches.
    Future<?> lastRequests = load.sendRequests(4 * size.keyCount, deadlineNanos);
    ((EmbeddedReplica) holder).abort();
    EventLoops.waitFor(lastRequests);
    LogImageWarmUp.indexLogs();
    return successor;
  }

  /** Repeats {@code requests} until the replica's {@code counter} has grown by {@code increase}. */
  private static void repeatUntilIncrease(
      Replica replica,
      String counter,
      int increase,
      Supplier<Future<?>> requests,
      long deadlineNanos) {
    LongSupplier count = () -> replica.getMetrics().join().getOrDefault(counter, 0L);
    long endCount = count.getAsLong() + increase;
    while (count.getAsLong() < endCount) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IllegalStateException(
            counter + " has not reached " + endCount + " in " + TIMEOUT);
      }
      EventLoops.waitFor(requests.get());
    }
  }

  private Replica startReplica(String name, StoreLocation store) {
    Replica replica =
        Replica.newBuilder()
            .setName(name)
            .setStore(store)
            // Alone in its zone, a replica writes its own stream.
            .setZone(name)
            .setStartTimeout(TIMEOUT)
            .setCommitInterval(Duration.ZERO)
            .setSlowCommandThreshold(TIMEOUT)
            .addApplication(Ledger.newApplication())
            .build();
    closeActions.push(replica::close);
    replica.start();
    return replica;
  }

  @SuppressWarnings("AddressSelection") // HOST is a literal address.
  private URI startServer(Replica replica) {
    LedgerServer server =
        LedgerServer.start(
            replica,
            new ServerSettings(
                new InetSocketAddress(HOST, 0), LoopbackLoad.API_TOKEN, null, null, null, 1));
    closeActions.push(server::close);
    return URI.create(server.getUrl());
  }
}
