package io.orgledger.internal.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.placement.LoadClass;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadClassifierTest {
  private final LoadClassifier classifier = new LoadClassifier();
  private int delayMicros;
  private int peerDelayMicros;

  @Test
  void staysNormalAtEveryLoadThatItsPeersShare() {
    for (int percent : List.of(5, 40, 70, 90, 100, 20)) {
      assertThat(runPeriods(20, percent, percent)).containsOnly(LoadClass.NORMAL);
    }
  }

  @Test
  void becomesBusyAtOnceAndStaysBusyWithoutMarginForRelaying() {
    runPeriods(10, 60, 60);

    assertThat(runPeriods(1, 100, 60)).containsOnly(LoadClass.BUSY);
    assertThat(runPeriods(30, 75, 60)).containsOnly(LoadClass.BUSY);
    assertThat(runPeriods(10, 60, 60)).startsWith(LoadClass.BUSY).endsWith(LoadClass.NORMAL);
  }

  @Test
  void hasSpareCpuOnlyAmongLoadedPeers() {
    assertThat(runPeriods(20, 5, 20)).containsOnly(LoadClass.NORMAL);
    assertThat(runPeriods(20, 45, 65)).endsWith(LoadClass.SPARE);
    assertThat(runPeriods(20, 65, 65)).containsOnly(LoadClass.SPARE);
    assertThat(runPeriods(5, 78, 65)).endsWith(LoadClass.NORMAL);
  }

  @Test
  void becomesBusyIfDelayedOnCoreThatLooksIdle() {
    assertThat(runPeriods(20, 22, 40)).endsWith(LoadClass.SPARE);

    delayMicros = 15_000;

    assertThat(runPeriods(3, 22, 40))
        .containsExactly(LoadClass.NORMAL, LoadClass.NORMAL, LoadClass.BUSY);
  }

  @Test
  void staysNormalAtDelayThatItsPeersShare() {
    delayMicros = 15_000;
    peerDelayMicros = 10_000;

    assertThat(runPeriods(20, 78, 80)).containsOnly(LoadClass.NORMAL);
  }

  private List<LoadClass> runPeriods(int count, int ownPercent, int peerPercent) {
    return IntStream.range(0, count)
        .mapToObj(
            unused ->
                classifier.finishPeriod(
                    new LoadSampler.Period(1, delayMicros, 0, /* cpuPercent= */ 5, ownPercent),
                    peerPercent,
                    peerDelayMicros))
        .toList();
  }
}
