package io.orgledger.testkit.simulation.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.harness.ZstdFrames;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.store.FeatureLevel;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The hash of an erased request would confirm a guess of its content to a reader of the bucket. */
class ErasedHashScenarioTest {
  private static final String KEY = "acme";
  private static final Command<Long, Empty> ADD =
      Command.of(
          "add",
          1,
          Codec.LONG,
          Codec.EMPTY,
          (transaction, amount) -> {
            transaction.add("total", amount);
            return Empty.INSTANCE;
          });
  private static final Command<Long, Empty> ERASE =
      Command.of(
          "erase",
          1,
          Codec.LONG,
          Codec.EMPTY,
          (transaction, unused) -> {
            transaction.clearKey();
            return Empty.INSTANCE;
          });

  private final Scenario scenario = new Scenario(ClusterSettings.DEFAULT);

  /** The second erasure meets a run whose earlier ids have no hash any more. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3000})
  void removesHashesAndKeepsIds(int writeCount) {
    scenario.cluster.setOtherApplication(
        Application.newBuilder().addCommand(ADD).addCommand(ERASE).build());
    SimulatedReplica holder = scenario.startReplica("a");
    for (String erasureId : List.of("first", "second")) {
      Request request = createRequest(erasureId + "-0", ADD, erasureId.hashCode());
      submitRequest(holder, request);
      for (int index = 1; index < writeCount; index++) {
        submitRequest(holder, createRequest(erasureId + "-" + index, ADD, index));
      }
      scenario.world.runFor(Duration.ofHours(1));
      assertThat(listObjectsWithHash(request)).isNotEmpty();

      submitRequest(holder, createRequest(erasureId, ERASE, 0));
      scenario.world.runFor(Duration.ofMinutes(2));

      assertThat(listObjectsWithHash(request)).as("the objects with an erased hash").isEmpty();
      assertThat(submitRequest(holder, request).getStatus())
          .isEqualTo(Response.Status.STATUS_DUPLICATE);
    }
  }

  @Test
  @ExpectedFailure(message = "the objects with an erased hash")
  void removesHashesAtLevel3() {
    scenario.world.getFeatureLevels().setLevel(FeatureLevel.LEVEL_3);

    removesHashesAndKeepsIds(1);
  }

  private static Request createRequest(String id, Command<Long, Empty> command, long input) {
    return Messages.encodeWrite(Write.of(KEY, RequestId.of(id), command, input));
  }

  private Response submitRequest(SimulatedReplica replica, Request request) {
    Call call =
        scenario.cluster.submitRequest(
            replica, request.getOperation(), request, Scenario.TIMEOUT, response -> {});
    return scenario.waitForResponse(call).getResponse();
  }

  private List<String> listObjectsWithHash(Request request) {
    byte[] hash =
        ByteBuffer.allocate(Long.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putLong(request.getRequestHash())
            .array();
    return scenario.store.getObjects().entrySet().stream()
        .filter(
            object ->
                new String(
                        ZstdFrames.expandFrames(object.getValue().body().toByteArray()), ISO_8859_1)
                    .contains(new String(hash, ISO_8859_1)))
        .map(Map.Entry::getKey)
        .toList();
  }
}
