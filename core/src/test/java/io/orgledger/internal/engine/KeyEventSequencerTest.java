package io.orgledger.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyEventSequencerTest implements ReplicaProtocol.Listener {
  private final List<String> events = new ArrayList<>();

  @Test
  void reportsLossBeforeNextRoundOfAnotherEngine() {
    var sequencer = new KeyEventSequencer();

    sequencer.reportAcquired("key", 1, this);
    sequencer.reportAcquired("key", 2, this);
    sequencer.reportLost("key", 1, this);
    sequencer.reportLost("key", 2, this);

    assertThat(events).containsExactly("acquired 1", "lost 1", "acquired 2", "lost 2");
  }

  @Override
  public void onReady() {}

  @Override
  public void onFatalError(String reason) {}

  @Override
  public void onKeyAcquired(String key, long round) {
    events.add("acquired " + round);
  }

  @Override
  public void onKeyLost(String key, long round) {
    events.add("lost " + round);
  }
}
