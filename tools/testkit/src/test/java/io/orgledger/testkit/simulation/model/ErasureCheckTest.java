package io.orgledger.testkit.simulation.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.ObjectStore.Found;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ErasureCheckTest {
  @Test
  void matchesOnlyAll64BitsOfMarker() {
    long digest = 0xe8bfd416_12345678L;
    Observation observation = new Observation(7, digest, 0);
    Map<String, Found> objects =
        Map.of(
            "result", new Found(ByteString.copyFrom(Observation.CODEC.encode(observation)), ""),
            "rejection", new Found(ByteString.copyFromUtf8(observation.formatHex()), ""),
            "timer", new Found(ByteString.copyFromUtf8("c000001a2ce8bfd41607"), ""));

    assertThat(ErasureCheck.listObjectsWithMarkers(objects, Set.of(digest)))
        .containsExactlyInAnyOrder("result", "rejection");
  }
}
