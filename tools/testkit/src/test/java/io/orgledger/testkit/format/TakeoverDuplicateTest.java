package io.orgledger.testkit.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.testkit.simulation.StoreFault;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The duplicates that a takeover answers while its head put has no outcome. */
class TakeoverDuplicateTest {
  private static final String KEY = "org";
  private static final int MEMORY_BYTES = 320 << 20;

  private final GoldenBucket bucket = new GoldenBucket(1);
  private final Command<Long, Long> add =
      Command.of(
          "add", 1, Codec.LONG, Codec.LONG, (transaction, input) -> transaction.add("n", input));
  private final Application application = Application.newBuilder().addCommand(add).build();
  private final Write<Long> withResult = createWrite("with-result");
  private final Write<Long> withoutResult = createWrite("without-result").withoutStoredResult();
  private final Response firstResponse;
  private final SimulatedReplica successor;

  /** Equal ids make the later requests resends of the first ones, as after a forward. */
  private long submissionId = 1;

  TakeoverDuplicateTest() {
    SimulatedReplica holder = bucket.startReplica("holder", MEMORY_BYTES, application);
    bucket.submitRequest(holder, encodeWrite(withResult));
    firstResponse = bucket.submitRequest(holder, encodeWrite(withoutResult));
    holder.getProcess().crash();
    bucket
        .world
        .getStore()
        .addRule(
            request -> request.isPut(ObjectNames.getHeadName(KEY)),
            StoreFault.TIME_OUT,
            Duration.ZERO);
    successor = bucket.startReplica("successor", MEMORY_BYTES, application);
  }

  @Test
  void answersResendOfSavedWrite() {
    List<Response> responses = submitWrites(List.of(withoutResult));

    assertThat(responses).hasSize(1);
    assertThat(responses.get(0).getStatus()).isEqualTo(Status.STATUS_DUPLICATE);
    assertThat(responses.get(0).getVersion()).isEqualTo(firstResponse.getVersion());
    assertThat(responses.get(0).getRound()).isEqualTo(firstResponse.getRound());
  }

  @Test
  void withholdsRetryOfWriteThatLaterHolderMayHaveUndone() {
    submissionId++;

    assertThat(submitWrites(List.of(withoutResult))).isEmpty();
  }

  @Test
  void withholdsResultThatLaterHolderMayHaveErased() {
    assertThat(submitWrites(List.of(withResult))).isEmpty();
  }

  @Test
  void withholdsDuplicatesAfterUnsavedWrite() {
    Write<Long> unsaved = createWrite("unsaved").withoutStoredResult();

    assertThat(submitWrites(List.of(unsaved, unsaved, withoutResult))).isEmpty();
  }

  private Request encodeWrite(Write<Long> write) {
    return Messages.encodeWrite(write).toBuilder().setSubmissionId(submissionId).build();
  }

  private Write<Long> createWrite(String id) {
    return Write.of(KEY, RequestId.of(id), add, 1L);
  }

  /** Returns the responses that arrive within 5 s. */
  private List<Response> submitWrites(List<Write<Long>> writes) {
    List<Response> responses = new ArrayList<>();
    for (Write<Long> write : writes) {
      GoldenBucket.startRequest(
          successor, encodeWrite(write), GoldenBucket.TIMEOUT, responses::add);
    }
    bucket.world.runFor(Duration.ofSeconds(5));
    return responses;
  }
}
