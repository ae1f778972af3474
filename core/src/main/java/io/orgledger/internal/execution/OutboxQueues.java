package io.orgledger.internal.execution;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.execution.TimeIndex.Position;
import io.orgledger.internal.page.Direction;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.state.StateEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The due queues of a key's outbox entries. Each outbox has its own, so that one without a free
 * delivery permit blocks no other. A record of format 1 is in a shared queue until it is rewritten.
 */
final class OutboxQueues {
  private static final TimeIndex<StoredOutboxEntry> SHARED_QUEUE =
      new TimeIndex<>(
          StoredNames.SHARED_OUTBOX_QUEUE_PREFIX,
          record -> record.getInOutboxQueues() ? 0 : OutboxRecords.getNextAttemptMillis(record));

  /** The first position of a queue; {@code outbox} is null for the shared one. */
  record Front(Position position, @Nullable String outbox) {
    TimeIndex<StoredOutboxEntry> getQueue() {
      return outbox == null ? SHARED_QUEUE : createQueue(outbox);
    }

    /** Returns the entry of {@code record} that this position stands for. */
    StoredOutboxEntry selectEntry(StoredOutboxEntry record) {
      return outbox == null
          ? OutboxRecords.getEarliestEntry(record)
          : Objects.requireNonNull(OutboxRecords.findEntry(record, outbox));
    }
  }

  private OutboxQueues() {}

  /** Returns the queues in which {@code record} can be. */
  static List<TimeIndex<StoredOutboxEntry>> listQueues(StoredOutboxEntry record) {
    return record.getInOutboxQueues()
        ? OutboxRecords.getEntries(record).stream()
            .map(entry -> createQueue(entry.getOutbox()))
            .toList()
        : List.of(SHARED_QUEUE);
  }

  /** Returns the fronts of all queues, earliest first. */
  static List<Front> listFronts(EntryOverlay overlay) {
    List<Front> fronts = new ArrayList<>();
    Position shared = SHARED_QUEUE.findFirst(overlay, Direction.ASCENDING);
    if (shared != null) {
      fronts.add(new Front(shared, null));
    }
    String from = StoredNames.OUTBOX_QUEUE_PREFIX;
    String end = StoredNames.getPrefixEnd(from);
    while (true) {
      List<StateEntry> first = overlay.scan(from, end, Direction.ASCENDING, 1);
      if (first.isEmpty()) {
        break;
      }
      String outbox = parseOutbox(first.get(0).name());
      TimeIndex<StoredOutboxEntry> queue = createQueue(outbox);
      fronts.add(new Front(queue.parsePosition(first.get(0).name()), outbox));
      from = StoredNames.getPrefixEnd(queue.prefix());
    }
    fronts.sort(Comparator.comparingLong(front -> front.position.millis()));
    return fronts;
  }

  private static String parseOutbox(String name) {
    int start = StoredNames.OUTBOX_QUEUE_PREFIX.length();
    int end = name.indexOf('\0', start);
    if (end < 0) {
      throw new RejectedException(ErrorCodes.CORRUPT_STATE, "a queued outbox entry has no outbox");
    }
    return name.substring(start, end);
  }

  private static TimeIndex<StoredOutboxEntry> createQueue(String outbox) {
    return new TimeIndex<>(
        StoredNames.OUTBOX_QUEUE_PREFIX + outbox + '\0',
        record -> {
          StoredOutboxEntry entry = OutboxRecords.findEntry(record, outbox);
          return entry != null && record.getInOutboxQueues() ? entry.getNextAttemptMillis() : 0;
        });
  }
}
