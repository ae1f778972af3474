package io.orgledger.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.ProblemRegistry;
import io.orgledger.internal.store.ObjectStore.DeleteResult;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The problems that {@code explain} returns for one key name no other key. */
class MarkerProblemTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final ProblemRegistry problems = new Metrics().getProblems();

  @Test
  void reportsFailingMarkerOnlyForItsKey() {
    String markerName = ObjectNames.getPauseMarkerName("us-1");
    var health = new StoreHealth(new ThrottlingStore(), scheduler);
    var client = new StoreClient(health, scheduler, () -> true);
    problems.setSource("store", health::listProblems);
    problems.pollSources(scheduler);

    client.deleteAll(List.of(markerName), () -> {});
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(problems.describeProblems("us-1")).anyMatch(problem -> problem.contains(markerName));
    assertThat(problems.describeProblems("eu-1"))
        .as("the problems of another key")
        .noneMatch(problem -> problem.contains(markerName));
  }

  private final class ThrottlingStore extends ForwardingObjectStore {
    ThrottlingStore() {
      super(new InMemoryObjectStore(new TreeMap<>(), scheduler::execute, 1000));
    }

    @Override
    public void delete(List<String> names, Consumer<DeleteResult> callback) {
      scheduler.execute(() -> callback.accept(new Failed(FailureKind.THROTTLED, "status 503")));
    }
  }
}
