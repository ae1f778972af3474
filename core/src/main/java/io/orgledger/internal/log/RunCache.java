package io.orgledger.internal.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.MemoryBudget.Reservation;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the many small reads of one run in a failover by one read of all its records. A run
 * never changes. It is read whole once the ranges so far have cost as much, so the cache at most
 * doubles the work of a replica that takes few keys.
 */
final class RunCache {
  /** A request costs about as much CPU time as the transfer of this many bytes. */
  private static final long BYTES_PER_REQUEST = 128 << 10;

  /** Takes 50 ms at S3's usual rate. */
  private static final long MAX_RUN_BYTES = 4 << 20;

  /** The recoverer's offers have the records by then. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(2);

  /** One slow request must not delay all keys of a run. */
  private static final long WAIT_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  private final Scheduler scheduler;
  private final StoreClient store;
  private final MemoryBudget.Account account;
  private final Map<String, Entry> entriesByName = new HashMap<>();

  private record Read(GetRequest range, StoreClient client, Consumer<GetResult> callback) {}

  private static final class Entry {
    /** The range of all records of the run. */
    final GetRequest records;

    int readCount;
    boolean isExpired;

    /** Null until the whole read starts. */
    @Nullable Reservation memory;

    /** Null unless reads wait for the whole read. */
    @Nullable List<Read> waitingReads;

    @Nullable Found contents;

    Entry(GetRequest records) {
      this.records = records;
    }
  }

  /** {@code scheduler} and {@code account} must end with {@code store}. */
  RunCache(Scheduler scheduler, StoreClient store, MemoryBudget.Account account) {
    this.scheduler = scheduler;
    this.store = store;
    this.account = account;
  }

  /** Like {@link Uploader#getContent} with {@code client}, for records of {@code run}. */
  void readRange(
      RunDirectory run, GetRequest range, StoreClient client, Consumer<GetResult> callback) {
    if (run.getRecordBytes() > MAX_RUN_BYTES) {
      Uploader.getContent(client::get, range, callback);
      return;
    }
    Entry entry = entriesByName.computeIfAbsent(range.name(), name -> createEntry(name, run));
    if (entry.memory == null && entry.readCount++ * BYTES_PER_REQUEST >= run.getRecordBytes()) {
      readWholeRun(entry);
    }
    serveRead(entry, new Read(range, client, callback));
  }

  private Entry createEntry(String name, RunDirectory run) {
    var entry =
        new Entry(GetRequest.ofRange(name, run.getRecordOffset(), (int) run.getRecordBytes()));
    scheduler.schedule(RETENTION_NANOS, () -> expireEntry(entry));
    return entry;
  }

  private void expireEntry(Entry entry) {
    entriesByName.remove(entry.records.name());
    entry.isExpired = true;
    entry.contents = null;
    if (entry.memory != null) {
      entry.memory.release();
    }
  }

  private void readWholeRun(Entry entry) {
    entry.memory = account.tryReserve(MemoryBudget.getArrayBytes(entry.records.length()));
    if (entry.memory == null) {
      return;
    }
    entry.waitingReads = new ArrayList<>();
    scheduler.schedule(WAIT_TIMEOUT_NANOS, () -> resumeReads(entry));
    // The reads of the ranges retry failures, and report an absent or truncated run.
    store
        .createScopedClient(() -> !entry.isExpired)
        .getWhile(
            () -> false,
            entry.records,
            result -> {
              if (result instanceof Found found && found.body().size() == entry.records.length()) {
                entry.contents = found;
              }
              resumeReads(entry);
            });
  }

  private void resumeReads(Entry entry) {
    List<Read> reads = entry.waitingReads;
    entry.waitingReads = null;
    if (reads != null) {
      reads.forEach(read -> serveRead(entry, read));
    }
  }

  private static void serveRead(Entry entry, Read read) {
    if (!read.client().isActive()) {
      return;
    }
    if (entry.waitingReads != null) {
      entry.waitingReads.add(read);
    } else if (entry.contents == null) {
      Uploader.getContent(read.client()::get, read.range(), read.callback());
    } else {
      int start = (int) (read.range().offset() - entry.records.offset());
      ByteString slice = entry.contents.body().substring(start, start + read.range().length());
      // A parsed record may refer to its bytes, and must not retain the whole run.
      ByteString copy = ByteString.copyFrom(slice.asReadOnlyByteBuffer());
      read.callback().accept(new Found(copy, entry.contents.etag()));
    }
  }
}
