package io.orgledger.internal.direct;

import io.orgledger.api.Quarantine;
import io.orgledger.api.StoreAccessSettings;
import io.orgledger.api.StoreLocation;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.proto.QuarantineEntry;
import io.orgledger.internal.quarantine.QuarantineObject;
import io.orgledger.internal.quarantine.QuarantineTable;
import io.orgledger.internal.store.CorruptObjectException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The {@link Quarantine}. */
public final class DirectQuarantine implements Quarantine {
  private static final int MAX_OPERATION_BYTES = 256;
  private static final int MAX_REASON_BYTES = 1024;

  private final StoreWorkers workers;

  public DirectQuarantine(StoreWorkers workers) {
    this.workers = workers;
  }

  public static DirectQuarantine open(StoreLocation location) {
    // A writable store would be probed, and would get a cluster if it had none.
    return new DirectQuarantine(
        StoreWorkers.open(location, StoreAccessSettings.DEFAULT, /* writable= */ false));
  }

  public static Item convertEntry(QuarantineEntry entry) {
    return new Item(
        entry.getKey().equals(QuarantineTable.ALL_KEYS) ? null : entry.getKey(),
        entry.getOperation(),
        entry.getReason(),
        Instant.ofEpochMilli(entry.getTimeMillis()),
        List.copyOf(entry.getStackList()));
  }

  @Override
  public List<Item> listItems() {
    return waitForEntries(submitAccess("read", QuarantineObject::readEntries)).stream()
        .map(DirectQuarantine::convertEntry)
        .toList();
  }

  @Override
  public boolean addItem(@Nullable String key, String operation, String reason) {
    QuarantineEntry entry =
        QuarantineEntry.newBuilder()
            .setKey(toStoredKey(key))
            .setOperation(Text.checkIdentifier("operation", operation, MAX_OPERATION_BYTES))
            .setReason(Text.checkIdentifier("reason", reason, MAX_REASON_BYTES))
            .setTimeMillis(System.currentTimeMillis())
            .build();
    return waitForEntries(addEntry(entry)).stream().noneMatch(createFilter(key, operation));
  }

  @Override
  public boolean releaseItem(@Nullable String key, String operation) {
    Predicate<QuarantineEntry> filter = createFilter(key, operation);
    return waitForEntries(removeEntries(filter)).stream().anyMatch(filter);
  }

  /** Completes with the entries before the change. */
  public CompletableFuture<List<QuarantineEntry>> addEntry(QuarantineEntry entry) {
    return submitAccess("change", (object, callback) -> object.addEntry(entry, callback));
  }

  /** Completes with the entries before the change. */
  public CompletableFuture<List<QuarantineEntry>> removeEntries(Predicate<QuarantineEntry> filter) {
    return submitAccess("change", (object, callback) -> object.removeEntries(filter, callback));
  }

  /** Completes with the entries before the change. */
  public CompletableFuture<List<QuarantineEntry>> replaceEntry(
      QuarantineEntry expected, QuarantineEntry next) {
    return submitAccess(
        "change", (object, callback) -> object.replaceEntry(expected, next, callback));
  }

  /** Completes with the entries before the change. */
  public CompletableFuture<List<QuarantineEntry>> passTrials(long processId, String key) {
    return submitAccess(
        "change", (object, callback) -> object.passTrials(processId, key, callback));
  }

  @Override
  public void close() {
    workers.close();
  }

  private CompletableFuture<List<QuarantineEntry>> submitAccess(
      String verb, BiConsumer<QuarantineObject, QuarantineObject.Callback> access) {
    return workers.submit(
        verb + " the quarantine",
        operation ->
            access.accept(
                new QuarantineObject(operation.scheduler, operation.session.client),
                new OperationCallback(operation)));
  }

  private static String toStoredKey(@Nullable String key) {
    return key == null ? QuarantineTable.ALL_KEYS : Messages.checkKey(key);
  }

  private static Predicate<QuarantineEntry> createFilter(@Nullable String key, String operation) {
    String storedKey = toStoredKey(key);
    return entry -> QuarantineObject.matches(entry, storedKey, operation);
  }

  private static List<QuarantineEntry> waitForEntries(
      CompletableFuture<List<QuarantineEntry>> future) {
    try {
      return future.join().stream().filter(QuarantineObject::isEffective).toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private record OperationCallback(StoreOperation<List<QuarantineEntry>> operation)
      implements QuarantineObject.Callback {
    @Override
    public void onCompleted(List<QuarantineEntry> previousEntries) {
      operation.complete(previousEntries);
    }

    @Override
    public void onFailed(Exception cause) {
      if (cause instanceof CorruptObjectException) {
        operation.failAsCorrupt(cause.getMessage());
      } else {
        operation.fail(cause);
      }
    }
  }
}
