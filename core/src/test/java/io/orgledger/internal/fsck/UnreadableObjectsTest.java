package io.orgledger.internal.fsck;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnreadableObjectsTest {
  @ParameterizedTest
  @CsvSource({"true, 1, 0, true", "true, 2, 0, false", "true, 1, 1, false", "false, 1, 0, false"})
  void reportsNoProgressOnlyForConsecutiveHeads(
      boolean readsHeads, int failureInterval, int firstFailingIndex, boolean isStopExpected) {
    var scheduler = new ManualScheduler();
    Set<String> failingNames = new HashSet<>();
    ObjectStore store =
        new ForwardingObjectStore(
            new InMemoryObjectStore(new TreeMap<>(), scheduler::execute, 1000)) {
          @Override
          public void get(GetRequest request, Consumer<GetResult> callback) {
            if (failingNames.contains(request.name())) {
              scheduler.execute(() -> callback.accept(new Failed(FailureKind.TRANSIENT, "500")));
            } else {
              delegate.get(request, callback);
            }
          }
        };
    Set<String> reportedNames = new HashSet<>();
    List<IOException> failures = new ArrayList<>();
    var objects =
        new UnreadableObjects(store, scheduler, (name, reason) -> reportedNames.add(name));
    objects.setNoProgressHandler(failures::add);
    var client = new StoreClient(objects, scheduler, () -> true);

    for (int index = 0; index < 40; index++) {
      String name =
          readsHeads ? ObjectNames.getHeadName("key-" + index) : ObjectNames.getRunName(1, index);
      if (index >= firstFailingIndex && index % failureInterval == 0) {
        failingNames.add(name);
      }
      client.get(GetRequest.of(name), result -> {});
    }
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(reportedNames).isEqualTo(failingNames);
    assertThat(!failures.isEmpty()).isEqualTo(isStopExpected);
  }
}
