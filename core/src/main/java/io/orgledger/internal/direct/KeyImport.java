package io.orgledger.internal.direct;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.api.ImportTransaction;
import io.orgledger.api.Limits;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.StoreWriter.ImportStatus;
import io.orgledger.internal.execution.ImportedState;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.head.CreationMarkers;
import io.orgledger.internal.head.EndedRound;
import io.orgledger.internal.head.HeadStore;
import io.orgledger.internal.head.StoredKeyLoader.Loaded;
import io.orgledger.internal.head.VacantState;
import io.orgledger.internal.log.ExternalSealer;
import io.orgledger.internal.log.RootRegister;
import io.orgledger.internal.log.RootRegister.StoredRoot;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.proto.StreamBatch;
import io.orgledger.internal.standby.CopyRequest;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.SlotScan;
import io.orgledger.internal.stream.SlotStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Imports one key: its pages first, then its head with a conditional put, which makes the import
 * atomic. It creates a key that has never had a head, or replaces a {@linkplain VacantState vacant}
 * key whose round has ended. The key is read beforehand, so that a repeated import writes nothing.
 */
final class KeyImport {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** Far above the time after which a running holder ends the round of an idle vacant key. */
  private static final long HOLDER_TIMEOUT_NANOS = SECONDS.toNanos(8);

  /**
   * The heap of the smallest entries and of their parsed source, relative to their size. It is
   * reserved only until the content is built, and can be measured.
   */
  private static final int CONTENT_HEAP_FACTOR = 48;

  /** The copies of a batch of ids that is being written to pages, and the largest batch. */
  private static final int BATCH_COPY_COUNT = 3;

  private static final long MAX_BATCH_BYTES = 16 << 20;

  private final StoreOperation<ImportStatus> operation;
  private final String key;
  private final ImportedState.Content content;
  private final @Nullable RestoreMarker restoreMarker;

  /**
   * The roots of the key's log and its primary log when the wait for the end of its round began.
   */
  private @Nullable String awaitedRootEtag;

  private long waitDeadlineNanos;

  /** An unstarted reserved round needs the seals of two logs. */
  private final Set<Long> sealedLogIds = new HashSet<>();

  private long loadedVersion;

  private KeyImport(
      StoreOperation<ImportStatus> operation,
      String key,
      ImportedState.Content content,
      @Nullable RestoreMarker restoreMarker) {
    this.operation = operation;
    this.key = key;
    this.content = content;
    this.restoreMarker = restoreMarker;
  }

  static void importKey(
      StoreOperation<ImportStatus> operation,
      String key,
      long expectedBytes,
      Consumer<ImportTransaction> function,
      @Nullable RestoreMarker restoreMarker) {
    createContent(
        operation,
        key,
        expectedBytes,
        transaction -> {
          if (restoreMarker != null) {
            transaction.setRestoreMark(restoreMarker.getLossyRestoreMillis());
          }
          function.accept(transaction);
        },
        content -> new KeyImport(operation, key, content, restoreMarker).loadKey());
  }

  /** Completes {@code operation} without a store request. */
  static void validateContent(
      StoreOperation<ImportStatus> operation,
      String key,
      long expectedBytes,
      Consumer<ImportTransaction> function) {
    createContent(
        operation,
        key,
        expectedBytes,
        function,
        content -> operation.complete(ImportStatus.CREATED));
  }

  /** Runs {@code function} off the event loop, where a large key would make others time out. */
  private static void createContent(
      StoreOperation<ImportStatus> operation,
      String key,
      long expectedBytes,
      Consumer<? super ImportedState> function,
      Consumer<ImportedState.Content> next) {
    KeyState emptyState = operation.session.states.openEmptyState(key);
    RequestSpool requests = new RequestSpool();
    RequestSpool oldRequests = new RequestSpool();
    Supplier<ImportedState.Content> runFunction =
        () -> {
          long nowMillis = operation.scheduler.getWallMillis();
          var transaction =
              new ImportedState(
                  key,
                  emptyState,
                  nowMillis,
                  operation.session.client.getFeatureLevel(),
                  requests,
                  oldRequests);
          try {
            function.accept(transaction);
          } finally {
            requests.finishAdding();
            oldRequests.finishAdding();
          }
          return transaction.finish();
        };
    Consumer<ImportedState.Content> onCreated =
        content -> {
          long entryBytes = content.entryHeapBytes();
          long idBytes = requests.getSizeBytes() + oldRequests.getSizeBytes();
          operation.resizeReservation(
              entryBytes
                  + requests.getHeapBytes()
                  + oldRequests.getHeapBytes()
                  + Math.min(entryBytes, Limits.MAX_VALUE_BYTES)
                  + BATCH_COPY_COUNT * Math.min(idBytes, MAX_BATCH_BYTES));
          next.accept(content);
        };
    operation.reserveBytes(
        CONTENT_HEAP_FACTOR * Math.max(0, Math.min(expectedBytes, Limits.MAX_STATE_BYTES)),
        () -> operation.runCallback(runFunction, onCreated));
  }

  private void loadKey() {
    operation.reportProgress();
    // A new head would hide the writes that a log has for a head that was deleted from outside.
    UnmarkedKeyCheck.loadCheckedKey(operation, key, /* requiresAllLogs= */ true, this::inspectKey);
  }

  private void inspectKey(StoredKey stored) {
    Loaded loaded = stored.loaded;
    if (loaded == null) {
      createKey(EndedRound.ofAbsentHead(key), /* previousVersion= */ 0, List.of());
      return;
    }
    loadedVersion = stored.state.getVersion();
    stored.read(
        (view, pins) -> Optional.ofNullable(VacantState.findRejections(stored.state, pins)),
        rejections -> {
          if (rejections.isEmpty()) {
            compareImport(stored);
          } else if (includesContent(rejections.get())) {
            completeUnchanged(/* hasContent= */ true);
          } else if (loaded.endedRound() != null) {
            createKey(loaded.endedRound(), stored.state.getVersion(), rejections.get());
          } else {
            waitForRoundEnd(Objects.requireNonNull(loaded.root()));
          }
        });
  }

  /** Ignores what an export can lack: the results of expired ids, rounds and submission tags. */
  private boolean includesContent(List<StoredRequest> storedRejections) {
    Iterable<StoredRequest> imported = content.rejections();
    UnaryOperator<StoredRequest> normalize = request -> request.withoutResult().withoutOrigin();
    return imported != null
        && StreamSupport.stream(imported.spliterator(), false)
            .map(normalize)
            .allMatch(Set.copyOf(storedRejections.stream().map(normalize).toList())::contains);
  }

  /**
   * A seal interrupts all keys of a replica, so it needs a replica that makes no commit after a
   * liveness challenge. Only a replica's primary log answers that.
   */
  private void waitForRoundEnd(StoredRoot root) {
    long logId = root.root().getLogId();
    if (LogIds.isPrimary(logId)) {
      waitForRoundEnd(root, root);
    } else {
      new ExternalSealer(operation.session.client, "import")
          .readRoot(
              LogIds.getPrimaryId(logId),
              primaryRoot -> waitForRoundEnd(root, primaryRoot),
              operation::failAsCorrupt);
    }
  }

  private void waitForRoundEnd(StoredRoot root, StoredRoot primaryRoot) {
    String rootEtag = root.etag() + " " + primaryRoot.etag();
    long nowNanos = operation.scheduler.getNanos();
    if (awaitedRootEtag == null) {
      awaitedRootEtag = rootEtag;
      operation.session.challenges.issueChallenge(
          () -> {
            waitDeadlineNanos = operation.scheduler.getNanos() + HOLDER_TIMEOUT_NANOS;
            loadKey();
          });
    } else if (nowNanos - waitDeadlineNanos < 0) {
      operation.scheduler.schedule(POLL_INTERVAL_NANOS, this::loadKey);
    } else if (!awaitedRootEtag.equals(rootEtag) || !sealedLogIds.add(root.root().getLogId())) {
      operation.failAsTimeout(
          "it has no saved write, but keeps receiving requests; stop them",
          /* limitedToKey= */ false);
    } else {
      awaitedRootEtag = null;
      sealLog(root);
    }
  }

  private void sealLog(StoredRoot root) {
    StoreClient client = operation.session.client;
    Consumer<List<StreamBatch>> putSeal =
        batches -> new RootRegister(client).sealRoot(root, batches, "import", 0, swap -> loadKey());
    if (root.root().hasAttachment()) {
      new SlotStore(client)
          .fenceSlots(root.root(), new SlotScan.Callback(putSeal, operation::failAsCorrupt));
    } else {
      putSeal.accept(List.of());
    }
  }

  private void createKey(EndedRound ended, long previousVersion, List<StoredRequest> rejections) {
    operation.readKey = null;
    Runnable write = () -> writePages(ended, previousVersion, rejections);
    if (restoreMarker == null) {
      write.run();
    } else {
      operation.runCallback(() -> restoreMarker.markCluster(content), write);
    }
  }

  private void writePages(EndedRound ended, long previousVersion, List<StoredRequest> rejections) {
    operation.startWriting(ObjectNames.getPagePrefix(key));
    // Nobody collects pages of the next round while this head is current, and anybody may later.
    operation.session.states.buildSnapshot(
        key,
        ended.getRound() + 1,
        content.imageFactory().createImage(previousVersion + 1, rejections),
        operation::reportProgress,
        snapshot -> putMarker(() -> putHead(ended, snapshot)),
        failure -> handlePageFailure(ended.getRound() + 1, failure.reason()));
  }

  private void handlePageFailure(long round, String reason) {
    new ImportConfirmation(operation.session.client, key, round)
        .confirmOpen(
            isOpen -> {
              if (isOpen) {
                operation.failAsCorrupt(reason);
              } else {
                restartImport();
              }
            });
  }

  /**
   * Follows another head's put. A store that accepts {@code If-Match} for an absent object may have
   * stored pages of this attempt after an erasure. Those that the head reaches stay, since this
   * import's head may have landed before a takeover replaced it.
   */
  private void restartImport() {
    operation.reportProgress();
    operation.session.states.collectPages(key, this::loadKey);
  }

  /**
   * Precedes the head, so that no interruption leaves a paused key that nobody reports, or timers
   * that nobody runs.
   */
  private void putMarker(Runnable next) {
    if (content.nextDueMillis() == OperationRunner.PAUSED_DUE_MILLIS) {
      putMarker(ObjectNames.getPauseMarkerName(key), next);
    } else if (content.nextDueMillis() != 0) {
      putMarker(ObjectNames.getDueMarkerName(key), next);
    } else {
      next.run();
    }
  }

  private void putMarker(String name, Runnable next) {
    operation.startWriting(name);
    operation.session.client.put(name, ByteString.EMPTY, next);
  }

  private void putHead(EndedRound ended, Snapshot snapshot) {
    operation.startWriting(ObjectNames.getHeadName(key));
    // Rounds grow far more slowly than milliseconds, so no source of this content has reached it.
    long minRound = operation.scheduler.getWallMillis();
    new HeadStore(operation.session.client, operation.scheduler.getRandom())
        .importKey(
            ended,
            minRound,
            snapshot,
            content.nextDueMillis() == OperationRunner.PAUSED_DUE_MILLIS
                ? 0
                : content.nextDueMillis(),
            head -> {
              if (head != null) {
                completeCreation(head.getBaseVersion());
              } else {
                restartImport();
              }
            });
  }

  private void completeCreation(long version) {
    Runnable complete = () -> notifyStandbys(version, ImportStatus.CREATED);
    if (CreationMarkers.isEnabled(operation.session.client)) {
      operation.startWriting(ObjectNames.getCreationMarkerName(key));
      CreationMarkers.putMarker(operation.session.client, key, /* hedgeDelayNanos= */ 0, complete);
    } else {
      complete.run();
    }
  }

  private void compareImport(StoredKey stored) {
    stored.read(
        (view, pins) -> view.findImportHash(),
        hash -> {
          if (hash.isEmpty() && content.rejections() != null) {
            compareRejections(stored, 0, new ArrayList<>());
          } else {
            completeUnchanged(
                hash.stream()
                    .anyMatch(
                        value ->
                            value == content.contentHash()
                                || value == content.previousContentHash()));
          }
        });
  }

  /**
   * Vacant content leaves no hash. The key has its rejections or, once those have expired, records
   * that its first versions were rejections.
   */
  private void compareRejections(StoredKey stored, long cursor, List<StoredRequest> earlyRequests) {
    stored.read(
        (view, pins) -> stored.state.scanRequests(cursor, pins),
        batch -> {
          batch.requests().stream()
              .filter(request -> request.version() <= content.version())
              .forEach(earlyRequests::add);
          if (batch.nextCursor().isPresent()) {
            operation.scheduler.execute(
                () -> compareRejections(stored, batch.nextCursor().getAsLong(), earlyRequests));
          } else {
            completeUnchanged(
                earlyRequests.isEmpty()
                    ? stored.state.findVacantVersion() >= content.version()
                    : includesContent(earlyRequests));
          }
        });
  }

  private void completeUnchanged(boolean hasContent) {
    Runnable complete =
        hasContent
            ? () -> notifyStandbys(loadedVersion, ImportStatus.ALREADY_IMPORTED)
            : () -> operation.complete(ImportStatus.CONFLICT);
    if (hasContent && CreationMarkers.isEnabled(operation.session.client)) {
      // An earlier import may have been interrupted between the head and the marker.
      operation.startWriting(ObjectNames.getCreationMarkerName(key));
      CreationMarkers.ensureMarker(operation.session.client, key, complete);
    } else {
      complete.run();
    }
  }

  private void notifyStandbys(long version, ImportStatus status) {
    operation.reportProgress();
    operation.session.importNotifier.notifyStandbys(
        new CopyRequest(key, version),
        () -> operation.complete(status),
        reason ->
            operation.fail(
                new OrgledgerException(OrgledgerException.Reason.STOPPED, reason, null)));
  }
}
