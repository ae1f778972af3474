package io.orgledger.internal.fsck;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.head.HeadPrefix;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.page.PageAuditor;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks heads, the pages that they reach, and the replay of each key from its log. */
final class KeyChecker {
  private static final Pattern PARTITION_DIGITS = Pattern.compile("[0-9a-f]{2}");
  private static final String NOT_A_HEAD = "not the name of a head";

  private static final int NAME_OVERHEAD_BYTES = 56;

  private final CheckRun run;
  private final LogChecker logs;
  private final PagedStateStore stateStore;
  private final StoredKeyLoader loader;
  private final DueEntryChecker dueEntries;

  // Separate budgets, since a listing is held while its keys wait for their reservations.
  private final MemoryBudget.Account listingAccount;
  private final MemoryBudget.Account pageAccount;
  private final MemoryBudget.Account headAccount;

  /** The heap of the latest partition's names. Hashes make all partitions similar. */
  private long listingBytes;

  KeyChecker(CheckRun run, LogChecker logs, long memoryBytes) {
    listingAccount =
        new MemoryBudget(memoryBytes / 2).getAccount("listings", MemoryBudget.Priority.REQUEST);
    pageAccount =
        new MemoryBudget(memoryBytes / 2).getAccount("pages", MemoryBudget.Priority.REQUEST);
    headAccount =
        new MemoryBudget(memoryBytes / 2).getAccount("heads", MemoryBudget.Priority.REQUEST);
    this.run = run;
    this.logs = logs;
    stateStore =
        new PagedStateStore(
            run.scheduler, run.store, run.store, new Metrics(), StateSettings.DEFAULT);
    loader = new StoredKeyLoader(run.store, stateStore);
    dueEntries = new DueEntryChecker(run, loader);
  }

  /** Checks the keys whose hash starts with {@code digits}. */
  void checkPartition(String digits, int parallelism, Runnable onDone) {
    listingAccount.reserveAsync(
        listingBytes,
        run.scheduler::execute,
        reservation ->
            listPartition(
                digits,
                (headNames, pageNames) -> {
                  listingBytes =
                      Stream.concat(headNames.stream(), pageNames.stream())
                          .mapToLong(name -> name.length() + (long) NAME_OVERHEAD_BYTES)
                          .sum();
                  reservation.resize(listingBytes);
                  checkObjects(
                      headNames,
                      pageNames,
                      parallelism,
                      () -> {
                        reservation.release();
                        dueEntries.forgetPartition(digits);
                        onDone.run();
                      });
                }));
  }

  /** Lists the heads last, since each precedes its creation marker. */
  private void listPartition(String digits, BiConsumer<List<String>, List<String>> callback) {
    run.listObjects(
        ObjectNames.PAGE_PREFIX + digits,
        pageNames ->
            run.listObjects(
                ObjectNames.CREATION_MARKER_PREFIX + digits,
                markerNames ->
                    run.listObjects(
                        ObjectNames.HEAD_PREFIX + digits,
                        headNames -> {
                          reportDeletedHeads(markerNames, Set.copyOf(headNames));
                          callback.accept(headNames, pageNames);
                        })));
  }

  private void reportDeletedHeads(List<String> markerNames, Set<String> headNames) {
    for (String key :
        ObjectNames.parseMarkerNames(ObjectNames.CREATION_MARKER_PREFIX, markerNames)) {
      String headName = ObjectNames.getHeadName(key);
      if (!headNames.contains(headName) && !logs.willReportMissingHead(key)) {
        run.report(Finding.Kind.MISSING, headName, "key " + key + " has a creation marker");
      }
    }
  }

  /** Reports the objects that no partition lists, since their names do not start with a hash. */
  void checkUnpartitionedNames(Runnable onDone) {
    checkUnpartitionedNames(
        ObjectNames.HEAD_PREFIX,
        null,
        NOT_A_HEAD,
        () ->
            checkUnpartitionedNames(
                ObjectNames.PAGE_PREFIX, null, "not the name of a page", onDone));
  }

  private void checkUnpartitionedNames(
      String prefix, @Nullable String token, String detail, Runnable onDone) {
    run.store.listPage(
        prefix,
        token,
        page -> {
          for (String name : page.names()) {
            if (!PARTITION_DIGITS.matcher(name.substring(prefix.length())).lookingAt()) {
              run.report(Finding.Kind.UNREFERENCED, name, detail);
            }
          }
          if (page.continuationToken() == null) {
            onDone.run();
          } else {
            checkUnpartitionedNames(prefix, page.continuationToken(), detail, onDone);
          }
        });
  }

  private void checkObjects(
      List<String> headNames, List<String> pageNames, int parallelism, Runnable onDone) {
    run.pageCount += pageNames.size();
    Map<String, List<String>> pagesByPrefix = new TreeMap<>();
    for (String name : pageNames) {
      String prefix = name.substring(0, name.lastIndexOf('/') + 1);
      pagesByPrefix.computeIfAbsent(prefix, unused -> new ArrayList<>()).add(name);
    }
    BiConsumer<String, Runnable> checkHead =
        (headName, next) -> {
          if (!ObjectNames.isHeadName(headName)) {
            run.report(Finding.Kind.UNREFERENCED, headName, NOT_A_HEAD);
            next.run();
            return;
          }
          String key = ObjectNames.parseHeadName(headName);
          List<String> keyPages = pagesByPrefix.remove(ObjectNames.getPagePrefix(key));
          new KeyCheck(key, keyPages == null ? List.of() : keyPages, next).start();
        };
    Runnable reportHeadless =
        () -> {
          pagesByPrefix.values().stream()
              .flatMap(List::stream)
              .forEach(name -> run.report(Finding.Kind.UNREFERENCED, name, "its key has no head"));
          onDone.run();
        };
    run.runAll(headNames, parallelism, checkHead, reportHeadless);
  }

  /** The check of one key, whose {@code listedPages} were listed before its head is read. */
  private final class KeyCheck {
    private final String key;
    private final String headName;
    private final List<String> listedPages;
    private final ReadReservation memory = new ReadReservation(headAccount, run.scheduler);
    private final Runnable onDone;

    KeyCheck(String key, List<String> listedPages, Runnable onDone) {
      this.key = key;
      this.headName = ObjectNames.getHeadName(key);
      this.listedPages = listedPages;
      this.onDone =
          () -> {
            memory.release();
            onDone.run();
          };
    }

    void start() {
      run.keyCount += DueIndex.isIndexKey(key) ? 0 : 1;
      logs.markHeadSeen(key);
      auditPages(
          (head, audit) -> {
            if (audit.failures().isEmpty()) {
              checkGarbage(head, audit);
            } else {
              auditPages((laterHead, later) -> reportRepeatedFailures(laterHead, audit, later));
            }
          });
    }

    private void auditPages(BiConsumer<Head, PageAuditor.Audit> callback) {
      HeadPrefix.readHead(
          run.store,
          key,
          /* knownEtag= */ null,
          memory,
          result -> {
            if (!(result instanceof Found found)) {
              run.report(Finding.Kind.MISSING, headName, "deleted during the check");
              onDone.run();
              return;
            }
            try {
              Head head = StoredHead.decode(key, found).head();
              pageAccount.reserveAsync(
                  PageAuditor.estimateVerificationBytes(key, head.getSnapshot()),
                  run.scheduler::execute,
                  reservation -> verifyPages(head, reservation, callback));
            } catch (CorruptObjectException e) {
              run.reportCorruption(headName, e);
              onDone.run();
            }
          });
    }

    private void verifyPages(
        Head head,
        MemoryBudget.Reservation reservation,
        BiConsumer<Head, PageAuditor.Audit> callback) {
      try {
        stateStore.verifyPages(
            key,
            head.getSnapshot(),
            audit -> {
              reservation.release();
              callback.accept(head, audit);
            });
      } catch (CorruptObjectException e) {
        throw new IllegalStateException("key " + key + ": a validated snapshot is invalid", e);
      }
    }

    /** A checkpoint may delete a page after the head is read, but no later head references it. */
    private void reportRepeatedFailures(
        Head head, PageAuditor.Audit earlier, PageAuditor.Audit later) {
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
      checkGarbage(head, later);
    }

    private void checkGarbage(Head head, PageAuditor.Audit audit) {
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
          () -> dueEntries.checkHead(head, memory, () -> checkReplay(head.getLogId())));
    }

    private void checkReplay(long logId) {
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
