package io.orgledger.internal.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.NetUtil;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.SocketAddress;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the IP address of a host for each request. Confined to one event loop.
 *
 * <p>Vert.x would use the first address for 5 minutes, whatever its TTL and even if it is dead.
 * Here a request goes to the working address with the fewest pending requests, and to the first of
 * equals, so that spreading needs hardly more connections than one address would. Only the first
 * lookup delays requests, and a failed lookup keeps the known addresses.
 */
public final class HostAddresses {
  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(60);
  private static final long MIN_LOOKUP_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long SUSPENSION_NANOS = SECONDS.toNanos(60);

  /**
   * Counted in pending attempts of the same request. A first hedge is not wasted on a suspended
   * address, but a second one goes there, since the working address may have just gone silent.
   */
  private static final double SUSPENSION_COST = 1.5;

  private final Supplier<Future<List<InetAddress>>> resolver;
  private final LongSupplier clockNanos;
  private final long refreshIntervalNanos;

  /** The address that failed last is at the end. */
  private final List<AddressState> states = new ArrayList<>();

  private @Nullable Future<?> lookup;
  private long lookupStartNanos;

  /** {@code resolver} must fail instead of returning no address. */
  public HostAddresses(Supplier<Future<List<InetAddress>>> resolver, LongSupplier clockNanos) {
    this(resolver, clockNanos, REFRESH_INTERVAL_NANOS);
  }

  public HostAddresses(
      Supplier<Future<List<InetAddress>>> resolver,
      LongSupplier clockNanos,
      long refreshIntervalNanos) {
    this.resolver = resolver;
    this.clockNanos = clockNanos;
    this.refreshIntervalNanos = refreshIntervalNanos;
  }

  public static Future<List<InetAddress>> resolveHost(Vertx vertx, String host) {
    return ((VertxInternal) vertx)
        .nameResolver()
        .resolveAll(host)
        .map(resolved -> resolved.stream().map(InetSocketAddress::getAddress).toList());
  }

  /**
   * Selects the address of one attempt, which the caller must finish or cancel.
   *
   * @param requestKey is equal for the attempts of one request, which go to different addresses
   */
  public Future<Attempt> startAttempt(Object requestKey) {
    if (states.isEmpty()) {
      return refreshAddresses(0).map(unused -> new Attempt(selectAddress(requestKey), requestKey));
    }
    refreshAddresses(refreshIntervalNanos);
    return Future.succeededFuture(new Attempt(selectAddress(requestKey), requestKey));
  }

  public int getAddressCount() {
    return states.size();
  }

  private AddressState selectAddress(Object requestKey) {
    AddressState best = states.get(0);
    double bestCost = Double.MAX_VALUE;
    for (AddressState state : states) {
      double cost =
          state.attemptCounts.getOrDefault(requestKey, 0)
              + (state.isSuspended() ? SUSPENSION_COST : 0);
      if (cost < bestCost || (cost == bestCost && state.pendingCount < best.pendingCount)) {
        best = state;
        bestCost = cost;
      }
    }
    return best;
  }

  /**
   * Returns the latest lookup, after starting one if the last is older than {@code maxAgeNanos}.
   */
  private Future<?> refreshAddresses(long maxAgeNanos) {
    long nowNanos = clockNanos.getAsLong();
    if (lookup == null || (lookup.isComplete() && nowNanos - lookupStartNanos >= maxAgeNanos)) {
      lookupStartNanos = nowNanos;
      lookup = resolver.get().map(this::replaceAddresses);
    }
    return lookup;
  }

  /** Keeps the order of the addresses that are still listed, and so their connections in use. */
  private List<InetAddress> replaceAddresses(List<InetAddress> resolved) {
    states.removeIf(state -> !resolved.contains(state.address));
    for (InetAddress address : resolved) {
      if (states.stream().noneMatch(state -> state.address.equals(address))) {
        states.add(new AddressState(address));
      }
    }
    return resolved;
  }

  /** One request in flight to one address. */
  public final class Attempt {
    private final AddressState state;
    private final Object requestKey;

    private Attempt(AddressState state, Object requestKey) {
      this.state = state;
      this.requestKey = requestKey;
      state.pendingCount++;
      state.attemptCounts.merge(requestKey, 1, Integer::sum);
    }

    public InetAddress getAddress() {
      return state.address;
    }

    /** Directs {@code options} to this address. Their host remains the name for TLS. */
    public RequestOptions setServer(RequestOptions options) {
      String literal = NetUtil.toAddressString(getAddress());
      String host = getAddress() instanceof Inet6Address ? "[" + literal + "]" : literal;
      return options.setServer(SocketAddress.inetSocketAddress(options.getPort(), host));
    }

    /** Ends this attempt without an outcome. */
    public void cancel() {
      state.pendingCount--;
      state.attemptCounts.computeIfPresent(
          requestKey, (key, count) -> count > 1 ? count - 1 : null);
    }

    /** Ends this attempt. A failure suspends the address, so that the retry goes to another. */
    public void finish(boolean failed) {
      cancel();
      state.isWorking = !failed;
      if (failed) {
        state.nextTrialNanos = clockNanos.getAsLong() + SUSPENSION_NANOS;
        if (states.remove(state)) {
          states.add(state);
        }
        refreshAddresses(MIN_LOOKUP_INTERVAL_NANOS);
      }
    }
  }

  private final class AddressState {
    final InetAddress address;
    final Map<Object, Integer> attemptCounts = new HashMap<>();
    int pendingCount;
    boolean isWorking;
    long nextTrialNanos = clockNanos.getAsLong();

    AddressState(InetAddress address) {
      this.address = address;
    }

    /** An address that is new, or whose suspension has ended, gets one request until it answers. */
    boolean isSuspended() {
      return !isWorking && (pendingCount > 0 || clockNanos.getAsLong() - nextTrialNanos < 0);
    }
  }
}
