package io.orgledger.testkit.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.engine.EngineSettings;
import io.orgledger.testkit.simulation.StoreFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One key's takeover stalls, while its callers send more writes than its owner can retain. */
class StalledKeyScenarioTest {
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void servesOtherKeysWhileOneKeyIsStalled(boolean isForwarded, boolean areOthersLoaded) {
    EngineSettings defaults = ClusterSettings.DEFAULT.engine();
    var engine =
        new EngineSettings(defaults.log(), defaults.ownership(), defaults.state(), 32 << 20);
    var scenario =
        new Scenario(
            new ClusterSettings(engine, ClusterSettings.DEFAULT.listInterval(), Duration.ZERO));
    SimulatedReplica owner = scenario.startReplica("a");
    SimulatedReplica entryPoint = isForwarded ? scenario.startReplica("b") : owner;
    List<String> otherKeys =
        Scenario.findKeys("a", "b").filter(key -> !key.equals(Scenario.KEY)).limit(60).toList();
    if (areOthersLoaded) {
      otherKeys.forEach(key -> scenario.saveWrite(entryPoint, scenario.createWrite(key)));
    }
    scenario.injectFault(
        request -> request.name().equals(Scenario.HEAD_NAME),
        Integer.MAX_VALUE,
        StoreFault.TIME_OUT);

    List<Call> otherCalls = new ArrayList<>();
    for (String key : otherKeys) {
      for (int count = 0; count < 250; count++) {
        scenario.submitWrite(entryPoint);
      }
      otherCalls.add(
          scenario.cluster.submitWrite(entryPoint, scenario.createWrite(key), Scenario.TIMEOUT));
      scenario.world.runFor(Duration.ofMillis(250));
      assertThat(entryPoint.getEngine().arePeersOverloaded())
          .as("HTTP refuses all events")
          .isFalse();
    }
    otherCalls.forEach(scenario::waitForResponse);

    assertThat(owner.getMetric("refused_requests_total{reason=\"overloaded\"}")).isPositive();
    assertThat(otherCalls).filteredOn(call -> !call.isAcknowledged()).isEmpty();
    assertThat(otherCalls).map(Call::getLatency).allMatch(latency -> latency.toMillis() < 300);
  }
}
