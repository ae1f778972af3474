package io.orgledger.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.harness.ExpectedFailure;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.fsck.BucketChecker;
import io.orgledger.internal.store.ObjectStore.Found;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** Probes of a store that accepts {@code If-Match} for an absent object, as MinIO does. */
class ShardProbeTest {
  private static final Found MATCHING_OBJECT =
      new Found(ByteString.EMPTY, "\"" + "0".repeat(32) + "\"");

  private final NavigableMap<String, Found> objects =
      new TreeMap<>() {
        @Override
        public Found get(Object name) {
          Found stored = super.get(name);
          return stored == null ? MATCHING_OBJECT : stored;
        }
      };

  @Test
  void deletesObjectThatItsPutStored() {
    assertThat(sendProbe(Runnable::run).hasSucceeded()).isTrue();
    assertThat(List.copyOf(objects.keySet())).isEmpty();
  }

  @Test
  @ExpectedFailure(message = "objects after lost responses")
  void leavesNoObjectIfResponsesAreLost() {
    sendProbe(callback -> {});

    assertThat(List.copyOf(objects.keySet())).as("objects after lost responses").isEmpty();
  }

  @Test
  void leavesNoObjectAfterFsckIfResponsesAreLost() {
    sendProbe(callback -> {});
    assertThat(List.copyOf(objects.keySet())).containsExactly("heads/0a1b2c3d-a2V5.probe");
    NavigableMap<String, Found> bucket = new TreeMap<>(objects);
    var scheduler = new ManualScheduler();

    new BucketChecker(
            scheduler,
            new InMemoryObjectStore(bucket, scheduler::execute, 1000),
            1,
            64 << 20,
            /* collects= */ true,
            finding -> {})
        .start(() -> {});
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(bucket).as("objects after lost responses").isEmpty();
  }

  private ShardProbe sendProbe(Executor callbackExecutor) {
    var store = new InMemoryObjectStore(objects, callbackExecutor, 1);
    var probe = new ShardProbe(store, 0, "heads/0a1b2c3d-a2V5", new SplittableRandom(1), () -> {});
    probe.sendAttempt();
    return probe;
  }
}
