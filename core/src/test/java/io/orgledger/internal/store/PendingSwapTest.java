package io.orgledger.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.ManualScheduler;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.TreeMap;
import java.util.function.Consumer;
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
