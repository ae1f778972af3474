package io.orgledger.internal.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import java.time.Duration;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuarantinePollTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private int pollCount;

  /** The first holder's entry follows its seal, and the second holder is sealed 1.3 s later. */
  @ParameterizedTest
  @ValueSource(ints = {1100, 1500, 1900, 2100, 2500})
  void pollsWithinOneSecondAfterEachOfManyFailures(int failureIntervalMillis) {
    var store =
        new ForwardingObjectStore(new InMemoryObjectStore(new TreeMap<>(), scheduler::execute, 1)) {
          @Override
          public void get(GetRequest request, Consumer<GetResult> callback) {
            pollCount++;
            super.get(request, callback);
          }
        };
    var table = new QuarantineTable(scheduler, store, new Metrics());
    table.start(/* processId= */ 1, () -> {});

    for (int index = 0; index < 100; index++) {
      table.onMemberFailed();
      int previousCount = pollCount;
      scheduler.runFor(Duration.ofMillis(1001));
      assertThat(pollCount).as("polls after failure %d", index).isGreaterThan(previousCount);
      scheduler.runFor(Duration.ofMillis(failureIntervalMillis - 1001));
    }
  }
}
