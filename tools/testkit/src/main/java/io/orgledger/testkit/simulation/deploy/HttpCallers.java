package io.orgledger.testkit.simulation.deploy;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Callers that send each write as one HTTP request, and a load balancer that checks the replicas'
 * readiness. A refused or broken request is sent again until its timeout.
 */
final class HttpCallers {
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);

  private final SimulatedWorld world;
  private final Fleet fleet;
  private final RandomGenerator random;
  private final Map<SimulatedReplica, Set<Exchange>> exchangesByReplica = new LinkedHashMap<>();
  private List<SimulatedReplica> readyReplicas = List.of();

  private static final class Exchange {
    final Request request;
    final long deadlineNanos;
    final Consumer<Response> callback;

    Exchange(Request request, long deadlineNanos, Consumer<Response> callback) {
      this.request = request;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }
  }

  HttpCallers(SimulatedWorld world, Fleet fleet, RandomGenerator random) {
    this.world = world;
    this.fleet = fleet;
    this.random = random;
    checkReplicas();
  }

  /** Sends {@code request} to {@code replica}, or through the load balancer if that is null. */
  void submitRequest(
      @Nullable SimulatedReplica replica,
      Request request,
      Duration timeout,
      Consumer<Response> callback) {
    sendRequest(replica, new Exchange(request, world.getNanos() + timeout.toNanos(), callback));
  }

  private void sendRequest(@Nullable SimulatedReplica preferred, Exchange exchange) {
    SimulatedReplica replica =
        preferred != null ? preferred : readyReplicas.get(random.nextInt(readyReplicas.size()));
    Set<Exchange> exchanges =
        exchangesByReplica.computeIfAbsent(replica, unused -> new LinkedHashSet<>());
    exchanges.add(exchange);
    replica.submitOverHttp(
        exchange.request,
        exchange.deadlineNanos - world.getNanos(),
        response -> {
          if (exchanges.remove(exchange)) {
            handleResponse(exchange, response);
          }
        });
  }

  private void handleResponse(Exchange exchange, Response response) {
    boolean isRetryable =
        response.getStatus() == Response.Status.STATUS_UNAVAILABLE
            || response.getStatus() == Response.Status.STATUS_UNKNOWN;
    if (isRetryable && world.getNanos() + RETRY_DELAY_NANOS < exchange.deadlineNanos) {
      world.schedule(RETRY_DELAY_NANOS, () -> sendRequest(null, exchange));
    } else {
      exchange.callback.accept(response);
    }
  }

  private void checkReplicas() {
    List<SimulatedReplica> replicas = fleet.getReadyReplicas();
    readyReplicas = replicas.isEmpty() ? readyReplicas : replicas;
    for (SimulatedReplica replica : List.copyOf(exchangesByReplica.keySet())) {
      if (!replica.getProcess().isAlive()) {
        Set<Exchange> exchanges = requireNonNull(exchangesByReplica.remove(replica));
        List.copyOf(exchanges).forEach(exchange -> sendRequest(null, exchange));
        exchanges.clear();
      }
    }
    world.schedule(CHECK_INTERVAL_NANOS, this::checkReplicas);
  }
}
