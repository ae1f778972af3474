package io.orgledger.internal.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import java.time.Duration;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuarantinePollTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private int pollCount;

  /** The first holder's entry follows its seal, and the second holder is sealed 1.3 s later. */
  @ParameterizedTest
  @ValueSource(ints = {1100, 1500, 1900, 2100, 2500})
  void pollsWithinOneSecondAfterEachOfManyFailures(int failureIntervalMillis) {
    QuarantineTable table = startTable();

    for (int index = 0; index < 100; index++) {
      table.onMemberFailed();
      int previousCount = pollCount;
      scheduler.runFor(Duration.ofMillis(1001));
      assertThat(pollCount).as("polls after failure %d", index).isGreaterThan(previousCount);
      scheduler.runFor(Duration.ofMillis(failureIntervalMillis - 1001));
    }
  }

  /** An entry can be stored 1.5 s after the first run, and a third holder can run after 2.5 s. */
  @Test
  @ExpectedFailure(message = "polls before the third run")
  void pollsBetweenLatestEntryAndThirdRunAfterManyFailures() {
    QuarantineTable table = startTable();

    for (int index = 0; index < 1000; index++) {
      table.onMemberFailed();
      int previousCount = pollCount;
      // The put of the entry and the get of the poll take the remaining 100 ms.
      scheduler.runFor(Duration.ofMillis(900));
      assertThat(pollCount).as("polls before the third run").isGreaterThan(previousCount);
    }
  }

  private QuarantineTable startTable() {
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
    return table;
  }
}
