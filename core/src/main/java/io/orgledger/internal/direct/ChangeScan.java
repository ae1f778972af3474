package io.orgledger.internal.direct;

import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.base.Throwables;
import io.orgledger.internal.execution.StoredChange;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.history.ArchiveResult;
import io.orgledger.internal.history.KeyPosition;
import io.orgledger.internal.history.KeyRange;
import io.orgledger.internal.history.KeyStream;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.Root;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Streams the change records of one loaded version of a key, for an operation. */
final class ChangeScan {
  private final StoreOperation<?> operation;
  private final KeyPosition latest;
  private final @Nullable Root root;
  private final StoredKey stored;
  private boolean hasVisitedRecord;

  ChangeScan(StoreOperation<?> operation, String key, StoredKey stored) {
    this.operation = operation;
    this.stored = stored;
    StoredKeyLoader.Loaded loaded = stored.loaded;
    latest = KeyPosition.of(key, stored.state, loaded != null && loaded.isLastChangeInHead());
    root = loaded == null || loaded.root() == null ? null : loaded.root().root();
  }

  /** Fails {@code operation} with a result of the archive that has no records. */
  static void failOperation(StoreOperation<?> operation, ArchiveResult result) {
    if (result instanceof ArchiveResult.Gap gap) {
      operation.fail(new RejectedException(ErrorCodes.HISTORY_UNAVAILABLE, gap.reason()));
    } else if (result instanceof ArchiveResult.NotArchived pending) {
      operation.failAsTimeout(
          "the archive of the history is complete only up to "
              + StoredChange.toInstant(pending.closedTime()),
          /* limitedToKey= */ true);
    } else {
      operation.failAsCorrupt(((ArchiveResult.Corrupt) result).reason());
    }
  }

  /** Runs {@code onEnded} after {@code range}, or once {@code visitor} has returned false. */
  void scanRecords(KeyRange range, Predicate<ChangeRecord> visitor, Runnable onEnded) {
    scanRecords(range, visitor, gap -> false, onEnded);
  }

  /** Like the above, but goes on after each gap for which {@code skipsGap} returns true. */
  void scanRecords(
      KeyRange range,
      Predicate<ChangeRecord> visitor,
      Predicate<ArchiveResult.Gap> skipsGap,
      Runnable onEnded) {
    new KeyStream(
            operation.scheduler,
            operation.createClient(),
            operation.getArchiveMemory(),
            latest,
            root,
            range,
            records -> visitRecords(records, visitor),
            failure -> {
              if (!operation.isActive()) {
                return;
              }
              if (failure == null) {
                onEnded.run();
              } else if (failure instanceof ArchiveResult.Gap gap
                  && gap.nextVersion() - 1 > range.afterVersion()
                  && skipsGap.test(gap)) {
                KeyRange rest = KeyRange.ofVersions(gap.nextVersion() - 1, range.lastVersion());
                scanRecords(rest, visitor, skipsGap, onEnded);
              } else if (failure instanceof ArchiveResult.Gap gap
                  && range.afterTime() > 0
                  && !hasVisitedRecord) {
                skipImport(range, gap, rest -> scanRecords(rest, visitor, skipsGap, onEnded));
              } else {
                failOperation(operation, failure);
              }
            })
        .start();
  }

  /**
   * The first takeover dates an imported version, which may thus seem to be in {@code range}. Fails
   * the operation unless {@code gap} ends with an import that precedes the range.
   */
  private void skipImport(KeyRange range, ArchiveResult.Gap gap, Consumer<KeyRange> scanRest) {
    long version = gap.nextVersion() - 1;
    stored.read(
        (view, pins) -> view.findImportPosition(),
        position -> {
          if (version > range.afterVersion()
              && position
                  .filter(
                      imported ->
                          imported.version() == version
                              && imported.timeMicros() <= range.afterTime())
                  .isPresent()) {
            scanRest.accept(
                new KeyRange(
                    version,
                    range.lastVersion(),
                    range.afterTime(),
                    range.endTime(),
                    /* followsRecord= */ false));
          } else {
            failOperation(operation, gap);
          }
        });
  }

  private boolean visitRecords(List<ChangeRecord> records, Predicate<ChangeRecord> visitor) {
    hasVisitedRecord |= !records.isEmpty();
    operation.reportProgress();
    try {
      for (ChangeRecord record : records) {
        if (!operation.isActive() || !visitor.test(record)) {
          // The record that fills the visitor's page may be large.
          operation.setResultBytes(record.getSerializedSize());
          return false;
        }
      }
      return true;
    } catch (Throwable error) {
      operation.fail(Throwables.toPrintable(error));
      return false;
    }
  }
}
