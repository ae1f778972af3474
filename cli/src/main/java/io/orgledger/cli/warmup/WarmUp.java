package io.orgledger.cli.warmup;

import io.orgledger.api.Replica;
import io.orgledger.api.StoreLocation;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM link and compile the write, forwarding, commit and handoff paths before a replica
 * joins. Two temporary replicas serve writes on an in-memory store on loopback, and then one hands
 * its keys to the other. It never touches the real bucket. journal/decisions/operations/warm-up.md
 * has the measurements.
 */
public final class WarmUp implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Deque<Runnable> closeActions = new ArrayDeque<>();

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

  /** Runs the warm-up. A failure is only logged, since a cold replica is slower but correct. */
  public static void run(Size size) {
    LOG.info(
        "warming up: the replicas warm-up-1 and warm-up-2 are temporary, on a store in memory");
    WarmUp warmUp = new WarmUp();
    try {
      warmUp.exercisePaths(size, size.timeLimit);
    } catch (RuntimeException e) {
      LOG.warn("the warm-up failed, so the first requests will be slow: {}", e.toString());
    }
    // Closing overlaps with the store requests of the real start.
    Thread closer = new Thread(warmUp::close, "warm-up-close");
    closer.setDaemon(true);
    closer.start();
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
  }

  /** Returns the temporary replica that holds all keys at the end. */
  Replica exercisePaths(Size size, Duration timeLimit) {
    long deadlineNanos = System.nanoTime() + timeLimit.toNanos();
    Vertx vertx = EventLoops.newVertx(1);
    closeActions.push(() -> EventLoops.waitFor(vertx.close()));
    StoreLocation store = LoopbackStore.start(vertx);
    Replica successor = startReplica("warm-up-1", store);
    Replica holder = startReplica("warm-up-2", store);
    var load = new LoopbackLoad(vertx, startServer(holder), size, deadlineNanos);
    EventLoops.waitFor(load.sendRequests(size.keyCount));
    Future<?> laterRequests = load.sendRequests(size.requestCount - size.keyCount);
    holder.handOffKeys(TIMEOUT);
    EventLoops.waitFor(laterRequests);
    return successor;
  }

  private Replica startReplica(String name, StoreLocation store) {
    Replica replica =
        Replica.newBuilder()
            .setName(name)
            .setStore(store)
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
