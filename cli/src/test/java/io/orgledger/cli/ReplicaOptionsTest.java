package io.orgledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

final class ReplicaOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "1, 8192, 1",
    "3, 8192, 1",
    "4, 8192, 2",
    "6, 6144, 3",
    "8, 4096, 2",
    "32, 512, 1",
    "32, 1024, 1",
    "32, 1980, 1",
    "32, 3960, 2",
    "64, 32768, 8"
  })
  void derivesEngineCountFromCoresAndHeap(int coreCount, long heapMegabytes, int expectedCount) {
    assertThat(ReplicaOptions.computeEngineCount(coreCount, heapMegabytes << 20))
        .isEqualTo(expectedCount);
  }

  @Test
  void givesEachEngineAnHttpThreadByDefault() {
    ReplicaOptions options =
        CommandLine.populateCommand(new ReplicaOptions(), "--name=a", "--engines=6");

    assertThat(options.getServerSettings().threadCount()).isEqualTo(6);
  }
}
