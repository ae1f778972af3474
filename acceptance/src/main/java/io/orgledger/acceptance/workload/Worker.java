package io.orgledger.acceptance.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Request;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * One closed-loop client. Its first attempts always go to one replica, so that a paused or
 * partitioned replica has requests to answer from its stale state.
 */
final class Worker {
  private static final List<Kind> READ_KINDS =
      List.of(
          Kind.READ_USAGE,
          Kind.READ_USAGE,
          Kind.READ_USAGE,
          Kind.LIST_ENTRIES,
          Kind.LIST_NEWEST_INVOICES,
          Kind.READ_INVOICE,
          Kind.READ_OWNER);
  static final List<Kind> PAST_KINDS =
      List.of(Kind.PAST_USAGE, Kind.PAST_ENTRIES, Kind.PAST_INVOICES);
  private static final int PAST_READ_PERIOD = 5;
  private static final int MAX_REPLAY_CANDIDATES = 2000;
  private static final long BILLING_PERIOD_MILLIS = 1000;

  private final ApiClient client;
  private final RetryingClient retryingClient;
  private final Organizations organizations;
  private final URI replica;
  private final Random random;
  private final RequestFactory factory;
  private final List<Request> replayCandidates = new ArrayList<>();

  Worker(
      ApiClient client,
      RetryingClient retryingClient,
      Organizations organizations,
      URI replica,
      Random random) {
    this.client = client;
    this.retryingClient = retryingClient;
    this.organizations = organizations;
    this.replica = replica;
    this.random = random;
    factory = new RequestFactory(random);
  }

  /** Sends one read, and sometimes one of an earlier version, without a retry. */
  void sendRead() {
    Kind kind = READ_KINDS.get(random.nextInt(READ_KINDS.size()));
    String target = kind == Kind.READ_INVOICE ? pickInvoiceId() : "";
    Call call =
        client.sendRequest(replica, Request.ofRead(kind, organizations.pickActive(random), target));
    if (!call.getOutcome().isDefinitive()) {
      Tasks.sleepMillis(50);
    } else if (random.nextInt(PAST_READ_PERIOD) == 0) {
      long version =
          Math.max(0, call.getVersion() - (long) Math.pow(5000, random.nextDouble()) + 1);
      Kind pastKind = PAST_KINDS.get(random.nextInt(PAST_KINDS.size()));
      client.sendRequest(
          replica, Request.ofRead(pastKind, call.request().org(), Long.toString(version)));
    }
  }

  void sendWrite() {
    String org = organizations.pickActive(random);
    boolean canCollect = organizations.allowsBackgroundWrites(org);
    int percentile = random.nextInt(100);
    if (percentile < 30) {
      sendWrites(drawBatch());
    } else if (percentile < 38) {
      sendRacingEvents(factory.newEvent(org));
    } else if (percentile < 50) {
      replayWrite();
    } else if (percentile < 70) {
      sendWrites(List.of(factory.newTransaction(org)));
    } else if (percentile < 71) {
      sendUnknownParameter(org);
    } else if (percentile < 72) {
      sendWrites(List.of(factory.newFutureInvoice(org)));
    } else if (percentile < 86) {
      sendWrites(
          List.of(factory.newInvoice(org, pickInvoiceId(), canCollect && random.nextBoolean())));
    } else {
      Kind kind =
          canCollect && random.nextBoolean()
              ? Kind.COLLECT
              : random.nextBoolean() ? Kind.PAY : Kind.VOID;
      boolean isWriteOff = kind == Kind.VOID && random.nextInt(4) == 0;
      JsonNode body = isWriteOff ? Json.newObject("write_off", true) : Json.newObject();
      sendWrites(List.of(RequestFactory.newWrite(kind, org, pickInvoiceId(), body)));
    }
  }

  private void sendUnknownParameter(String org) {
    client.sendRequest(
        replica,
        random.nextBoolean()
            ? Request.ofRead(Kind.READ_USAGE_SINCE, org)
            : RequestFactory.newWrite(
                Kind.DRY_RUN_TRANSACTION, org, "", factory.newTransaction(org).body()));
  }

  /** All workers derive the id from the time, like billing runs that overlap. */
  private String pickInvoiceId() {
    return "period/" + (System.currentTimeMillis() / BILLING_PERIOD_MILLIS - random.nextInt(3));
  }

  private List<Request> drawBatch() {
    int eventCount = random.nextInt(200) == 0 ? 999 : random.nextInt(1, 30);
    List<Request> events = new ArrayList<>();
    for (int index = 0; index < eventCount; index++) {
      events.add(factory.newEvent(organizations.pickActive(random)));
    }
    if (random.nextInt(4) == 0) {
      events.add(RequestFactory.respellEvent(events.get(0)));
    }
    return events;
  }

  /** Sends one id through two replicas at once, with equal or with conflicting content. */
  private void sendRacingEvents(Request event) {
    Request rival =
        random.nextBoolean()
            ? RequestFactory.respellEvent(event)
            : RequestFactory.newConflict(event);
    var rivalResult = Tasks.startTask(() -> retryingClient.sendRequest(rival));
    sendWrites(List.of(event));
    rivalResult.join();
  }

  /** Repeats a write that was saved or rejected up to many handoffs ago. */
  private void replayWrite() {
    if (replayCandidates.isEmpty()) {
      return;
    }
    Request write = replayCandidates.get(random.nextInt(replayCandidates.size()));
    boolean canConflict = write.kind() == Kind.EVENT || write.kind() == Kind.TRANSACTION;
    if (canConflict && random.nextInt(3) == 0) {
      write = RequestFactory.newConflict(write);
    } else if (write.kind() == Kind.EVENT) {
      write = RequestFactory.respellEvent(write);
    }
    retryingClient.sendRequests(replica, List.of(write));
  }

  private void sendWrites(List<Request> writes) {
    Call call = retryingClient.sendRequests(replica, writes).get(0);
    if (!call.isSavedAnswer()) {
      return;
    }
    if (replayCandidates.size() < MAX_REPLAY_CANDIDATES) {
      replayCandidates.add(call.request());
    } else {
      replayCandidates.set(random.nextInt(MAX_REPLAY_CANDIDATES), call.request());
    }
  }
}
