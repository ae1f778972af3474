package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.state.StateSettings;
import io.orgledger.ledger.entry.Entries;
import io.orgledger.ledger.entry.Transactions;
import io.orgledger.ledger.proto.EntryOperation;
import io.orgledger.ledger.proto.TransactionRequest;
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
  private static final int CAPACITY =
      ClusterSettings.TINY.engine().ownership().maxPendingRequests();

  private final GoldenBucket bucket = new GoldenBucket(1);
  private final SimulatedReplica replica =
      bucket.startReplica(
          "a",
          new ClusterSettings(
              new EngineSettings(
                  ClusterSettings.DEFAULT.engine().log(),
                  ClusterSettings.TINY.engine().ownership(),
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
        .isEqualTo(CAPACITY / 2);

    bucket.world.getStore().heal();
    bucket.world.waitUntil(() -> replica.getMetric("pending_requests") == 0, GoldenBucket.TIMEOUT);
    assertThat(bucket.submitRequest(replica, write).getStatus())
        .isIn(Status.STATUS_SAVED, Status.STATUS_DUPLICATE);
  }

  @Test
  void refusesReadsWhoseResultsExceedTheLimit() {
    EntryOperation put =
        EntryOperation.newBuilder().setName("large").setPutJson("1".repeat(400_000)).build();
    TransactionRequest transaction = TransactionRequest.newBuilder().addOperations(put).build();
    bucket.submitRequest(
        replica, GoldenLedger.createWrite("org", "put", Transactions.APPLY, transaction));

    List<Response> responses = submitCopies(Messages.encodeQuery("org", Entries.GET, "large"), 100);

    // One key may retain half of the capacity, which is 2 MB, and one more result.
    assertThat(responses)
        .filteredOn(response -> !isOverloaded(response))
        .hasSizeBetween(1, 6)
        .allMatch(response -> response.getStatus() == Status.STATUS_READ);
    assertThat(replica.getMetric("pending_requests")).isZero();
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
