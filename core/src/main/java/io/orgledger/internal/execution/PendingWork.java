package io.orgledger.internal.execution;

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

  /** A listing loads each input or message, so its pages are short. */
  private static final int MAX_ITEM_COUNT = 100;

  private PendingWork() {}

  private static PendingWorkPage readPage(StateView view, PendingWorkRequest request) {
    NameRange range =
        request.hasAfterId() ? NameRange.ALL.after(request.getAfterId()) : NameRange.ALL;
    int limit = Math.max(1, Math.min(MAX_ITEM_COUNT, request.getLimit()));
    List<Item> items =
        request.getOutbox()
            ? view.listOutboxEntries(range, limit).stream().map(PendingWork::toItem).toList()
            : view.listTimers(range, limit).stream().map(PendingWork::toItem).toList();
    return PendingWorkPage.newBuilder()
        .addAllItems(items)
        .setNextAfterId(items.size() < limit ? "" : items.get(items.size() - 1).getId())
        .setPaused(view.isPaused())
        .setTimeMillis(view.getTime().toEpochMilli())
        .build();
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
