package io.orgledger.acceptance.workload;

import static io.orgledger.acceptance.history.Json.newObject;
import static io.orgledger.acceptance.workload.RequestFactory.newWrite;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orgledger.acceptance.history.Json;
import io.orgledger.acceptance.history.Kind;
import io.orgledger.acceptance.history.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Writes marked content into new organizations, and erases them. Thread-safe. */
final class Erasures {
  /**
   * Exceeds the local checkpoint period, so that the content has moved from the log to the head.
   */
  private static final Duration ERASURE_DELAY = Duration.ofSeconds(8);

  /** Gives the value a page of its own, and its commit a run. */
  private static final int LARGE_VALUE_LENGTH = 70_000;

  private record Content(String org, String marker, List<Request> writes, Instant createdAt) {}

  private final RetryingClient client;
  private final Organizations organizations;
  private final ErasureObserver observer;
  private final Queue<Content> unerasedContents = new ConcurrentLinkedQueue<>();

  Erasures(RetryingClient client, Organizations organizations, ErasureObserver observer) {
    this.client = client;
    this.organizations = organizations;
    this.observer = observer;
  }

  /** Content that is never erased shows that a scan can find a marker. */
  void writeControlContent(Random random) {
    writeContent(random, /* hasJob= */ false);
  }

  /** Writes an organization, and erases it at once or in a later call. */
  void writeAndErase(Random random) {
    Content content = writeContent(random, /* hasJob= */ random.nextBoolean());
    if (random.nextBoolean()) {
      eraseAndUse(content, random);
    } else {
      unerasedContents.add(content);
    }
    Content oldest = unerasedContents.peek();
    if (oldest != null
        && oldest.createdAt().plus(ERASURE_DELAY).isBefore(Instant.now())
        && unerasedContents.remove(oldest)) {
      eraseAndUse(oldest, random);
    }
  }

  /** Leaves no job of these organizations pending. */
  void eraseRemainingOrgs() {
    Tasks.runInParallel(unerasedContents, content -> eraseContent(content, /* isPolled= */ false));
  }

  /** Returns the name of the holder as soon as the erasure is acknowledged. */
  String eraseNewOrg(Random random) {
    Content content = writeContent(random, /* hasJob= */ random.nextBoolean());
    Request ownerRead = Request.ofRead(Kind.READ_OWNER, content.org());
    String holder = Json.getText(client.sendUntilAnswered(ownerRead).response(), "replica");
    eraseContent(content, /* isPolled= */ random.nextBoolean());
    return holder;
  }

  /** A third of the organizations get no further request, which their erasure must not need. */
  private void eraseAndUse(Content content, Random random) {
    boolean isUsed = random.nextInt(3) > 0;
    eraseContent(content, isUsed);
    if (isUsed) {
      Tasks.runInParallel(content.writes(), client::sendUntilAnswered);
      Tasks.runInParallel(
          List.of(Kind.READ_USAGE, Kind.LIST_ENTRIES, Kind.LIST_NEWEST_INVOICES, Kind.LIST_JOBS),
          kind -> client.sendUntilAnswered(Request.ofRead(kind, content.org())));
      client.sendUntilAnswered(
          new RequestFactory(random).newInvoice(content.org(), "later", /* collect= */ false));
    }
  }

  private void eraseContent(Content content, boolean isPolled) {
    client.sendUntilAnswered(newWrite(Kind.ERASE, content.org(), content.marker(), newObject()));
    observer.addErasure(content.org(), isPolled);
  }

  private Content writeContent(Random random, boolean hasJob) {
    String org = organizations.createScenarioOrg();
    String marker = BucketScanner.createMarker();
    observer.addMarker(org, marker);
    RequestFactory factory = new RequestFactory(random);
    Request event = factory.newEvent(org);
    ((ObjectNode) event.body()).put("meter", marker);
    String value = marker + "x".repeat(random.nextInt(4) == 0 ? LARGE_VALUE_LENGTH : 0);
    ObjectNode job =
        newObject(
            "run_at", Instant.now().plus(Duration.ofDays(1)).toString(),
            "action", newObject("type", "webhook", "payload", marker));
    List<Request> writes = new ArrayList<>();
    writes.add(event);
    writes.add(
        newWrite(
            Kind.TRANSACTION,
            org,
            "",
            newObject(
                "operations",
                List.of(newObject("type", "put", "name", "address", "value", value)))));
    // One of the two is rejected, with the marker in its saved message.
    writes.add(factory.newInvoice(org, marker, /* collect= */ false));
    writes.add(factory.newInvoice(org, marker, /* collect= */ false));
    if (hasJob) {
      writes.add(newWrite(Kind.PUT_JOB, org, "reminder", job));
    }
    Tasks.runInParallel(writes, client::sendUntilAnswered);
    client.sendUntilAnswered(newWrite(Kind.DRY_RUN_ERASE, org, "", newObject()));
    return new Content(org, marker, writes, Instant.now());
  }
}
