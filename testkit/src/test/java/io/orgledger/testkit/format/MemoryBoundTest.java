package io.orgledger.testkit.format;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.key.OwnershipSettings;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.state.StateSettings;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a replica retains for its callers stays within its limit on pending requests. */
class MemoryBoundTest {
  private static final int CAPACITY = 1000;

  private final GoldenBucket bucket = new GoldenBucket(1);
  private final SimulatedReplica replica =
      bucket.startReplica(
          "a",
          new ClusterSettings(
              new EngineSettings(
                  ClusterSettings.DEFAULT.engine().log(),
                  new OwnershipSettings(
                      SECONDS.toNanos(2),
                      1500,
                      1 << 20,
                      64 << 20,
                      CAPACITY,
                      4 << 20,
                      /* maxDirectlyReadLogs= */ 6,
                      /* maxHeldKeys= */ Integer.MAX_VALUE,
                      OwnershipSettings.DEFAULT_SCAN_PAUSE_NANOS_PER_KEY),
                  StateSettings.DEFAULT),
              ClusterSettings.DEFAULT.listInterval(),
              Duration.ZERO));

  @ParameterizedTest
  @ValueSource(strings = {"held key", "new key"})
  void refusesRequestsWhileTimedOutOnesStillWaitForTheStore(String key) {
    bucket.submitStep(replica, "held key", 2);
    bucket.world.getStore().disconnectClient(replica.getAddress());
    Request write = Messages.encodeWrite(GoldenBucket.createWrite(key, 4));
    List<Response> responses = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      responses.addAll(submitCopies(write, CAPACITY / 10));
    }

    assertThat(responses.stream().filter(response -> !isOverloaded(response)).count())
        .isEqualTo(CAPACITY / 4 * 3);

    bucket.world.getStore().heal();
    bucket.world.waitUntil(() -> replica.getMetric("pending_requests") == 0, GoldenBucket.TIMEOUT);
    assertThat(bucket.submitRequest(replica, write).getStatus())
        .isIn(Status.STATUS_SAVED, Status.STATUS_DUPLICATE);
  }

  @Test
  void refusesReadsWhoseResultsExceedTheLimit() {
    putEntry("org", 400_000);

    List<Response> responses = submitCopies(Messages.encodeQuery("org", Entries.GET, "large"), 100);

    // One key may retain half of the capacity, which is 500 KB of results, and one more result.
    assertThat(responses)
        .filteredOn(response -> !isOverloaded(response))
        .hasSizeBetween(1, 2)
        .allMatch(response -> response.getStatus() == Status.STATUS_READ);
    assertThat(replica.getMetric("pending_requests")).isZero();
  }

  @Test
  void loadsOnlyAFewLargeValuesAtATime() {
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

  private void putEntry(String org, int byteCount) {
    EntryOperation put =
        EntryOperation.newBuilder().setName("large").setPutJson("1".repeat(byteCount)).build();
    TransactionRequest transaction = TransactionRequest.newBuilder().addOperations(put).build();
    bucket.submitRequest(
        replica, GoldenLedger.createWrite(org, "put", Transactions.APPLY, transaction));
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
