package io.orgledger.cli;

import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.KeyPage;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.StoreReader;
import io.orgledger.api.WriteResult;
import io.orgledger.backup.Format1Owner;
import io.orgledger.client.OrgledgerClient;
import io.orgledger.internal.execution.Format1Claim;
import io.orgledger.ledger.format1.OldDataReport;
import io.orgledger.ledger.usage.Format1Conversion;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Converts every key through its holder, and reports the old data that needs an operator. It keeps
 * no checkpoint: each step is one write, and a later run finds in the store what remains.
 */
final class KeyMigration implements AutoCloseable {
  private static final int PAGE_SIZE = 500;
  private static final int THREAD_COUNT = 32;

  final AtomicLong keyCount = new AtomicLong();
  final AtomicLong convertedCount = new AtomicLong();
  final AtomicLong warningCount = new AtomicLong();
  final AtomicLong failureCount = new AtomicLong();

  private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
  private final StoreReader reader;
  private final ClientOpener clientOpener;
  private final Format1Owner owner;
  private final PrintWriter err;

  /** Null until a key needs a write, so a cluster without old data needs no running replica. */
  private @Nullable OrgledgerClient client;

  interface ClientOpener {
    OrgledgerClient openClient() throws IOException;
  }

  KeyMigration(StoreReader reader, ClientOpener clientOpener, Format1Owner owner, PrintWriter err) {
    this.reader = reader;
    this.clientOpener = clientOpener;
    this.owner = owner;
    this.err = err;
  }

  /** Throws at the first failure that is not limited to its key, such as an unavailable fleet. */
  void migrateKeys() {
    String cursor = null;
    do {
      KeyPage page = reader.listKeys(cursor, PAGE_SIZE).join();
      page.keys().stream()
          .map(key -> CompletableFuture.runAsync(() -> migrateKey(key), threads))
          .toList()
          .forEach(CompletableFuture::join);
      cursor = page.nextCursor();
    } while (cursor != null);
    reader
        .listKeysWithoutHead()
        .join()
        .forEach(key -> report(failureCount, key, "its head is absent"));
  }

  private void migrateKey(String key) {
    keyCount.incrementAndGet();
    try {
      if (owner == Format1Owner.APPLICATION) {
        String from = "";
        do {
          from = submitStep(key, Format1Claim.COMMAND, from);
        } while (!from.isEmpty());
        convertedCount.incrementAndGet();
      } else if (reader
          .query(key, Format1Conversion.IS_PENDING, Empty.INSTANCE)
          .join()
          .requireValue()) {
        boolean isPending = true;
        while (isPending) {
          isPending = submitStep(key, Format1Conversion.CONVERT, Empty.INSTANCE);
        }
        convertedCount.incrementAndGet();
      }
      reader.scanKey(key, new OldDataReport(warning -> report(warningCount, key, warning))).join();
    } catch (RejectedException e) {
      report(failureCount, key, String.valueOf(e.getMessage()));
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof OrgledgerException failure) || !failure.isLimitedToKey()) {
        throw e;
      }
      report(failureCount, key, String.valueOf(failure.getMessage()));
    }
  }

  private <I, R> R submitStep(String key, Command<I, R> command, I input) {
    WriteResult<R> result = getClient().submit(key, RequestId.random(), command, input).join();
    if (result.status() == WriteResult.Status.REJECTED) {
      throw new RejectedException(result.errorCode(), result.errorMessage());
    }
    if (!result.isSaved()) {
      throw new IllegalStateException(
          "cannot convert "
              + TextOutput.escapeText(key)
              + ": "
              + result.errorMessage()
              + "; check that a replica runs, and run migrate again to resume");
    }
    return result.requireValue();
  }

  private synchronized OrgledgerClient getClient() {
    try {
      if (client == null) {
        client = clientOpener.openClient();
      }
      return client;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private void report(AtomicLong counter, String key, String problem) {
    counter.incrementAndGet();
    err.println(TextOutput.escapeText(key + ": " + problem));
  }

  @Override
  public synchronized void close() {
    threads.shutdownNow();
    if (client != null) {
      client.close();
    }
  }
}
