package io.orgledger.internal.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.vertx.core.Future;
import java.net.InetAddress;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the IP address of a store's host. Store thread only.
 *
 * <p>Vert.x would use the first address for 5 minutes, whatever its TTL and even if it is dead.
 * Here an address is used until a request to it fails or DNS stops listing it, so that its
 * connections are reused. Only the first lookup delays requests, and a failed lookup keeps the
 * known addresses.
 */
final class HostAddresses {
  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(60);
  private static final long MIN_LOOKUP_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final Supplier<Future<List<InetAddress>>> resolver;
  private final LongSupplier clockNanos;

  private List<InetAddress> addresses = List.of();
  private int selectedIndex;
  private @Nullable Future<?> lookup;
  private long lookupStartNanos;

  /** {@code resolver} must fail instead of returning no address. */
  HostAddresses(Supplier<Future<List<InetAddress>>> resolver, LongSupplier clockNanos) {
    this.resolver = resolver;
    this.clockNanos = clockNanos;
  }

  Future<InetAddress> selectAddress() {
    if (addresses.isEmpty()) {
      return refreshAddresses(0).map(unused -> addresses.get(selectedIndex));
    }
    refreshAddresses(REFRESH_INTERVAL_NANOS);
    return Future.succeededFuture(addresses.get(selectedIndex));
  }

  /** Reports that a request to {@code address} got no response. */
  void reportFailure(InetAddress address) {
    if (address.equals(addresses.get(selectedIndex))) {
      selectedIndex = (selectedIndex + 1) % addresses.size();
      refreshAddresses(MIN_LOOKUP_INTERVAL_NANOS);
    }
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

  private List<InetAddress> replaceAddresses(List<InetAddress> resolved) {
    selectedIndex =
        addresses.isEmpty() ? 0 : Math.max(0, resolved.indexOf(addresses.get(selectedIndex)));
    addresses = resolved;
    return resolved;
  }
}
