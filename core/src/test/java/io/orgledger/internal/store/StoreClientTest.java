package io.orgledger.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.ManualScheduler;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.Found;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoreClientTest {
  private static final Duration DELETE_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_BODY_BYTES = 100;
  private static final ByteString LARGE_BODY = ByteString.copyFrom(new byte[MAX_BODY_BYTES + 1]);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final NavigableMap<String, Found> objects = new TreeMap<>();
  private final StoreClient client = new StoreClient(new LimitedStore(), scheduler, () -> true);
  private final List<Integer> batchSizes = new ArrayList<>();
  private final List<String> outcomes = new ArrayList<>();
  private Duration durationPerName = Duration.ZERO;
  private IntFunction<FailureKind> failuresByBatchSize = batchSize -> null;
  private int refusedPutCount;

  @Test
  void splitsDeleteBatchThatTimesOutAndKeepsSlowBatchesSmall() {
    durationPerName = Duration.ofMillis(30);

    client.deleteAll(createObjects(1200), () -> outcomes.add("deleted"));
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).containsExactly("deleted");
    assertThat(objects).isEmpty();
    assertThat(batchSizes).containsExactly(1000, 500, 250, 250, 250, 250, 200);
  }

  @Test
  void splitsGarbageBatchThatIsTooLarge() {
    failuresByBatchSize = batchSize -> batchSize > 300 ? FailureKind.TOO_LARGE : null;

    client.deleteGarbage(createObjects(1000));
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(objects).isEmpty();
  }

  @Test
  void restoresBatchSizeAfterOutage() {
    failuresByBatchSize = batchSize -> FailureKind.TRANSIENT;
    client.deleteAll(createObjects(5000), () -> {});
    scheduler.runFor(Duration.ofMinutes(1));
    batchSizes.clear();

    failuresByBatchSize = batchSize -> null;
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(objects).isEmpty();
    assertThat(batchSizes).startsWith(1, 2, 4).contains(1000).hasSizeLessThan(20);
  }

  @Test
  void endsGarbageDeletionAfterPermanentError() {
    failuresByBatchSize = batchSize -> FailureKind.PERMANENT;

    client.deleteGarbage(createObjects(10));
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(batchSizes).containsExactly(10);
  }

  @Test
  void reportsSwapAndUploadThatAreTooLargeWithoutRetry() {
    client
        .compareAndSwap("slot", LARGE_BODY, null, 0, result -> outcomes.add("swapped"))
        .abandonIfTooLarge(() -> outcomes.add("swap too large"));
    new Uploader(client, Uploader.LogConfirmation.NONE)
        .uploadSplittableObject(
            "run",
            LARGE_BODY,
            () -> outcomes.add("stored"),
            () -> outcomes.add("upload too large"));
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).containsExactly("swap too large", "upload too large");
    assertThat(refusedPutCount).isEqualTo(2);
  }

  private List<String> createObjects(int count) {
    List<String> names = IntStream.range(0, count).mapToObj(index -> "object-" + index).toList();
    names.forEach(name -> objects.put(name, new Found(ByteString.EMPTY, "1")));
    return names;
  }

  private final class LimitedStore extends ForwardingObjectStore {
    LimitedStore() {
      super(new InMemoryObjectStore(objects, scheduler::execute, 1000));
    }

    @Override
    public void put(
        String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
      if (body.size() > MAX_BODY_BYTES) {
        refusedPutCount++;
        scheduler.execute(() -> callback.accept(new Failed(FailureKind.TOO_LARGE, "status 413")));
      } else {
        delegate.put(name, body, condition, callback);
      }
    }

    @Override
    public void delete(List<String> names, Consumer<DeleteResult> callback) {
      batchSizes.add(names.size());
      long durationNanos = durationPerName.multipliedBy(names.size()).toNanos();
      FailureKind failure =
          durationNanos > DELETE_TIMEOUT.toNanos()
              ? FailureKind.TRANSIENT
              : failuresByBatchSize.apply(names.size());
      scheduler.schedule(
          Math.min(durationNanos, DELETE_TIMEOUT.toNanos()),
          failure == null
              ? () -> delegate.delete(names, callback)
              : () -> callback.accept(new Failed(failure, "injected")));
    }
  }
}
