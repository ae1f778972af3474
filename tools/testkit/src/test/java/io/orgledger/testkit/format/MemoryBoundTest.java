package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.invoice.Invoices;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a replica retains for its callers stays within its memory budget. */
@Tag("slow")
class MemoryBoundTest {
  private static final int MEGABYTE = 1 << 20;

  private final GoldenBucket bucket = new GoldenBucket(1);
  private SimulatedReplica replica;

  @Test
  void refusesRequestsWhileTimedOutOnesStillWaitForTheStore() {
    Request write = startOutage("held key");
    List<Response> responses = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      responses.addAll(submitCopies(write, 100));
    }

    checkAdmittedCount(responses, /* shareDivisor= */ 2);
    checkRecovery(write);
  }

  @Test
  void boundsRequestsThatWaitForATakeoverAndReleasesTimedOutOnes() {
    Request write = startOutage("new key");
    for (int count = 0; count < 5; count++) {
      checkAdmittedCount(submitCopies(write, 2000), /* shareDivisor= */ 4);
      bucket.world.runFor(Duration.ofMillis(200));
      assertThat(replica.getMetric("pending_requests")).isZero();
    }

    checkRecovery(write);
  }

  /** Disconnects a new replica from the store, and returns a write to {@code key}. */
  private Request startOutage(String key) {
    replica = startReplica("a", 2 * MEGABYTE);
    bucket.submitStep(replica, "held key", 2);
    bucket.world.getStore().disconnectClient(replica.getAddress());
    return Messages.encodeWrite(GoldenBucket.createWrite(key, 4));
  }

  private void checkAdmittedCount(List<Response> responses, int shareDivisor) {
    // One key may hold half of the work limit, and cold keys a quarter, at 1 KB or more a request.
    long maxCount = replica.getMemoryBudget().getWorkLimitBytes() / shareDivisor / 1024;
    assertThat(responses.stream().filter(response -> !isOverloaded(response)).count())
        .isBetween(maxCount * 8 / 10, maxCount);
  }

  private void checkRecovery(Request write) {
    bucket.world.getStore().heal();
    bucket.world.waitUntil(() -> replica.getMetric("pending_requests") == 0, GoldenBucket.TIMEOUT);
    assertThat(bucket.submitRequest(replica, write).getStatus())
        .isIn(Status.STATUS_SAVED, Status.STATUS_DUPLICATE);
  }

  @Test
  void refusesReadsWhoseResultsExceedTheLimit() {
    replica = startReplica("a", 8 * MEGABYTE);
    putEntry("org", 400_000);

    List<Response> responses = submitCopies(Messages.encodeQuery("org", Entries.GET, "large"), 100);

    // A result is reserved three times, and large ones may use half of the work limit of 5 MB.
    assertThat(responses)
        .filteredOn(response -> !isOverloaded(response))
        .hasSizeBetween(1, 2)
        .allMatch(response -> response.getStatus() == Status.STATUS_READ);
    assertThat(replica.getMetric("pending_requests")).isZero();
  }

  @Test
  void loadsOnlyAFewLargeValuesAtATime() {
    replica = startReplica("a", 128 * MEGABYTE);
    int valueCount = 12;
    for (int index = 0; index < valueCount; index++) {
      putEntry("org-" + index, 8_000_000);
    }
    bucket.world.runFor(Duration.ofSeconds(5));
    int[] getCount = {0};
    bucket
        .world
        .getStore()
        .setFaultSelector(
            request -> {
              getCount[0] += request.isGet(ObjectNames.PAGE_PREFIX) ? 1 : 0;
              return StoreFault.NONE;
            });
    List<Response> responses = new ArrayList<>();
    for (int index = 0; index < valueCount; index++) {
      Request query = Messages.encodeQuery("org-" + index, Entries.GET, "large");
      GoldenBucket.startRequest(replica, query, GoldenBucket.TIMEOUT, responses::add);
    }

    bucket.world.waitUntil(() -> getCount[0] > 0, GoldenBucket.TIMEOUT);
    bucket.world.runFor(Duration.ofNanos(1));

    assertThat(getCount[0]).isEqualTo(5);
    bucket.world.waitUntil(() -> responses.size() == valueCount, GoldenBucket.TIMEOUT);
    assertThat(getCount[0]).isEqualTo(valueCount);
  }

  @Test
  void savesSmallWritesWhileLargeWritesAndReadsAreRefused() {
    replica = startReplica("a", 64 * MEGABYTE);
    SimulatedReplica peer = startReplica("b", 64 * MEGABYTE);
    bucket.world.runFor(Duration.ofSeconds(5));
    List<Response> largeResponses = new ArrayList<>();
    List<Response> smallResponses = new ArrayList<>();
    Request largePut = createPut("large", "put", 900_000);
    for (int step = 0; step < 10; step++) {
      for (int index = 0; index < 30; index++) {
        String org = "large-" + index;
        GoldenBucket.startRequest(
            replica,
            largePut.toBuilder().setKey(org).setIdLow(step).build(),
            GoldenBucket.TIMEOUT,
            largeResponses::add);
        GoldenBucket.startRequest(
            replica,
            Messages.encodeQuery(org, Entries.GET, "large"),
            GoldenBucket.TIMEOUT,
            largeResponses::add);
      }
      for (int index = 0; index < 20; index++) {
        GoldenBucket.startRequest(
            replica,
            createPut("small-" + index, "put-" + step, 10),
            GoldenBucket.TIMEOUT,
            smallResponses::add);
        bucket.world.runFor(Duration.ofMillis(5));
        for (MemoryBudget memory : List.of(replica.getMemoryBudget(), peer.getMemoryBudget())) {
          assertThat(memory.getReservedBytes()).isLessThanOrEqualTo(memory.getWorkLimitBytes());
        }
      }
    }
    bucket.world.runFor(GoldenBucket.TIMEOUT);

    assertThat(smallResponses)
        .hasSize(200)
        .allMatch(response -> response.getStatus() == Status.STATUS_SAVED);
    assertThat(largeResponses)
        .extracting(Response::getStatus)
        .contains(Status.STATUS_SAVED, Status.STATUS_READ, Status.STATUS_UNAVAILABLE)
        .doesNotContain(Status.STATUS_UNKNOWN);
    assertThat(replica.getMemoryBudget().getReservedBytes()).isZero();
    assertThat(peer.getMemoryBudget().getReservedBytes()).isZero();
  }

  @Test
  void paysOrRefusesEachOfManyLargeInvoices() {
    replica = startReplica("a", 64 * MEGABYTE);
    InvoiceRequest.Builder invoice = InvoiceRequest.newBuilder().setId("large").setCurrency("USD");
    for (int index = 0; index < 240; index++) {
      invoice.addLinesBuilder().setDescription("d".repeat(4000)).setAmount(1);
    }
    List<Request> payments = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      String org = "org-" + index;
      bucket.submitRequest(
          replica, GoldenLedger.createWrite(org, "create", Invoices.CREATE, invoice.build()));
      bucket.world.runFor(Duration.ofSeconds(1));
      payments.add(GoldenLedger.createWrite(org, "pay", Invoices.PAY, "large"));
    }

    int attemptCount = 0;
    for (; !payments.isEmpty() && attemptCount < 30; attemptCount++) {
      for (Request payment : List.copyOf(payments)) {
        GoldenBucket.startRequest(
            replica,
            payment,
            GoldenBucket.TIMEOUT,
            response -> {
              assertThat(replica.getMemoryBudget().getReservedBytes())
                  .isLessThanOrEqualTo(replica.getMemoryBudget().getWorkLimitBytes());
              if (!isOverloaded(response)) {
                assertThat(response.getStatus()).isEqualTo(Status.STATUS_SAVED);
                payments.remove(payment);
              }
            });
      }
      bucket.world.runFor(Duration.ofSeconds(3));
    }

    assertThat(payments).isEmpty();
    assertThat(attemptCount).as("attempts until none is refused").isGreaterThan(1);
  }

  @Test
  void takesOverKeysWithLargeLoggedWritesAFewAtATime() {
    replica = startReplica("a", 320 * MEGABYTE);
    // No checkpoint completes, so the values stay in the log.
    bucket
        .world
        .getStore()
        .setFaultSelector(
            request -> request.isPut(ObjectNames.PAGE_PREFIX) ? StoreFault.FAIL : StoreFault.NONE);
    int keyCount = 10;
    for (int index = 0; index < keyCount; index++) {
      putEntry("org-" + index, 1_500_000);
    }
    replica.getProcess().crash();
    Set<String> headNames = new HashSet<>();
    bucket
        .world
        .getStore()
        .setFaultSelector(
            request -> {
              if (!request.isPut(ObjectNames.HEAD_PREFIX)) {
                return StoreFault.NONE;
              }
              headNames.add(request.name());
              return StoreFault.FAIL;
            });

    SimulatedReplica successor = startReplica("b", 64 * MEGABYTE);
    for (int index = 0; index < keyCount; index++) {
      GoldenBucket.startRequest(
          successor, createPut("org-" + index, "second", 10), GoldenBucket.TIMEOUT, response -> {});
    }
    bucket.world.waitUntil(() -> !headNames.isEmpty(), Duration.ofMinutes(2));
    bucket.world.runFor(Duration.ofSeconds(1));

    // Each needs 2 MB while it waits and 6 MB more for its put, of the 28 MB for large items.
    assertThat(headNames).hasSizeBetween(1, 3);
    bucket.world.getStore().heal();
    bucket.world.waitUntil(
        () -> successor.getMetric("checkpoints_total") == keyCount, Duration.ofMinutes(2));
  }

  private SimulatedReplica startReplica(String name, long memoryBytes) {
    return bucket.startReplica(name, memoryBytes, GoldenBucket.APPLICATION);
  }

  private void putEntry(String org, int byteCount) {
    bucket.submitRequest(replica, createPut(org, "put", byteCount));
  }

  private static Request createPut(String org, String requestId, int byteCount) {
    EntryOperation put =
        EntryOperation.newBuilder().setName("large").setPutJson("1".repeat(byteCount)).build();
    TransactionRequest transaction = TransactionRequest.newBuilder().addOperations(put).build();
    return GoldenLedger.createWrite(org, requestId, Transactions.APPLY, transaction);
  }

  private List<Response> submitCopies(Request request, int count) {
    List<Response> responses = new ArrayList<>();
    long timeoutNanos = Duration.ofSeconds(1).toNanos();
    for (int index = 0; index < count; index++) {
      replica
          .getProcess()
          .execute(() -> replica.getEngine().submit(request, timeoutNanos, responses::add));
    }
    bucket.world.waitUntil(() -> responses.size() == count, GoldenBucket.TIMEOUT);
    return responses;
  }

  private static boolean isOverloaded(Response response) {
    return response.getErrorCode().equals("overloaded");
  }
}
