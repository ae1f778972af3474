package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.orgledger.api.Codec;
import io.orgledger.api.NameRange;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.Query;
import io.orgledger.api.StateView;
import io.orgledger.api.Timer;
import io.orgledger.internal.proto.PendingWorkPage;
import io.orgledger.internal.proto.PendingWorkPage.Item;
import io.orgledger.internal.proto.PendingWorkRequest;
import java.time.Instant;
import java.util.List;
import java.util.function.BiFunction;

/** Lists the application's timers and outbox entries for operators, without their content. */
public final class PendingWork {
  /** Every replica has registered it. */
  public static final Query<PendingWorkRequest, PendingWorkPage> QUERY =
      Query.of(
          "orgledger:pending-work",
          1,
          createCodec(PendingWorkRequest.parser()),
          createCodec(PendingWorkPage.parser()),
          PendingWork::readPage);

  private static final int MAX_ITEM_COUNT = 100;

  /** A stored timer has its input, so a page ends at this stored size. */
  private static final int MAX_STORED_BYTES = 4 << 20;

  /** The records that are loaded together, which fit the smallest read limit at any size. */
  private static final int BATCH_SIZE = 2;

  private PendingWork() {}

  private static PendingWorkPage readPage(StateView view, PendingWorkRequest request) {
    var reader = (StateReader) view;
    PendingWorkPage.Builder page =
        request.getOutbox()
            ? listItems(
                request,
                reader::listOutboxItems,
                (id, entry) -> toItem(DueRecords.decodeOutboxEntry(id, entry, ByteString.EMPTY)))
            : listItems(
                request,
                reader::listTimerItems,
                (id, timer) -> toItem(DueRecords.decodeTimer(id, timer, ByteString.EMPTY)));
    return page.setPaused(view.isPaused()).setTimeMillis(view.getTime().toEpochMilli()).build();
  }

  private static <T extends MessageLite> PendingWorkPage.Builder listItems(
      PendingWorkRequest request,
      BiFunction<NameRange, Integer, List<ScheduledItems.Item<T>>> lister,
      BiFunction<String, T, Item> converter) {
    NameRange range =
        request.hasAfterId() ? NameRange.ALL.after(request.getAfterId()) : NameRange.ALL;
    int limit = Math.max(1, Math.min(MAX_ITEM_COUNT, request.getLimit()));
    PendingWorkPage.Builder page = PendingWorkPage.newBuilder();
    long storedBytes = 0;
    while (page.getItemsCount() < limit && storedBytes < MAX_STORED_BYTES) {
      int count = Math.min(BATCH_SIZE, limit - page.getItemsCount());
      List<ScheduledItems.Item<T>> batch = lister.apply(range, count);
      for (ScheduledItems.Item<T> item : batch) {
        page.addItems(converter.apply(item.id(), item.value())).setNextAfterId(item.id());
        storedBytes += item.value().getSerializedSize();
      }
      if (batch.size() < count) {
        return page.clearNextAfterId();
      }
      range = range.after(page.getNextAfterId());
    }
    return page;
  }

  private static Item toItem(Timer timer) {
    return Item.newBuilder()
        .setId(timer.id())
        .setName(timer.commandName())
        .setNextAttemptMillis(timer.nextAttemptTime().toEpochMilli())
        .setAttemptCount(timer.failureCount())
        .setLastError(timer.lastError())
        .build();
  }

  private static Item toItem(OutboxEntry entry) {
    Item.Builder item =
        Item.newBuilder()
            .setId(entry.id())
            .setName(entry.outboxName())
            .setAttemptCount(entry.attemptCount())
            .setLastError(entry.lastError());
    Instant nextAttemptTime = entry.nextAttemptTime();
    if (nextAttemptTime != null) {
      item.setNextAttemptMillis(nextAttemptTime.toEpochMilli());
    }
    return item.build();
  }

  private static <T extends MessageLite> Codec<T> createCodec(Parser<T> parser) {
    return Codec.of(
        MessageLite::toByteArray,
        bytes -> {
          try {
            return parser.parseFrom(bytes);
          } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException(e);
          }
        });
  }
}
