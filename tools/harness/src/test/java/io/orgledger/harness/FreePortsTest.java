package io.orgledger.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FreePortsTest {
  @Test
  void allocatorsWithEqualStartReturnDistinctPorts() throws IOException {
    var first = new FreePorts(0);
    var second = new FreePorts(0);

    List<Integer> ports = new ArrayList<>();
    for (int count = 0; count < 2 * FreePorts.BLOCK_SIZE; count++) {
      ports.add(first.allocatePort());
      ports.add(second.allocatePort());
    }

    assertThat(ports).doesNotHaveDuplicates();
  }
}
