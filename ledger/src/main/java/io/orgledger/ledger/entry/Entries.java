package io.orgledger.ledger.entry;

import static io.orgledger.ledger.storage.LedgerOperations.NAMESPACE;
import static io.orgledger.ledger.storage.LedgerOperations.newQuery;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.api.Codec;
import io.orgledger.api.Empty;
import io.orgledger.api.Entry;
import io.orgledger.api.NameRange;
import io.orgledger.api.Query;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.ledger.proto.ApplicationEntry;
import io.orgledger.ledger.proto.Page;
import io.orgledger.ledger.proto.PageRequest;
import io.orgledger.ledger.storage.Codecs;
import io.orgledger.ledger.storage.EntryNames;
import io.orgledger.ledger.storage.PagedScan;
import io.orgledger.ledger.value.Rejections;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Reads and stores the application's entries: JSON values by name. */
public final class Entries {
  public static final Query<String, ApplicationEntry> GET =
      newQuery("entry.get", 1, Codec.STRING, Codecs.APPLICATION_ENTRY, Entries::getEntry);

  /** Lists the entries with a prefix, in code point order. */
  public static final Query<PageRequest, Page> LIST =
      newQuery("entry.list", 1, Codecs.PAGE_REQUEST, Codecs.PAGE, Entries::listEntries);

  /** Returns all entries of one version. For a store read: it has no limit on the size. */
  public static final Query<Empty, Page> READ_ALL =
      newQuery("entry.all", 1, Codec.EMPTY, Codecs.PAGE, (view, none) -> readAllEntries(view));

  private Entries() {}

  /** Sets the entry {@code name} to {@code valueJson}, which must be one valid JSON value. */
  public static void putEntry(Transaction transaction, String name, String valueJson) {
    putEntry(transaction, name, ByteString.copyFromUtf8(valueJson));
  }

  static void putEntry(Transaction transaction, String name, ByteString valueJson) {
    transaction.runInNamespace(
        NAMESPACE,
        () -> {
          transaction.put(
              EntryNames.ofApplicationEntry(name),
              Codecs.APPLICATION_ENTRY,
              ApplicationEntry.newBuilder()
                  .setValueJsonBytes(valueJson)
                  .setVersion(computeEntryVersion(transaction))
                  .build());
        });
  }

  /**
   * A key repeats the versions of dropped writes, which callers may hold. So this adds the time of
   * the latest loss in epoch microseconds, which stays below 2^53 (safety rule 63).
   */
  private static long computeEntryVersion(Transaction transaction) {
    Instant lossTime = transaction.findLossyRestoreTime();
    return transaction.getVersion()
        + (lossTime == null ? 0 : MILLISECONDS.toMicros(lossTime.toEpochMilli()));
  }

  /** Returns the stored form of an entry, which has no name. */
  static @Nullable ApplicationEntry findEntry(StateView view, String name) {
    return view.get(EntryNames.ofApplicationEntry(name), Codecs.APPLICATION_ENTRY);
  }

  private static ApplicationEntry getEntry(StateView view, String name) {
    ApplicationEntry entry = findEntry(view, name);
    if (entry == null) {
      throw Rejections.newNotFound("entry", name);
    }
    return toResult(entry, name);
  }

  private static ApplicationEntry toResult(ApplicationEntry stored, String name) {
    ApplicationEntry.Builder result = stored.toBuilder().setName(name);
    // A builder keeps the form that was read last. Encoding text would take three times as long.
    Object unused = result.getValueJsonBytes();
    return result.build();
  }

  private static Page listEntries(StateView view, PageRequest request) {
    Page.Builder page = Page.newBuilder();
    String cursor =
        PagedScan.ofEntries(view, /* descending= */ false)
            .readPage(
                NameRange.ofPrefix(EntryNames.ofApplicationEntry(request.getPrefix())),
                request,
                Entries::decodeEntry,
                (ApplicationEntry entry) -> page.addEntries(entry));
    return page.setNextCursor(cursor).build();
  }

  private static Page readAllEntries(StateView view) {
    Page.Builder page = Page.newBuilder();
    for (Entry entry :
        view.scan(NameRange.ofPrefix(EntryNames.APPLICATION_PREFIX), Integer.MAX_VALUE)) {
      page.addEntries(decodeEntry(entry));
    }
    return page.build();
  }

  private static ApplicationEntry decodeEntry(Entry entry) {
    return toResult(
        Codecs.APPLICATION_ENTRY.decode(entry.value()),
        entry.name().substring(EntryNames.APPLICATION_PREFIX.length()));
  }
}
