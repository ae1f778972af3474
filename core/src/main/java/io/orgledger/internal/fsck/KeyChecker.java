package io.orgledger.internal.fsck;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.head.HeadPrefix;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.log.LogReaderCache;
import io.orgledger.internal.page.PageAuditor;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Checks heads, the pages that they reach, and the replay of each key from its log. */
final class KeyChecker {
  private final CheckRun run;
  private final LogChecker logs;
  private final PagedStateStore stateStore;
  private final StoredKeyLoader loader;
  private final DueEntryChecker dueEntries;

  // Separate budgets, since a head is held while its pages wait for their reservation.
  private final MemoryBudget.Account pageAccount;
  private final MemoryBudget.Account headAccount;

  KeyChecker(CheckRun run, LogChecker logs, LogReaderCache logReaders, long memoryBytes) {
    pageAccount =
        new MemoryBudget(memoryBytes / 2).getAccount("pages", MemoryBudget.Priority.REQUEST);
    headAccount =
        new MemoryBudget(memoryBytes / 2).getAccount("heads", MemoryBudget.Priority.REQUEST);
    this.run = run;
    this.logs = logs;
    stateStore =
        new PagedStateStore(
            run.scheduler, run.store, run.store, new Metrics(), StateSettings.DEFAULT);
    loader = new StoredKeyLoader(run.store, stateStore, logReaders);
    dueEntries = new DueEntryChecker(run, loader);
  }

  void checkKey(KeyInventory.ListedKey listed, Runnable onDone) {
    new KeyCheck(listed, onDone).start();
  }

  /** The check of one key, whose {@code listedPages} were listed before its head is read. */
  private final class KeyCheck {
    private final String key;
    private final String headName;
    private final List<String> listedPages;
    private final ReadReservation memory = new ReadReservation(headAccount, run.scheduler);
    private final Runnable onDone;

    /** False while the key is only known from its creation marker. */
    private boolean hasHadHead;

    KeyCheck(KeyInventory.ListedKey listed, Runnable onDone) {
      this.key = listed.key();
      this.headName = ObjectNames.getHeadName(key);
      this.listedPages = listed.pageNames();
      if (listed.hasHead()) {
        recordHead();
      }
      this.onDone =
          () -> {
            memory.release();
            onDone.run();
          };
    }

    private void recordHead() {
      if (!hasHadHead) {
        hasHadHead = true;
        run.keyCount += DueIndex.isIndexKey(key) ? 0 : 1;
        logs.markHeadSeen(key);
      }
    }

    /** A head precedes its creation marker, and is read after that marker was listed. */
    private void reportAbsentHead() {
      if (hasHadHead) {
        run.report(Finding.Kind.MISSING, headName, "deleted during the check");
        return;
      }
      if (!logs.willReportMissingHead(key)) {
        run.report(Finding.Kind.MISSING, headName, "key " + key + " has a creation marker");
      }
      listedPages.forEach(run::reportHeadlessPage);
    }

    void start() {
      auditPages(
          (stored, audit) -> {
            if (audit.failures().isEmpty()) {
              checkGarbage(stored, audit);
            } else {
              auditPages((laterHead, later) -> reportRepeatedFailures(laterHead, audit, later));
            }
          });
    }

    private void auditPages(BiConsumer<StoredHead, PageAuditor.Audit> callback) {
      HeadPrefix.readHead(
          run.store,
          key,
          /* knownEtag= */ null,
          memory,
          result -> {
            if (!(result instanceof Found found)) {
              reportAbsentHead();
              onDone.run();
              return;
            }
            recordHead();
            try {
              StoredHead stored = StoredHead.decode(key, found);
              pageAccount.reserveAsync(
                  PageAuditor.estimateVerificationBytes(key, stored.head().getSnapshot()),
                  run.scheduler::execute,
                  reservation -> verifyPages(stored, reservation, callback));
            } catch (CorruptObjectException e) {
              run.reportCorruption(headName, e);
              onDone.run();
            }
          });
    }

    private void verifyPages(
        StoredHead stored,
        MemoryBudget.Reservation reservation,
        BiConsumer<StoredHead, PageAuditor.Audit> callback) {
      try {
        stateStore.verifyPages(
            key,
            stored.head().getSnapshot(),
            audit -> {
              reservation.release();
              callback.accept(stored, audit);
            });
      } catch (CorruptObjectException e) {
        throw new IllegalStateException("key " + key + ": a validated snapshot is invalid", e);
      }
    }

    /** A checkpoint may delete a page after the head is read, but no later head references it. */
    private void reportRepeatedFailures(
        StoredHead stored, PageAuditor.Audit earlier, PageAuditor.Audit later) {
      later
          .failures()
          .forEach(
              (name, failure) -> {
                if (!failure.absent()) {
                  run.report(Finding.Kind.CORRUPT, name, failure.reason());
                } else if (earlier.failures().containsKey(name)) {
                  run.report(Finding.Kind.MISSING, name, "key " + key + " references it");
                }
              });
      checkGarbage(stored, later);
    }

    private void checkGarbage(StoredHead stored, PageAuditor.Audit audit) {
      Head head = stored.head();
      List<String> collectable = new ArrayList<>();
      for (String name : listedPages) {
        if (audit.isCollectable(name, head.getRound())) {
          collectable.add(name);
        } else if (audit.failures().isEmpty() && !audit.reachableNames().contains(name)) {
          run.report(Finding.Kind.UNREFERENCED, name, "its key is at round " + head.getRound());
        }
      }
      run.collectObjects(
          collectable,
          "its key is at round " + head.getRound(),
          () -> dueEntries.checkHead(head, memory, () -> checkReplay(stored)));
    }

    private void checkReplay(StoredHead stored) {
      loader.checkReplay(
          stored,
          isReplayed -> {
            if (isReplayed) {
              onDone.run();
            } else {
              checkCurrentReplay(stored.head().getLogId());
            }
          });
    }

    private void checkCurrentReplay(long logId) {
      loader.load(
          key,
          memory,
          result -> {
            if (result instanceof StoredKeyLoader.Corrupt corrupt) {
              run.report(Finding.Kind.UNREADABLE, headName, "key " + key + ": " + corrupt.reason());
              if (logId != 0) {
                // The listing of logs has no trace of one whose objects are all missing.
                logs.checkLog(logId, List.of(), onDone);
                return;
              }
            }
            onDone.run();
          });
    }
  }
}
