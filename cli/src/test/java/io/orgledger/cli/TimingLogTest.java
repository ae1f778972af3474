package io.orgledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.cli.TimingLog.Sample;
import io.orgledger.internal.base.WriteStage;
import io.orgledger.internal.base.WriteTiming;
import io.orgledger.internal.routing.TimedWrite;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimingLogTest {
  @Test
  void selectsOneWriteOfEachGroupOfRanks() {
    List<TimedWrite> writes = IntStream.rangeClosed(1, 20).mapToObj(this::createWrite).toList();

    List<Sample> samples = TimingLog.selectSamples(writes, new SplittableRandom(1));

    assertThat(samples).extracting(Sample::weight).containsExactly(2L, 2L, 4L, 8L, 16L, 8L);
    long[] slowestOfGroup = {20, 19, 18, 16, 12, 4, 0};
    for (int index = 0; index < samples.size(); index++) {
      assertThat(samples.get(index).write().timing().getTotalNanos())
          .isBetween(slowestOfGroup[index + 1] + 1, slowestOfGroup[index]);
    }
  }

  private TimedWrite createWrite(int latencyNanos) {
    var timing = new WriteTiming(0, /* weight= */ 2);
    timing.enterStage(WriteStage.ANSWER, latencyNanos);
    return new TimedWrite("key", 0, "", "", timing);
  }
}
