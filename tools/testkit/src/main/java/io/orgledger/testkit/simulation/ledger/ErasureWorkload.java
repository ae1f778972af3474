package io.orgledger.testkit.simulation.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.orgledger.api.Empty;
import io.orgledger.api.Erasure;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.harness.ZstdFrames;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.ledger.Organizations;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.testkit.audit.Violation;
import io.orgledger.testkit.simulation.Sampler;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedCluster;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Invoices, rejections and erasures of an organization that gets no request once the faults have
 * ended. Each request has its own marker, which must leave the bucket with the next erasure.
 */
final class ErasureWorkload {
  private static final String ORG = "erased";
  private static final Pattern MARKER = Pattern.compile("marker-[0-9]+-end");
  private static final Duration MEAN_GAP = Duration.ofMillis(400);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration ERASURE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Sampler sampler;
  private final StoreInspector inspector;
  private final Map<String, Long> versionsByMarker = new HashMap<>();
  private int requestCount;
  private boolean stopped;
  private long stopNanos;

  ErasureWorkload(SimulatedCluster cluster, Sampler sampler, StoreInspector inspector) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.inspector = inspector;
    world = cluster.getWorld();
  }

  void start() {
    world.schedule(
        sampler.sampleGapNanos(MEAN_GAP),
        () -> {
          if (!stopped) {
            sendRequest();
            start();
          }
        });
  }

  void stop() {
    stopped = true;
    stopNanos = world.getNanos();
  }

  private void sendRequest() {
    List<SimulatedReplica> replicas = cluster.getLiveReplicas();
    if (replicas.isEmpty()) {
      return;
    }
    String marker = "marker-" + ++requestCount + "-end";
    cluster.submitRequest(
        sampler.sampleElement(replicas),
        marker,
        Messages.encodeWrite(createWrite(marker)),
        WRITE_TIMEOUT,
        response -> {
          if (response.getStatus() == Status.STATUS_SAVED
              || response.getStatus() == Status.STATUS_DUPLICATE) {
            versionsByMarker.put(marker, response.getVersion());
          }
        });
  }

  private Write<?> createWrite(String marker) {
    RequestId id = RequestId.of(marker);
    return switch (sampler.random().nextInt(8)) {
      case 0 -> Write.of(ORG, id, Organizations.ERASE, Empty.INSTANCE);
      // The message of the saved rejection names the unknown invoice.
      case 1, 2 -> Write.of(ORG, id, Invoices.PAY, marker);
      default ->
          Write.of(
              ORG,
              id,
              Invoices.CREATE,
              InvoiceRequest.newBuilder().setId(marker).setCurrency("USD").build());
    };
  }

  /** Waits for the latest erasure, and searches every object for the markers before it. */
  void checkErasure() {
    Erasure erasure = findErasure();
    while (erasure != null && !erasure.isComplete()) {
      Violation.check(
          world.getNanos() - stopNanos < ERASURE_TIMEOUT.toNanos(),
          "ledger: the erasure at version %d is still pending",
          erasure.version());
      world.runFor(POLL_INTERVAL);
      erasure = findErasure();
    }
    long erasedVersion = erasure == null ? 0 : erasure.version();
    world
        .getStore()
        .getObjects()
        .forEach(
            (name, object) ->
                checkMarkers(
                    name,
                    new String(ZstdFrames.expandFrames(object.body().toByteArray()), ISO_8859_1),
                    erasedVersion));
  }

  private void checkMarkers(String objectName, String body, long erasedVersion) {
    for (String marker : MARKER.matcher(body).results().map(MatchResult::group).toList()) {
      Violation.check(
          versionsByMarker.getOrDefault(marker, Long.MAX_VALUE) >= erasedVersion,
          "ledger: %s has %s after the erasure at version %d",
          objectName,
          marker,
          erasedVersion);
    }
  }

  private @Nullable Erasure findErasure() {
    return inspector.runQuery(ORG, Organizations.GET_ERASURE, Empty.INSTANCE).value();
  }
}
