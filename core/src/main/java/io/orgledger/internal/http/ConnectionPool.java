package io.orgledger.internal.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.vertx.core.AsyncResult;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The connections of one shard, by address. A request takes the connection that was used last, so
 * that those of a burst expire after it. Without an idle one it opens a connection, and takes
 * whichever is free first. {@link RequestLimiter} bounds the number. Store thread only.
 */
final class ConnectionPool {
  /**
   * A TLS connection costs as much CPU time as ten requests. This limit spreads a burst over the
   * connections that are free by then, and more so the busier the thread is.
   */
  private static final int MAX_OPENING_COUNT = 16;

  /** An older attempt to connect may have been lost, and no request counts on it any more. */
  private static final long OPENING_TIMEOUT_MILLIS = 250;

  private static final long SWEEP_INTERVAL_SECONDS = 1;

  private final EventLoop storeThread;
  private final StoreConnector connector;
  private final Map<InetAddress, AddressPool> pools = new HashMap<>();

  ConnectionPool(EventLoop storeThread, StoreConnector connector) {
    this.storeThread = storeThread;
    this.connector = connector;
  }

  /** Completes {@code lease} with a connection, unless its caller fails it first. */
  void acquireConnection(InetAddress address, boolean isUrgent, Promise<StoreConnection> lease) {
    AddressPool pool = pools.get(address);
    if (pool == null) {
      pool = new AddressPool(address);
      pools.put(address, pool);
      pool.scheduleSweep();
    }
    pool.acquireConnection(isUrgent, lease);
  }

  private final class AddressPool {
    private final InetAddress address;

    /** The most recently used one is the last. */
    private final Deque<StoreConnection> idleConnections = new ArrayDeque<>();

    /** Includes those that have been completed since. */
    private final Deque<Promise<StoreConnection>> leases = new ArrayDeque<>();

    /** The attempts to connect that have neither ended nor passed their timeout. */
    private final Set<Future<StoreConnection>> openings = new HashSet<>();

    /** Includes all attempts to connect. */
    private int connectionCount;

    AddressPool(InetAddress address) {
      this.address = address;
    }

    void acquireConnection(boolean isUrgent, Promise<StoreConnection> lease) {
      long nowNanos = System.nanoTime();
      while (!idleConnections.isEmpty()) {
        StoreConnection connection = idleConnections.removeLast();
        if (connection.isUsable(nowNanos)) {
          lease.complete(connection);
          return;
        }
        closeConnection(connection);
      }
      if (isUrgent) {
        leases.addFirst(lease);
      } else {
        leases.addLast(lease);
      }
      if (isUrgent || openings.size() < MAX_OPENING_COUNT) {
        openConnection(lease);
      }
    }

    private void openConnection(Promise<StoreConnection> lease) {
      connectionCount++;
      Future<StoreConnection> opening = connector.openConnection(address, this::releaseConnection);
      openings.add(opening);
      var timeout =
          storeThread.schedule(
              () -> {
                openings.remove(opening);
                openIfNeeded();
              },
              OPENING_TIMEOUT_MILLIS,
              MILLISECONDS);
      opening.onComplete(
          opened -> {
            timeout.cancel(false);
            openings.remove(opening);
            finishOpening(opened, lease);
          });
    }

    private void finishOpening(
        AsyncResult<StoreConnection> opened, Promise<StoreConnection> lease) {
      if (opened.succeeded() && opened.result().getChannel().isActive()) {
        addConnection(opened.result());
      } else {
        connectionCount--;
        lease.tryFail(opened.failed() ? opened.cause() : new IOException("Connection was closed"));
      }
      // A later event, since a connection can fail inside its own start.
      storeThread.execute(this::openIfNeeded);
    }

    private void openIfNeeded() {
      removeCompletedLeases();
      if (openings.size() < Math.min(leases.size(), MAX_OPENING_COUNT)) {
        // The leases before this one have an attempt each.
        openConnection(leases.stream().skip(openings.size()).findFirst().orElseThrow());
      }
    }

    private void removeCompletedLeases() {
      leases.removeIf(lease -> lease.future().isComplete());
    }

    private void addConnection(StoreConnection connection) {
      var unused = connection.getChannel().closeFuture().addListener(closed -> connectionCount--);
      releaseConnection(connection);
    }

    private void releaseConnection(StoreConnection connection) {
      while (!leases.isEmpty()) {
        if (leases.removeFirst().tryComplete(connection)) {
          return;
        }
      }
      idleConnections.addLast(connection);
    }

    private void closeConnection(StoreConnection connection) {
      var unused = connection.getChannel().close();
    }

    void scheduleSweep() {
      var unused = storeThread.schedule(this::sweepConnections, SWEEP_INTERVAL_SECONDS, SECONDS);
    }

    private void sweepConnections() {
      long nowNanos = System.nanoTime();
      while (!idleConnections.isEmpty() && !idleConnections.getFirst().isUsable(nowNanos)) {
        closeConnection(idleConnections.removeFirst());
      }
      removeCompletedLeases();
      if (connectionCount == 0) {
        pools.remove(address);
      } else {
        scheduleSweep();
      }
    }
  }
}
