package io.orgledger.acceptance.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Recorder;
import io.orgledger.acceptance.history.Request;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Reads the status of erasures, and records which objects have their markers. Thread-safe. */
final class ErasureObserver {
  /** The documented bound, counted from the last replica failure. */
  private static final Duration ERASURE_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(1);

  private final RetryingClient client;
  private final Recorder recorder;
  private final Map<String, String> markersByOrg = new ConcurrentHashMap<>();
  private final Set<String> erasedOrgs = ConcurrentHashMap.newKeySet();
  private final Set<String> polledOrgs = ConcurrentHashMap.newKeySet();
  private final Set<String> unscannedOrgs = ConcurrentHashMap.newKeySet();
  private volatile BucketScanner scanner;

  private record Scan(long startMicros, Map<String, List<JsonNode>> objectsByMarker) {}

  ErasureObserver(RetryingClient client, BucketScanner scanner, Recorder recorder) {
    this.client = client;
    this.scanner = scanner;
    this.recorder = recorder;
  }

  void setScanner(BucketScanner newScanner) {
    scanner = newScanner;
  }

  void addMarker(String org, String marker) {
    markersByOrg.put(org, marker);
  }

  void addErasure(String org, boolean isPolled) {
    erasedOrgs.add(org);
    if (isPolled) {
      polledOrgs.add(org);
    }
  }

  /** Scans the bucket right after an erasure has been reported as complete. */
  void scanForCompletedErasures() {
    pollErasures();
    List<String> orgs = List.copyOf(unscannedOrgs);
    if (!orgs.isEmpty()) {
      scanBucket()
          .ifPresent(
              scan -> {
                recordScan(Kind.BUCKET_SCAN, scan, orgs);
                orgs.forEach(unscannedOrgs::remove);
              });
    }
  }

  /** Sends no request to a replica. */
  void waitForRemoval() {
    recordScanWhen(
        Kind.IDLE_BUCKET_SCAN,
        scan ->
            erasedOrgs.stream()
                .map(markersByOrg::get)
                .noneMatch(scan.objectsByMarker()::containsKey),
        ERASURE_TIMEOUT,
        erasedOrgs);
  }

  void waitForCompletion() {
    polledOrgs.addAll(erasedOrgs);
    Tasks.waitUntil(
        () -> {
          pollErasures();
          return polledOrgs.isEmpty();
        },
        ERASURE_TIMEOUT);
  }

  void readFinalStatuses() {
    Tasks.runInParallel(erasedOrgs, this::readStatus);
  }

  void scanForAllMarkers() {
    recordScanWhen(Kind.BUCKET_SCAN, scan -> true, SCAN_TIMEOUT, markersByOrg.keySet());
  }

  private void pollErasures() {
    Tasks.runInParallel(
        List.copyOf(polledOrgs),
        org -> {
          Call read = readStatus(org);
          if (read.getOutcome().isDefinitive()
              && !Json.getText(read.response(), "status").equals("pending")) {
            polledOrgs.remove(org);
            unscannedOrgs.add(org);
          }
        });
  }

  private Call readStatus(String org) {
    return client.sendRequest(Request.ofRead(Kind.READ_ERASURE, org));
  }

  /** Records the first scan that satisfies {@code condition}, or the first after the timeout. */
  private void recordScanWhen(
      Kind kind, Predicate<Scan> condition, Duration timeout, Collection<String> orgs) {
    boolean isRecorded =
        Tasks.waitUntil(
            () -> {
              Optional<Scan> scan = scanBucket().filter(condition);
              scan.ifPresent(found -> recordScan(kind, found, orgs));
              return scan.isPresent();
            },
            timeout);
    if (!isRecorded) {
      scanBucket().ifPresent(scan -> recordScan(kind, scan, orgs));
    }
  }

  private Optional<Scan> scanBucket() {
    long startMicros = recorder.getTimeMicros();
    return scanner.scanBucket().map(objects -> new Scan(startMicros, objects));
  }

  private void recordScan(Kind kind, Scan scan, Collection<String> orgs) {
    for (String org : orgs) {
      String marker = markersByOrg.getOrDefault(org, "");
      recorder.recordCall(
          Request.ofRead(kind, org, marker),
          scan.startMicros(),
          200,
          Json.newObject("objects", scan.objectsByMarker().getOrDefault(marker, List.of())));
    }
  }
}
