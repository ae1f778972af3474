package io.orgledger.acceptance.workload;

import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Request;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Creates jobs, mostly in new organizations that then get no traffic. Thread-safe. */
final class JobScheduler {
  private static final List<String> ACTION_TYPES = List.of("event", "invoice", "webhook");

  private final RetryingClient client;
  private final Organizations organizations;
  private final Set<String> webhookJobIds = ConcurrentHashMap.newKeySet();
  private final Queue<Request> cronJobs = new ConcurrentLinkedQueue<>();

  JobScheduler(RetryingClient client, Organizations organizations) {
    this.client = client;
    this.organizations = organizations;
  }

  void scheduleJobs(Random random) {
    RequestFactory factory = new RequestFactory(random);
    String org = organizations.createScenarioOrg();
    if (random.nextInt(8) == 0) {
      Request cronJob = factory.newCronJob(org, ACTION_TYPES.get(random.nextInt(3)));
      cronJobs.add(cronJob);
      client.sendRequest(cronJob);
    }
    for (String actionType : ACTION_TYPES) {
      Request job = factory.newOneTimeJob(org, actionType);
      if (client.sendRequest(job).getOutcome().isSuccess() && actionType.equals("webhook")) {
        webhookJobIds.add(job.target());
      }
    }

    String activeOrg = organizations.pickActive(random);
    if (organizations.allowsBackgroundWrites(activeOrg) && random.nextInt(4) == 0) {
      Request job = factory.newOneTimeJob(activeOrg, "event");
      client.sendRequest(job);
      if (random.nextBoolean()) {
        cancelJob(job);
      }
    }
  }

  /** Returns the one-time webhook jobs of idle organizations that were acknowledged. */
  Set<String> getWebhookJobIds() {
    return webhookJobIds;
  }

  void cancelCronJobs() {
    Tasks.runInParallel(cronJobs, this::cancelJob);
  }

  private void cancelJob(Request job) {
    client.sendRequest(
        RequestFactory.newWrite(Kind.CANCEL_JOB, job.org(), job.target(), Json.newObject()));
  }
}
