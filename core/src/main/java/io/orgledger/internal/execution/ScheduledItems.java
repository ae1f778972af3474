package io.orgledger.internal.execution;

import static io.orgledger.internal.execution.StoredNames.LEDGER;

import com.google.protobuf.MessageLite;
import io.orgledger.api.NameRange;
import io.orgledger.api.Namespace;
import io.orgledger.internal.format1.Format1Timers;
import io.orgledger.internal.format1.Format1Values;
import io.orgledger.internal.page.EntryNames;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.proto.StoredTimer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The timers, or the outbox entries, of each namespace; null is the application's namespace. The
 * stored id is the {@linkplain Namespace#qualifyName qualified} one, except where the ledger of
 * format 1 stored it.
 */
final class ScheduledItems<T extends MessageLite> {
  static final String JOB_COMMAND = "job.fire";

  static final ScheduledItems<StoredTimer> TIMERS =
      new ScheduledItems<>(DueTable.TIMERS, "timer id", List::of, ScheduledItems::isJobTimer);

  static final ScheduledItems<StoredOutboxEntry> OUTBOX =
      new ScheduledItems<>(
          DueTable.OUTBOX,
          "outbox entry id",
          OutboxRecords::getEntries,
          ScheduledItems::isLedgerWebhook);

  private static final NameRange QUALIFIED_IDS = NameRange.ofPrefix(Namespace.QUALIFIER_PREFIX);

  private final DueTable<T> table;
  private final String idDescription;
  private final Function<T, List<T>> recordSplitter;
  private final BiPredicate<EntryTable, Item<T>> isFormat1LedgerItem;

  /** A timer or outbox entry with the id that its namespace uses. */
  record Item<T>(String id, String storedId, T value) {}

  private ScheduledItems(
      DueTable<T> table,
      String idDescription,
      Function<T, List<T>> recordSplitter,
      BiPredicate<EntryTable, Item<T>> isFormat1LedgerItem) {
    this.table = table;
    this.idDescription = idDescription;
    this.recordSplitter = recordSplitter;
    this.isFormat1LedgerItem = isFormat1LedgerItem;
  }

  static String toLocalId(String storedId) {
    // The id of a job of format 1 can have the prefix without a valid namespace.
    return storedId.startsWith(Namespace.QUALIFIER_PREFIX)
        ? storedId.substring(storedId.indexOf('/', Namespace.QUALIFIER_PREFIX.length()) + 1)
        : storedId;
  }

  /** Validates {@code id}, and returns what a new item is stored under. */
  String toStoredId(@Nullable Namespace namespace, String id) {
    StoredNames.checkName(idDescription, id);
    return namespace == null
        ? StoredNames.checkUnqualified(idDescription, id)
        : namespace.qualifyName(id);
  }

  List<Item<T>> findItems(EntryTable entries, @Nullable Namespace namespace, String id) {
    List<Item<T>> items = new ArrayList<>(1);
    String storedId = toStoredId(namespace, id);
    if (namespace != null) {
      addItems(
          storedId,
          table.find(entries.overlay, storedId),
          item -> !isFormat1JobId(entries, storedId),
          items);
    }
    if (id.startsWith(Namespace.QUALIFIER_PREFIX)) {
      T record =
          LEDGER.equals(namespace) && isFormat1JobId(entries, id)
              ? table.find(entries.overlay, id)
              : null;
      if (record != null) {
        items.add(new Item<>(id, id, record));
      }
    } else if (namespace == null || namespace.equals(LEDGER)) {
      addItems(id, table.find(entries.overlay, id), createFilter(entries, namespace), items);
    }
    return items;
  }

  /** Returns the first {@code limit} items of {@code range}, and any others with the last id. */
  List<Item<T>> listItems(
      EntryTable entries, @Nullable Namespace namespace, NameRange range, int limit) {
    List<Item<T>> items = new ArrayList<>();
    if (namespace != null) {
      String end =
          range.to() == null
              ? StoredNames.getPrefixEnd(namespace.qualifyName(""))
              : namespace.qualifyName(range.to());
      var qualified = new NameRange(namespace.qualifyName(range.from()), end);
      items.addAll(
          listStored(entries, qualified, limit, item -> !isFormat1JobId(entries, item.storedId)));
    }
    if (namespace == null || namespace.equals(LEDGER)) {
      Predicate<Item<T>> filter = createFilter(entries, namespace);
      items.addAll(listStored(entries, range.before(QUALIFIED_IDS.from()), limit, filter));
      String lastQualifiedId =
          Namespace.QUALIFIER_PREFIX + Character.toString(Character.MAX_CODE_POINT);
      items.addAll(listStored(entries, range.after(lastQualifiedId), limit, filter));
    }
    items.sort(Comparator.comparing(Item::id, EntryNames.ORDER));
    int count = Math.min(limit, items.size());
    while (count < items.size()
        && count > 0
        && items.get(count).id.equals(items.get(count - 1).id)) {
      count++;
    }
    return items.subList(0, count);
  }

  /** Lists by stored id, in all namespaces, until {@code limit} items have passed the filter. */
  List<Item<T>> listStored(
      EntryTable entries, NameRange range, int limit, Predicate<Item<T>> filter) {
    List<Item<T>> items = new ArrayList<>();
    NameRange remainder = range;
    while (items.size() < limit) {
      List<Map.Entry<String, T>> records =
          table.list(entries.overlay, remainder, limit, Map::entry);
      records.forEach(record -> addItems(record.getKey(), record.getValue(), filter, items));
      if (records.size() < limit) {
        break;
      }
      remainder = remainder.after(records.get(limit - 1).getKey());
    }
    return items;
  }

  boolean hasQualifiedIds(EntryTable entries) {
    return !listStored(entries, QUALIFIED_IDS, 1, item -> true).isEmpty();
  }

  /** Returns an id for the timer {@code storedId} that cannot be taken for another timer's. */
  static String toUnambiguousTimerId(EntryOverlay overlay, String storedId) {
    return Format1Timers.isJobId(overlay, storedId)
        ? StoredNames.LEDGER.qualifyName(storedId)
        : storedId;
  }

  private boolean isFormat1JobId(EntryTable entries, String storedId) {
    return table.equals(DueTable.TIMERS) && Format1Timers.isJobId(entries.overlay, storedId);
  }

  private Predicate<Item<T>> createFilter(EntryTable entries, @Nullable Namespace namespace) {
    return item -> isFormat1LedgerItem.test(entries, item) == (namespace != null);
  }

  private void addItems(
      String storedId, @Nullable T record, Predicate<Item<T>> filter, List<Item<T>> items) {
    for (T value : record == null ? List.<T>of() : recordSplitter.apply(record)) {
      Item<T> item = new Item<>(toLocalId(storedId), storedId, value);
      if (filter.test(item)) {
        items.add(item);
      }
    }
  }

  /** The ledger deletes no invoice or job, so each of its webhooks has one. */
  private static boolean isLedgerWebhook(EntryTable entries, Item<StoredOutboxEntry> item) {
    String sourceName =
        Format1Values.findWebhookSourceName(
            item.id,
            item.value.getOutbox(),
            () -> Payloads.readMessage(entries.overlay, item.storedId, item.value));
    return sourceName != null && entries.get(LEDGER, sourceName) != null;
  }

  private static boolean isJobTimer(EntryTable entries, Item<StoredTimer> timer) {
    return timer.value.getCommand().equals(JOB_COMMAND)
        && entries.get(LEDGER, "j" + timer.id) != null;
  }
}
