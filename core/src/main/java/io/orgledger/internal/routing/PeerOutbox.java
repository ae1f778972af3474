package io.orgledger.internal.routing;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.OwnershipMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Collects what one turn of the event loop sends to each peer into one message. Messages to a slow
 * peer are collected for longer, since a packet for each forward and resend would keep it slow.
 */
public final class PeerOutbox {
  /** From 64 KiB on, a message has another connection, where a receipt request overtakes it. */
  private static final int MAX_MESSAGE_BYTES = 60 << 10;

  /** An upper estimate of an item's size without its variable-length payload. */
  private static final int ITEM_BYTES = 128;

  private final Scheduler scheduler;
  private final BiConsumer<Long, OwnershipMessage> sender;
  private final Map<Long, Draft> drafts = new LinkedHashMap<>();

  /** The peers in their linger, each with its next message. */
  private final Map<Long, Draft> lingeringDrafts = new LinkedHashMap<>();

  private long lastReceiptId;

  private static final class Draft {
    OwnershipMessage.Builder message = OwnershipMessage.newBuilder();
    long sizeBytes;
  }

  PeerOutbox(Scheduler scheduler, BiConsumer<Long, OwnershipMessage> sender) {
    this.scheduler = scheduler;
    this.sender = sender;
  }

  /** Returns the message for {@code logId}, to add one item with {@code payloadBytes} to. */
  public OwnershipMessage.Builder getMessage(long logId, int payloadBytes) {
    Draft draft = lingeringDrafts.isEmpty() ? null : lingeringDrafts.get(logId);
    if (draft == null) {
      if (drafts.isEmpty()) {
        scheduler.execute(this::flushTurn);
      }
      draft = drafts.computeIfAbsent(logId, unused -> new Draft());
    }
    // A large item travels alone, since the network may delay or drop it.
    if (draft.sizeBytes > 0 && draft.sizeBytes + payloadBytes > MAX_MESSAGE_BYTES) {
      sender.accept(logId, draft.message.build());
      draft.message = OwnershipMessage.newBuilder();
      draft.sizeBytes = 0;
    }
    draft.sizeBytes += ITEM_BYTES + payloadBytes;
    return draft.message;
  }

  /** Asks {@code logId} for a receipt of all messages so far, and returns its increasing id. */
  long requestReceipt(long logId) {
    getMessage(logId, 0).setReceiptRequest(++lastReceiptId);
    return lastReceiptId;
  }

  /** Delays the messages to {@code logId} by up to {@code lingerNanos} from now. */
  void reportSlowPeer(long logId, long lingerNanos) {
    if (lingeringDrafts.putIfAbsent(logId, new Draft()) == null) {
      scheduler.schedule(lingerNanos, () -> endLinger(logId));
    }
  }

  private void endLinger(long logId) {
    Draft draft = lingeringDrafts.remove(logId);
    if (draft != null && draft.sizeBytes > 0) {
      sender.accept(logId, draft.message.build());
    }
  }

  /** Sends all messages now. */
  void flush() {
    flushTurn();
    List.copyOf(lingeringDrafts.keySet()).forEach(this::endLinger);
  }

  /** Sends the messages now that would leave after the queued events. */
  public void flushTurn() {
    drafts.forEach((logId, draft) -> sender.accept(logId, draft.message.build()));
    drafts.clear();
  }
}
