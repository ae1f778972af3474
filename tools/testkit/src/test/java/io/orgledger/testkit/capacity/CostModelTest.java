package io.orgledger.testkit.capacity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.orgledger.testkit.simulation.RequestCause;
import io.orgledger.testkit.simulation.cluster.ClusterSettings;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CostModelTest {
  private static final double PUT_PRICE = 5;

  private static CostModel createModel(Workload workload, double changesPerHour) {
    return new CostModel(1, workload, changesPerHour, ClusterSettings.DEFAULT.engine());
  }

  @Test
  void chargesEachAttachedLogOneRootInEachInterval() {
    Map<RequestCause, Double> costs =
        createModel(new Workload(4, 400, 0, 1500), 0).measureFleetCosts();

    // The interval is 2 s, and 0.5 s for the log of the stream writer.
    assertThat(costs.get(RequestCause.PERIODIC_ROOTS))
        .isCloseTo((3 * 0.5 + 2) * PUT_PRICE / 1500, withinPercentage(10));
    assertThat(costs.get(RequestCause.RUN_PLACEHOLDERS))
        .isCloseTo(costs.get(RequestCause.RUNS), withinPercentage(10));
    assertThat(costs).containsKey(RequestCause.SEGMENTS).doesNotContainKey(RequestCause.MOVES);
  }

  @Test
  void chargesEachKeyOneHeadPutForEachMove() {
    // Each key moves once an hour, and has 90 writes in that time.
    Map<RequestCause, Double> costs =
        createModel(new Workload(400, 2_000_000, 0, 50_000), 400).measureKeyCosts();

    assertThat(costs.get(RequestCause.MOVES)).isBetween(PUT_PRICE / 90, 1.3 * PUT_PRICE / 90);
    assertThat(costs)
        .containsKeys(RequestCause.CHECKPOINTS, RequestCause.ID_PAGES)
        .doesNotContainKey(RequestCause.FALLBACK_ROOTS);
  }

  @Test
  void flushesFullBufferOfUsageEventsWithTwoPuts() {
    Map<RequestCause, Double> costs =
        createModel(new Workload(16, 80_000, 0, 6_000), 0).measureKeyCosts();

    // A head's buffer has room for about 500 ids.
    assertThat(costs.get(RequestCause.CHECKPOINTS)).isLessThan(PUT_PRICE / 450);
    assertThat(costs.get(RequestCause.ID_PAGES)).isBetween(PUT_PRICE / 650, PUT_PRICE / 450);
    assertThat(costs).doesNotContainKey(RequestCause.PAGE_PLACEHOLDERS);
  }
}
