package io.orgledger.acceptance.workload;

import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Outcome;
import io.orgledger.acceptance.history.Phase;
import io.orgledger.acceptance.history.Request;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/** Resends requests through random replicas, as the API tells clients to. Thread-safe. */
final class RetryingClient {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(45);
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
  private static final long RETRY_DELAY_MILLIS = 50;

  private final ApiClient client;
  private final Queue<Request> unresolvedWrites = new ConcurrentLinkedQueue<>();
  private volatile List<URI> replicas;

  RetryingClient(ApiClient client, List<URI> replicas) {
    this.client = client;
    this.replicas = replicas;
  }

  void setReplicas(List<URI> newReplicas) {
    replicas = newReplicas;
  }

  URI pickReplica() {
    List<URI> current = replicas;
    return current.get(ThreadLocalRandom.current().nextInt(current.size()));
  }

  /** Returns the last attempt. */
  Call sendRequest(Request request) {
    return sendRequests(pickReplica(), List.of(request)).get(0);
  }

  /** For a step on which the next one depends: it is not abandoned, and outlasts any fault. */
  Call sendUntilAnswered(Request request) {
    long deadlineNanos = System.nanoTime() + STEP_TIMEOUT.toNanos();
    Call call = sendRequest(request);
    while (!call.getOutcome().isDefinitive() && System.nanoTime() - deadlineNanos < 0) {
      Tasks.sleepMillis(RETRY_DELAY_MILLIS);
      call = sendRequest(request);
    }
    return call;
  }

  /** Returns the last attempt of each request, in the order of completion. */
  List<Call> sendRequests(URI firstReplica, List<Request> requests) {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    Set<Request> possiblyApplied = new HashSet<>();
    List<Call> lastCalls = new ArrayList<>();
    List<Request> pending = requests;
    for (URI replica = firstReplica; ; replica = pickReplica()) {
      List<Request> retries = new ArrayList<>();
      for (Call call : client.sendRequests(replica, pending)) {
        if (call.getOutcome() == Outcome.UNKNOWN && call.getKind().isWrite()) {
          possiblyApplied.add(call.request());
        } else if (call.isSavedAnswer()) {
          possiblyApplied.remove(call.request());
        }
        if (call.getOutcome().isDefinitive()
            || System.nanoTime() - deadlineNanos >= 0
            || (!possiblyApplied.contains(call.request()) && shouldAbandon(call))) {
          lastCalls.add(call);
        } else {
          retries.add(call.request());
        }
      }
      if (retries.isEmpty()) {
        unresolvedWrites.addAll(possiblyApplied);
        return lastCalls;
      }
      pending = retries;
      Tasks.sleepMillis(RETRY_DELAY_MILLIS);
    }
  }

  /** A retry would hide that a write was applied although its answer was {@code unavailable}. */
  private static boolean shouldAbandon(Call call) {
    return (call.getKind() == Kind.EVENT || call.getKind() == Kind.TRANSACTION)
        && call.phase() == Phase.LOAD
        && ThreadLocalRandom.current().nextBoolean();
  }

  /** Resends each write that has an attempt with an unknown outcome and no saved answer. */
  void resolveWrites() {
    Tasks.runInParallel(List.copyOf(unresolvedWrites), this::sendRequest);
  }
}
