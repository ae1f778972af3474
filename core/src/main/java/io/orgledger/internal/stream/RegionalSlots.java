package io.orgledger.internal.stream;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Slots that are each one object, and so a linearizable register. */
final class RegionalSlots implements SlotSource {
  /** A seal waits for the slowest put of a whole window. */
  private static final long TOMBSTONE_HEDGE_NANOS = MILLISECONDS.toNanos(60);

  private static final long LISTING_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  /** The search goes on past one absent reservation, which may have been deleted from outside. */
  private static final int MAX_ABSENT_BLOCK_COUNT = 2;

  private final Root root;

  RegionalSlots(Root root) {
    this.root = root;
  }

  /**
   * Without a timely listing, reports all reserved slots from the root's block on. A block keeps
   * its reservation for as long as its writer keeps a segment in it, so those are consecutive.
   */
  @Override
  public void listSlots(StoreClient client, String prefix, Consumer<List<String>> callback) {
    long firstBlock = root.getStartSlot() / ObjectNames.RESERVED_SLOT_COUNT;
    client.listAllWithin(
        prefix,
        LISTING_TIMEOUT_NANOS,
        callback,
        () ->
            client.get(
                GetRequest.of(getReservationName(firstBlock)),
                result -> {
                  if (result instanceof Found) {
                    findReservedSlots(client, firstBlock, firstBlock, firstBlock + 1, callback);
                  } else {
                    client.listAll(prefix, callback);
                  }
                }));
  }

  /** {@code lastBlock} is the last one before {@code block} that has a reservation. */
  private void findReservedSlots(
      StoreClient client,
      long firstBlock,
      long lastBlock,
      long block,
      Consumer<List<String>> callback) {
    if (block - lastBlock > MAX_ABSENT_BLOCK_COUNT) {
      callback.accept(
          LongStream.rangeClosed(firstBlock, lastBlock)
              .mapToObj(reserved -> ObjectNames.listReservedSlotNames(getReservationName(reserved)))
              .flatMap(List::stream)
              .toList());
      return;
    }
    client.get(
        GetRequest.of(getReservationName(block)),
        result ->
            findReservedSlots(
                client,
                firstBlock,
                result instanceof Found ? block : lastBlock,
                block + 1,
                callback));
  }

  private String getReservationName(long block) {
    return ObjectNames.getReservationName(
        root.getAttachment().getWriterLogId(), root.getAttachment().getStreamNumber(), block);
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
