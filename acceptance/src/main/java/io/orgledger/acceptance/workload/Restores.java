package io.orgledger.acceptance.workload;

import io.orgledger.acceptance.history.Call;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Request;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Restores new organizations during the faults, and sends their events again. */
record Restores(RetryingClient client, Organizations organizations, StoreCommands store) {
  private static final int EVENT_COUNT = 6;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  void runScenario(Random random) {
    String org = organizations.createName();
    organizations.getRestoredOrgs().add(org);
    var factory = new RequestFactory(random);
    List<Request> events = Stream.generate(() -> factory.newEvent(org)).limit(EVENT_COUNT).toList();
    events.subList(0, EVENT_COUNT / 2).forEach(client::sendUntilAnswered);
    long targetVersion =
        client.sendUntilAnswered(Request.ofRead(Kind.READ_USAGE, org)).getVersion();
    events.subList(EVENT_COUNT / 2, EVENT_COUNT).forEach(client::sendUntilAnswered);
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    Call restore = store.runRestore(org, targetVersion);
    while (restore.status() != 200 && System.nanoTime() - deadlineNanos < 0) {
      restore = store.runRestore(org, targetVersion);
    }
    client.sendUntilAnswered(
        Request.ofRead(Kind.PAST_USAGE, org, Long.toString(restore.getVersion())));
    events.forEach(client::sendUntilAnswered);
    client.sendUntilAnswered(Request.ofRead(Kind.READ_USAGE, org));
    client.sendUntilAnswered(Request.ofRead(Kind.LIST_EVENTS, org));
  }
}
