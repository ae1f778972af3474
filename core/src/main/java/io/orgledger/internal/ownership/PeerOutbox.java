package io.orgledger.internal.ownership;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.OwnershipMessage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Collects what one turn of the event loop sends to each peer into one message. */
final class PeerOutbox {
  private static final int MAX_MESSAGE_BYTES = 256 << 10;

  /** An upper estimate of an item's size without its variable-length payload. */
  private static final int ITEM_BYTES = 128;

  private final Scheduler scheduler;
  private final BiConsumer<Long, OwnershipMessage> sender;
  private final Map<Long, Draft> drafts = new LinkedHashMap<>();

  private static final class Draft {
    OwnershipMessage.Builder message = OwnershipMessage.newBuilder();
    long sizeBytes;
  }

  PeerOutbox(Scheduler scheduler, BiConsumer<Long, OwnershipMessage> sender) {
    this.scheduler = scheduler;
    this.sender = sender;
  }

  /** Returns the message for {@code logId}, to add one item with {@code payloadBytes} to. */
  OwnershipMessage.Builder getMessage(long logId, int payloadBytes) {
    if (drafts.isEmpty()) {
      scheduler.execute(this::flush);
    }
    Draft draft = drafts.computeIfAbsent(logId, unused -> new Draft());
    if (draft.sizeBytes > MAX_MESSAGE_BYTES) {
      sender.accept(logId, draft.message.build());
      draft.message = OwnershipMessage.newBuilder();
      draft.sizeBytes = 0;
    }
    draft.sizeBytes += ITEM_BYTES + payloadBytes;
    return draft.message;
  }

  void flush() {
    drafts.forEach((logId, draft) -> sender.accept(logId, draft.message.build()));
    drafts.clear();
  }
}
