package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.ledger.proto.InvoiceRequest;
import io.orgledger.ledger.proto.JobDefinition;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.proto.TransactionRequest;
import io.orgledger.ledger.value.BinaryWriter;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Sends damaged inputs to the ledger's operations, as a Java client with a bug would. */
class LedgerInputFuzzTest {
  private static final Map<String, Message> PROTOTYPES =
      Map.of(
          "invoice.create", InvoiceRequest.getDefaultInstance(),
          "job.put", JobDefinition.getDefaultInstance(),
          "transaction", TransactionRequest.getDefaultInstance(),
          "invoice.list", PageRequest.getDefaultInstance(),
          "entry.list", PageRequest.getDefaultInstance());

  @Test
  void appliesOrRejectsDamagedInputAndStaysReadable() {
    Mutator.runSeeds(30, LedgerInputFuzzTest::runScenario);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void rejectsDecimalOfMillionsOfDigitsWithoutComputingWithIt() {
    GoldenBucket bucket = new GoldenBucket(1);
    // Scale 1 with the tag of a big decimal, followed by its unscaled value.
    byte[] input =
        new BinaryWriter()
            .writeText("meter")
            .writeUnsigned(1 << 2 | 3)
            .writeText("2" + "\0".repeat(10 << 20))
            .writeSigned(0)
            .writeUnsigned(0)
            .writeUnsigned(0)
            .toByteArray();
    Request write =
        GoldenLedger.listUsageWrites("org").get(0).toBuilder()
            .setInput(ByteString.copyFrom(input))
            .build();

    Response response =
        bucket.submitRequest(bucket.startReplica("a", ClusterSettings.DEFAULT), write);

    assertThat(response.getErrorCode()).isEqualTo(ErrorCodes.INVALID);
  }

  private static void runScenario(Mutator mutator) {
    GoldenBucket bucket = new GoldenBucket(1);
    SimulatedReplica replica = bucket.startReplica("a", ClusterSettings.DEFAULT);
    List<Request> queries = GoldenLedger.listQueries("org");
    List<Request> samples = new ArrayList<>(GoldenLedger.listBillingWrites("org"));
    samples.addAll(GoldenLedger.listUsageWrites("org").subList(0, 3));
    samples.addAll(queries);

    for (int count = 0; count < 100; count++) {
      Request sample = mutator.selectElement(samples);
      Request request =
          sample.toBuilder().setIdLow(count).setInput(mutateInput(sample, mutator)).build();
      Response response = bucket.submitRequest(replica, request);
      assertThat(response.getErrorCode())
          .as(response.getErrorMessage())
          .isNotIn(ErrorCodes.COMMAND_FAILED, ErrorCodes.UNKNOWN);
    }
    replica.getProcess().jumpClock(Duration.ofDays(40));
    bucket.world.runFor(Duration.ofSeconds(2));

    assertThat(queries)
        .extracting(query -> bucket.submitRequest(replica, query).getErrorMessage())
        .containsOnly("");
  }

  private static ByteString mutateInput(Request sample, Mutator mutator) {
    Message prototype = PROTOTYPES.get(sample.getOperation());
    if (prototype == null || mutator.random.nextInt(4) == 0) {
      return mutator.mutateBytes(sample.getInput());
    }
    try {
      Message input = prototype.getParserForType().parseFrom(sample.getInput());
      return mutator.mutateMessage(input).toByteString();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("the sample of " + sample.getOperation() + " is malformed", e);
    }
  }
}
