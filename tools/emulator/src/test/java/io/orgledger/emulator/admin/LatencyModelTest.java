package io.orgledger.emulator.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.orgledger.emulator.admin.LatencyModel.Lognormal;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LatencyModelTest {
  @ParameterizedTest
  @CsvSource({
    "s3-standard, true, 0, 30, 100",
    "s3-standard, true, 102400, 45, 115",
    "s3-standard, true, 8262144, 168.4, 238.4",
    "s3-standard, false, 0, 18, 45",
    "s3-standard, false, 8000000, 118, 145",
    "s3-express, true, 0, 6, 15",
    "s3-express, false, 0, 4, 8",
    "none, true, 8000000, 0, 0"
  })
  void samplesHaveTheSpecifiedPercentiles(
      String name, boolean isWrite, int sizeBytes, double p50Millis, double p99Millis) {
    LatencyModel model = LatencyModel.forName(name);
    SplittableRandom random = new SplittableRandom(1);
    double[] nanos =
        DoubleStream.generate(
                () ->
                    (double)
                        (isWrite
                            ? model.sampleWriteNanos(random, sizeBytes)
                            : model.sampleReadNanos(random, sizeBytes)))
            .limit(100_000)
            .sorted()
            .toArray();
    assertThat(nanos[50_000] / 1e6).isCloseTo(p50Millis, withinPercentage(1));
    assertThat(nanos[99_000] / 1e6).isCloseTo(p99Millis, withinPercentage(3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"30", "30,10", "0,5", "a,b", "1,2,3", "NaN,1", "1,Infinity"})
  void rejectsInvalidPercentiles(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Lognormal.parse(text));
  }
}
