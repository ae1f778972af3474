package io.orgledger.internal.tcp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ConnectTimeoutException;
import io.orgledger.internal.loop.EventLoop;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.tcp.Connection.CloseCause;
import io.vertx.core.Future;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.resolver.NameResolver;
import io.vertx.core.net.SocketAddress;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives one {@link Connection} an authenticated socket, from the first address of its host that
 * completes a handshake. As in RFC 8305, the next address is tried when one fails or is slow.
 * Network thread only.
 */
final class Dialer {
  private static final long ATTEMPT_DELAY_MILLIS = 250;

  private final ContextInternal context;
  private final NameResolver resolver;
  private final Connection<?> connection;
  private final Function<SocketAddress, Future<FrameSocket>> socketOpener;
  private final Handshake.Initiator initiator;
  private final LongPredicate clusterCheck;
  private final List<SocketAddress> addresses = new ArrayList<>();
  private final List<FrameSocket> sockets = new ArrayList<>();
  private int attemptCount;
  private int failureCount;
  private int refusalCount;
  private boolean finished;

  /** {@code clusterCheck} returns whether a replica with a given cluster id may be used. */
  Dialer(
      EventLoop loop,
      Connection<?> connection,
      Function<SocketAddress, Future<FrameSocket>> socketOpener,
      Handshake.Initiator initiator,
      LongPredicate clusterCheck) {
    context = loop.getNetworkContext();
    resolver = loop.getPeerResolver();
    this.connection = connection;
    this.socketOpener = socketOpener;
    this.initiator = initiator;
    this.clusterCheck = clusterCheck;
  }

  /**
   * Starts the attempts. {@code knownIpAddress} stands in for a host name that does not resolve, as
   * that of a replica often does only while it is ready.
   */
  void connect(String address, @Nullable InetAddress knownIpAddress) {
    connection.getClosedFuture().onSuccess(unused -> closeSockets("connection closed"));
    context
        .succeededFuture(address)
        .map(text -> Transport.parseAddress("address", text))
        .compose(parsed -> findAddresses(parsed, knownIpAddress))
        .onSuccess(
            found -> {
              addresses.addAll(found);
              // Spreads clients over the replicas of a seed name.
              Collections.shuffle(addresses);
              startAttempt(0);
            })
        .onFailure(e -> connection.reportClosed(CloseCause.UNREACHABLE, Futures.describeError(e)));
  }

  private Future<List<SocketAddress>> findAddresses(
      SocketAddress address, @Nullable InetAddress knownIpAddress) {
    Future<List<SocketAddress>> resolved = resolveAddresses(address);
    return knownIpAddress == null
        ? resolved
        : resolved
            .timeout(ATTEMPT_DELAY_MILLIS, MILLISECONDS)
            .otherwise(List.of(withIpAddress(address, knownIpAddress)));
  }

  private Future<List<SocketAddress>> resolveAddresses(SocketAddress address) {
    return resolver
        .resolveAll(address.host())
        .expecting(resolved -> !resolved.isEmpty())
        .map(
            resolved ->
                resolved.stream()
                    .map(entry -> withIpAddress(address, entry.getAddress()))
                    .toList());
  }

  /** Keeps the host as it was given, since TLS verifies that name. */
  private static SocketAddress withIpAddress(SocketAddress address, InetAddress ipAddress) {
    try {
      InetAddress named = InetAddress.getByAddress(address.host(), ipAddress.getAddress());
      return SocketAddress.inetSocketAddress(new InetSocketAddress(named, address.port()));
    } catch (UnknownHostException e) {
      throw new IllegalStateException("invalid length of the IP address " + ipAddress, e);
    }
  }

  /** Starts the attempt on the address at {@code index}, unless that was done. */
  private void startAttempt(int index) {
    if (finished || index != attemptCount || index == addresses.size()) {
      return;
    }
    attemptCount++;
    if (attemptCount < addresses.size()) {
      context
          .nettyEventLoop()
          .schedule(
              () -> context.emit(unused -> startAttempt(index + 1)),
              ATTEMPT_DELAY_MILLIS,
              MILLISECONDS);
    }
    socketOpener
        .apply(addresses.get(index))
        .onSuccess(this::authenticateSocket)
        .onFailure(
            error -> {
              refusalCount += isRefusal(error) ? 1 : 0;
              handleFailure(Futures.describeError(error));
            });
  }

  private void authenticateSocket(FrameSocket socket) {
    if (finished) {
      socket.close("no longer needed");
      return;
    }
    sockets.add(socket);
    socket.getCloseReason().onSuccess(this::handleFailure);
    initiator
        .runHandshake(socket)
        .onSuccess(clusterId -> attachSocket(socket, clusterId))
        .onFailure(
            refusal -> {
              if (!finished) {
                connection.reportClosed(CloseCause.DENIED, Futures.describeError(refusal));
              }
            });
  }

  private void attachSocket(FrameSocket socket, long clusterId) {
    if (finished) {
      return;
    }
    if (!clusterCheck.test(clusterId)) {
      socket.close("the replica belongs to another cluster");
      return;
    }
    sockets.remove(socket);
    closeSockets("another address has answered");
    connection.attachSocket(socket, Connection.MAX_FRAME_BYTES);
  }

  private void handleFailure(String reason) {
    if (++failureCount < addresses.size()) {
      startAttempt(attemptCount);
    } else if (!finished) {
      connection.reportClosed(
          refusalCount == failureCount ? CloseCause.REFUSED : CloseCause.UNREACHABLE, reason);
    }
  }

  private void closeSockets(String reason) {
    finished = true;
    sockets.forEach(socket -> socket.close(reason));
    sockets.clear();
  }

  /** Messages depend on the locale. An unreachable host has another type, a timeout a subtype. */
  static boolean isRefusal(Throwable error) {
    return error instanceof ConnectException && !(error instanceof ConnectTimeoutException);
  }
}
