package io.orgledger.acceptance.workload;

import static io.orgledger.acceptance.history.Json.newObject;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Outcome;
import io.orgledger.acceptance.history.Request;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Sends debits of an empty account through one replica. If one gets no answer, as while that
 * replica is paused or cut off, its retry is rejected through another and the account gets credit.
 * The first attempt would then succeed, unless the rejection is final.
 */
final class DelayedDebits {
  private static final long RETRY_AFTER_MILLIS = 400;

  /** The client has left when the replica continues. */
  private static final long SHORT_TIMEOUT_MILLIS = 500;

  /** The client still waits when the replica continues. */
  private static final long LONG_TIMEOUT_MILLIS = 40_000;

  private final ApiClient client;
  private final RetryingClient otherReplicas;
  private final Organizations organizations;
  private final URI replica;
  private final List<CompletableFuture<?>> pendingTasks = new ArrayList<>();
  private String org;
  private int debitCount;

  DelayedDebits(ApiClient client, List<URI> replicas, URI replica, Organizations organizations) {
    this.client = client;
    this.organizations = organizations;
    this.replica = replica;
    List<URI> others = replicas.stream().filter(other -> !other.equals(replica)).toList();
    otherReplicas = new RetryingClient(client, others.isEmpty() ? replicas : others);
    org = organizations.createScenarioOrg();
  }

  void sendDebit() {
    Request debit =
        newAddition(newObject("type", "add", "name", "balance", "amount", -30, "min", 0));
    long timeoutMillis = debitCount++ % 3 == 0 ? SHORT_TIMEOUT_MILLIS : LONG_TIMEOUT_MILLIS;
    CompletableFuture<Call> attempt =
        Tasks.startCall(() -> client.sendRequest(replica, debit, timeoutMillis));
    Outcome outcome =
        attempt
            .thenApply(Call::getOutcome)
            .completeOnTimeout(Outcome.UNKNOWN, RETRY_AFTER_MILLIS, TimeUnit.MILLISECONDS)
            .join();
    if (outcome == Outcome.UNKNOWN) {
      Request credit = newAddition(newObject("type", "add", "name", "balance", "amount", 100));
      pendingTasks.add(attempt);
      pendingTasks.add(
          Tasks.startTask(() -> List.of(debit, credit).forEach(otherReplicas::sendUntilAnswered)));
      org = organizations.createScenarioOrg();
    }
  }

  void waitForRequests() {
    pendingTasks.forEach(CompletableFuture::join);
  }

  private Request newAddition(JsonNode operation) {
    return RequestFactory.newWrite(
        Kind.TRANSACTION, org, "", newObject("operations", List.of(operation)));
  }
}
