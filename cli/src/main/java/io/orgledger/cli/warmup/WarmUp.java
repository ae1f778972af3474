package io.orgledger.cli.warmup;

import io.orgledger.api.Replica;
import io.orgledger.api.StoreLocation;
import io.orgledger.internal.embedded.EmbeddedReplica;
import io.orgledger.internal.log.LogImageWarmUp;
import io.orgledger.internal.proto.History;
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
import java.util.function.BooleanSupplier;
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
  private static final String START_MESSAGE =
      "warming up: the replicas named warm-up-N are temporary, on a store in memory";
  private static final String END_MESSAGE = "the warm-up has ended";

  /** Ends a step that is stuck. A step that is slow because the CPU is contended must finish. */
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final int MAX_FAILOVER_COUNT = 3;
  private static final String FENCE_COUNTER = "stream_tombstone_fences_total";

  /** Enough for a fence to read several segments. */
  private static final int MIN_SEGMENT_COUNT = 8;

  private final Deque<Runnable> closeActions = new ArrayDeque<>();
  private final LoopbackStore loopbackStore = new LoopbackStore();
  private int replicaCount;

  /** The replicas after the handoff. The load enters at the drained one. */
  record Fleet(StoreLocation store, Replica holder, Replica drained, LoopbackLoad load) {}

  /** The amount of work. */
  public enum Size {
    /** Links every path, and passes the request thresholds that the launcher sets on one core. */
    SHORT(12, 56, 6, Duration.ofSeconds(2)),

    /** Also passes the JVM's default thresholds, and opens more connections. */
    LONG(300, 1200, 32, Duration.ofSeconds(10));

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
    LOG.info(START_MESSAGE);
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
                  LOG.info(END_MESSAGE);
                  onEnded.run();
                },
                WarmUp::startDaemon);
  }

  /** Returns whether a replica's {@code log} shows a warm-up that has not ended. */
  public static boolean isRunning(String log) {
    return log.lastIndexOf(START_MESSAGE) > log.lastIndexOf(END_MESSAGE);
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
    StoreLocation store = loopbackStore.start(vertx);
    Replica successor = startReplica(store);
    Replica holder = startReplica(store);
    var load = new LoopbackLoad(vertx, startServer(holder), size);
    EventLoops.waitFor(load.sendRequests(size.keyCount, deadlineNanos));
    Future<?> laterRequests = load.sendRequests(size.requestCount - size.keyCount, deadlineNanos);
    holder.handOffKeys(TIMEOUT);
    EventLoops.waitFor(laterRequests);
    return new Fleet(store, successor, holder, load);
  }

  /**
   * Kills the holder while its log has a run and is attached to its own stream, and returns its
   * successor. journal/decisions/membership/fast-failover.md has the gain.
   */
  Replica exerciseFailover(Fleet fleet, Size size) {
    Replica holder = fleet.holder();
    // A stall just before the kill detaches the log, the stored root may not list the run yet, and
    // placement may leave the holder no key.
    for (int count = 0; count < MAX_FAILOVER_COUNT; count++) {
      Replica successor = replaceHolder(fleet, holder, size);
      boolean hasFencedStream =
          getMetric(successor, FENCE_COUNTER) + getMetric(fleet.drained(), FENCE_COUNTER) > 0;
      if (hasFencedStream
          && loopbackStore.getRunReadCount() > 0
          && successor.getRecentHandoffs().join().stream()
              .anyMatch(handoff -> handoff.cause().equals("sealed"))) {
        LogImageWarmUp.indexLogs();
        // The first hash code of an interval would build these on the protocol thread.
        var unused = History.getDescriptor();
        return successor;
      }
      holder = successor;
    }
    throw new IllegalStateException(
        "none of "
            + MAX_FAILOVER_COUNT
            + " failovers fenced a stream, read a run and took over a key");
  }

  /** Starts a successor, kills {@code holder}, and returns once the successor holds all keys. */
  private Replica replaceHolder(Fleet fleet, Replica holder, Size size) {
    LoopbackLoad load = fleet.load();
    Supplier<Future<?>> smallWrites =
        () -> load.sendRequests(size.connectionCount, computeDeadlineNanos());
    repeatUntil("a spill", () -> getMetric(holder, "log_spills_total") > 0, load::sendLargeWrites);
    Replica successor = startReplica(fleet.store());
    long endSegmentCount = getMetric(holder, "stream_segments_total") + MIN_SEGMENT_COUNT;
    repeatUntil(
        "an attached log with a run",
        () ->
            getMetric(holder, "held_keys") == 0
                || (getMetric(holder, "stream_segments_total") >= endSegmentCount
                    && getMetric(holder, "log_runs") > 0),
        smallWrites);
    // Closing may outlast the seal, and only requests that wait for the seal cause prefetches.
    Future<?> lastRequests = load.sendRequests(4 * size.keyCount, computeDeadlineNanos());
    ((EmbeddedReplica) holder).abort();
    EventLoops.waitFor(lastRequests);
    repeatUntil(
        "the takeover of all keys",
        () -> getMetric(successor, "held_keys") == size.keyCount,
        smallWrites);
    return successor;
  }

  private static void repeatUntil(
      String description, BooleanSupplier condition, Supplier<Future<?>> requests) {
    long deadlineNanos = computeDeadlineNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IllegalStateException("waited " + TIMEOUT.toSeconds() + " s for " + description);
      }
      EventLoops.waitFor(requests.get());
    }
  }

  private static long computeDeadlineNanos() {
    return System.nanoTime() + TIMEOUT.toNanos();
  }

  private static long getMetric(Replica replica, String name) {
    return replica.getMetrics().join().getOrDefault(name, 0L);
  }

  private Replica startReplica(StoreLocation store) {
    String name = "warm-up-" + ++replicaCount;
    Replica replica =
        Replica.newBuilder()
            .setName(name)
            .setStore(store)
            // Alone in its zone, a replica writes its own stream.
            .setZone(name)
            .setWeightFixed(true)
            .setStartTimeout(TIMEOUT)
            .setRequestTimeout(TIMEOUT)
            .setCommitInterval(Duration.ZERO)
            .setSlowCommandThreshold(Duration.ofSeconds(10))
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
