package io.orgledger.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.ManualScheduler;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PendingSwapTest {
  @Test
  void freesBodyOnceAbandonedAttemptHasEnded() {
    var scheduler = new ManualScheduler();
    var store =
        new ForwardingObjectStore(
            new InMemoryObjectStore(new TreeMap<>(), scheduler::execute, 1000)) {
          @Override
          public void put(
              String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
            delegate.put(name, ByteString.EMPTY, condition, callback);
          }
        };
    ByteString[] bodies = {ByteString.copyFrom(new byte[1000])};
    var reference = new WeakReference<>(bodies[0]);
    StoreClient.PendingSwap swap =
        startSwap(new StoreClient(store, scheduler, () -> true), bodies[0]);
    bodies[0] = ByteString.EMPTY;

    swap.abandon();
    scheduler.runFor(Duration.ofSeconds(1));
    System.gc();

    assertThat(reference.get()).isNull();
    assertThat(swap.hasPendingAttempt()).isFalse();
  }

  @Test
  void hedgesOnlyCommitsAndFewOtherPutsUntilShardAnswers() {
    var scheduler = new ManualScheduler();
    List<Consumer<ObjectStore.PutResult>> pendingPuts = new ArrayList<>();
    var store =
        new ForwardingObjectStore(
            new InMemoryObjectStore(new TreeMap<>(), scheduler::execute, 1000)) {
          @Override
          public void put(
              String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
            pendingPuts.add(callback);
          }
        };
    var client = new StoreClient(store, scheduler, () -> true);
    ToIntFunction<String> countAttempts =
        name -> {
          int startCount = pendingPuts.size();
          client.compareAndSwap(name, ByteString.EMPTY, null, 50_000_000, result -> {});
          scheduler.runFor(Duration.ofSeconds(2));
          return pendingPuts.size() - startCount;
        };

    assertThat(Stream.of("a", "b", "c", "d").map(ObjectNames::getHeadName).mapToInt(countAttempts))
        .containsExactly(4, 4, 3, 1);
    assertThat(countAttempts.applyAsInt(ObjectNames.getRootName(1))).isEqualTo(4);
    pendingPuts.get(0).accept(new ObjectStore.Accepted("1"));
    assertThat(countAttempts.applyAsInt(ObjectNames.getHeadName("e"))).isEqualTo(4);
  }

  /** Like those of a segment, the callbacks have the body. */
  private static StoreClient.PendingSwap startSwap(StoreClient client, ByteString body) {
    StoreClient.PendingSwap swap =
        client.compareAndSwap(
            "slot",
            body,
            null,
            /* hedgeDelayNanos= */ 0,
            result -> {
              throw new AssertionError(
                  "an abandoned put of " + body.size() + " bytes has a result");
            });
    swap.restrictHedges(body::isEmpty);
    return swap;
  }
}
