package io.orgledger.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FaultTargetTest {
  private static final List<String> REPLICAS = List.of("former", "writer", "holder");
  private static final List<Long> EARLIER_COUNTS = List.of(900L, 10L, 0L);

  @Test
  void sortsReplicasByTheirRecentSegments() {
    List<Long> laterCounts = List.of(900L, 35L, 0L);

    assertThat(FaultTarget.WRITER.sortReplicas(REPLICAS, EARLIER_COUNTS, laterCounts))
        .containsExactly("writer", "former", "holder");
    assertThat(FaultTarget.NON_WRITER.sortReplicas(REPLICAS, EARLIER_COUNTS, laterCounts))
        .containsExactly("former", "holder", "writer");
  }

  @Test
  void repeatsASampleInWhichNoReplicaSavedASegment() throws Exception {
    var counts = List.of(EARLIER_COUNTS, EARLIER_COUNTS, List.of(900L, 35L, 0L)).iterator();

    assertThat(FaultTarget.WRITER.sampleReplicas(REPLICAS, counts::next, Duration.ZERO))
        .containsExactly("writer", "former", "holder");
  }

  @Test
  void failsWithoutMatchingReplica() {
    assertThatThrownBy(
            () -> FaultTarget.WRITER.sampleReplicas(REPLICAS, () -> EARLIER_COUNTS, Duration.ZERO))
        .hasMessage("no replica matches --fault-target writer");
  }
}
