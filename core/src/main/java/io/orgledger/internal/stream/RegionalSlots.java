package io.orgledger.internal.stream;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Slots that are each one object, and so a linearizable register. */
final class RegionalSlots implements SlotSource {
  /** A seal waits for the slowest put of a whole window. */
  private static final long TOMBSTONE_HEDGE_NANOS = MILLISECONDS.toNanos(60);

  @Override
  public void listSlots(StoreClient client, String prefix, Consumer<List<String>> callback) {
    client.listAll(prefix, callback);
  }

  @Override
  public void listSlotsWithin(
      StoreClient client,
      String prefix,
      long timeoutNanos,
      Consumer<List<String>> callback,
      Runnable onTimeout) {
    client.listAllWithin(prefix, timeoutNanos, callback, onTimeout);
  }

  @Override
  public void getSlot(StoreClient client, String name, Consumer<@Nullable Found> callback) {
    client.get(
        GetRequest.of(name),
        result -> callback.accept(result instanceof Found found ? found : null));
  }

  @Override
  public void putTombstone(
      StoreClient client, String name, boolean isDoubled, Consumer<@Nullable Found> callback) {
    ByteString body = StreamFormat.encodeTombstone(name);
    StoreClient.PendingSwap swap =
        client.compareAndSwap(
            name,
            body,
            null,
            TOMBSTONE_HEDGE_NANOS,
            result ->
                callback.accept(
                    result instanceof StoreClient.Swapped swapped
                        ? new Found(body, swapped.etag())
                        : requireNonNull(((StoreClient.Superseded) result).current())));
    if (isDoubled) {
      swap.sendAttempt();
    }
  }

  @Override
  public void checkAnySaved(StoreClient client, List<String> names, Consumer<Boolean> callback) {
    callback.accept(true);
  }

  @Override
  public @Nullable Failure takeFailure() {
    return null;
  }

  @Override
  public boolean isLossDeclared() {
    return false;
  }
}
