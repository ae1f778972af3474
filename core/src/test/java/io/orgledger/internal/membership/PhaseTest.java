package io.orgledger.internal.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PhaseTest {
  private static final List<Phase> PHASES =
      List.of(
          new Phase.Inactive(),
          new Phase.Joining(1, 0),
          new Phase.Serving(null),
          new Phase.SelfSealing("cause", 0, 0),
          new Phase.Fenced(null));

  @Test
  void permitsOnlyTheListedTransitions() {
    assertThat(PHASES)
        .map(phase -> phase.getName() + ": " + listSuccessors(phase))
        .containsExactly(
            "Inactive: [Inactive, Joining]",
            "Joining: [Inactive, Serving, SelfSealing, Fenced]",
            "Serving: [Inactive, SelfSealing, Fenced]",
            "SelfSealing: [Inactive, Fenced]",
            "Fenced: [Inactive, Joining]");
  }

  private static List<String> listSuccessors(Phase phase) {
    return PHASES.stream().filter(phase::mayPrecede).map(Phase::getName).toList();
  }
}
