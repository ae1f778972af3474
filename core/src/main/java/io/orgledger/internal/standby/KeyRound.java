package io.orgledger.internal.standby;

import static io.orgledger.internal.base.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.head.CreationMarkers;
import io.orgledger.internal.head.HeadStore;
import io.orgledger.internal.head.StoredHead;
import io.orgledger.internal.page.Checkpoint;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectNames;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.Standbys;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One round of a key in a standby, in which this process takes the role of its holder. The round's
 * first head put starts it, and any other put ends it. So the head stands for the open log of
 * safety rule 20, and any number of processes may work on a key.
 *
 * <p>A round serves one task at a time. While merges of request ids run, it outlasts its task and
 * can serve the next, so that no record waits for a merge.
 */
final class KeyRound implements Uploader.LogConfirmation {
  private static final long ERASURE_RETRY_NANOS = MILLISECONDS.toNanos(100);
  private static final String PROMOTED_FAILURE =
      "the standby has been promoted, and its replicas are running";

  private final Replication replication;
  private final StoreClient store;
  private final StateStore states;
  private final String key;
  private final Runnable onClosed;
  private final long nonce;
  private @Nullable StoredHead stored;
  private Head source = Head.newBuilder().setIdsHaveRounds(true).build();
  private KeyState state;
  private long round;
  private boolean hasMarker;

  /** Gets the outcome of the current task. Null while the round only waits for merges. */
  private @Nullable Consumer<Outcome> onTaskEnded;

  /** Continues the round after the running checkpoint of merges. Null without that checkpoint. */
  private @Nullable Runnable onMergesSaved;

  private boolean isClosed;

  /** How a task has ended. */
  sealed interface Outcome {}

  /** The head has the state. */
  record Saved() implements Outcome {}

  /** Another process has changed the head, so the work must start over. */
  record Conflict() implements Outcome {}

  /** An object of the key is damaged, in either cluster. */
  record Damaged(String reason) implements Outcome {}

  KeyRound(
      Replication replication,
      StoreClient store,
      StateStore states,
      String key,
      Runnable onClosed) {
    this.replication = replication;
    this.store = store;
    this.states = states;
    this.key = key;
    this.onClosed = onClosed;
    nonce = replication.scheduler.getRandom().nextLong();
    state = states.openEmptyState(key);
  }

  /**
   * Starts the first task.
   *
   * @param replacesDamage whether a damaged head opens as an empty state, for {@link #saveCopy}
   */
  void open(boolean replacesDamage, Runnable onOpened, Consumer<Outcome> onEnded) {
    onTaskEnded = onEnded;
    readHead(
        found -> {
          try {
            if (found != null) {
              stored = StoredHead.decode(key, found);
              source = stored.head();
              state = states.openState(key, source.getSnapshot());
            }
          } catch (CorruptObjectException e) {
            if (replacesDamage) {
              openDamagedHead(requireNonNull(found).etag(), onOpened);
            } else {
              end(new Damaged(String.valueOf(e.getMessage())));
            }
            return;
          }
          if (found != null && !source.getIsReplicated()) {
            // Safety rule 56.
            replication.fail(PROMOTED_FAILURE);
            return;
          }
          if (source.getIsFinal()) {
            // Safety rule 63.
            end(new Damaged("a promotion has accepted the loss of its later versions"));
            return;
          }
          // As for an import. No earlier attempt has copied pages under the same names.
          round = Math.max(source.getRound() + 1, replication.scheduler.getWallMillis());
          hasMarker = source.getHasMarker();
          if (state.isErasurePending()) {
            // The process that began the erasure deletes every page while its round lasts.
            putHead(source.getSnapshot(), onOpened);
          } else {
            onOpened.run();
          }
        });
  }

  /** The role is read after the head, so that head is not a holder's (safety rule 56). */
  private void openDamagedHead(String etag, Runnable onOpened) {
    replication.updateStandbyCluster(
        UnaryOperator.identity(),
        () -> {
          if (Standbys.isStandby(replication.getStandbyCluster())) {
            stored = new StoredHead(Head.newBuilder().setIsReplicated(true).build(), etag);
            round = replication.scheduler.getWallMillis();
            onOpened.run();
          } else {
            replication.fail(PROMOTED_FAILURE);
          }
        });
  }

  /** Starts a further task. The head may have changed, which that task's put then shows. */
  void resume(Runnable onResumed, Consumer<Outcome> onEnded) {
    checkInvariant(onTaskEnded == null, "key=%s is already open", key);
    onTaskEnded = onEnded;
    if (onMergesSaved == null) {
      onResumed.run();
    } else {
      onMergesSaved = onResumed;
    }
  }

  long getRound() {
    return round;
  }

  /**
   * Raises this round above those that the primary can reach after {@code primaryRound}, which a
   * clock that is ahead may have chosen. Rounds grow at less than half the rate of milliseconds, so
   * twice the lead lasts until the time of a promotion exceeds them.
   *
   * @return false if that has ended the round, since its running merges need the former number
   */
  boolean tryRaiseRound(long primaryRound) {
    long minRound = 2 * primaryRound - replication.scheduler.getWallMillis() + 1;
    if (minRound > round && state.hasMerges()) {
      end(new Conflict());
      return false;
    }
    round = Math.max(round, minRound);
    return true;
  }

  /** Returns an uploader of pages whose puts this round fences. */
  Uploader createUploader() {
    return new Uploader(store, this);
  }

  KeyState getState() {
    return state;
  }

  /** Replaces the state by a copy of the primary's, which was read from {@code primaryHead}. */
  void saveCopy(Head primaryHead, Snapshot snapshot) {
    if (!tryRaiseRound(primaryHead.getRound())) {
      return;
    }
    try {
      state = states.openState(key, snapshot);
    } catch (CorruptObjectException e) {
      end(new Damaged(String.valueOf(e.getMessage())));
      return;
    }
    source = primaryHead;
    boolean hasOldPages = stored != null;
    saveState(hasOldPages ? () -> states.collectPages(key, this::finishWork) : this::finishWork);
  }

  /** Saves the changes of {@link #getState}, and ends the task. */
  void saveChanges() {
    saveState(this::finishWork);
  }

  /** Like {@link #saveChanges}, but leaves any erasure to a later task. */
  void saveOnlyChanges() {
    saveState(this::finishTask);
  }

  /** Starts this round, so that all unreachable pages are of earlier ones, and deletes those. */
  void sweepPages() {
    if (state.getVersion() == 0) {
      // The head is absent or damaged. The key's next copy deletes its pages.
      end(new Saved());
    } else {
      putHead(source.getSnapshot(), () -> states.collectPages(key, this::finishWork));
    }
  }

  /** Ends the task without changes, after the work that an interrupted round has left. */
  void finishWork() {
    if (state.isErasurePending()) {
      advanceErasure();
    } else if (stored == null || hasMarker) {
      finishTask();
    } else if (stored.head().getPutCount() == 1 && stored.head().getNonce() == nonce) {
      CreationMarkers.putMarker(store, key, /* hedgeDelayNanos= */ 0, this::finishTask);
    } else {
      CreationMarkers.ensureMarker(store, key, this::finishTask);
    }
  }

  private void finishTask() {
    // A promotion leaves the merges to the key's next holder.
    if (state.hasMerges() && !Progress.isFrozen(replication.getProgress())) {
      state.runAfterMerges(this::saveMerges);
      reportOutcome(new Saved());
    } else {
      end(new Saved());
    }
  }

  /** If a task runs, its checkpoint or its end publishes the merges instead. */
  private void saveMerges() {
    if (onTaskEnded == null && onMergesSaved == null && !isClosed) {
      onMergesSaved = this::finishTask;
      saveCheckpoint(
          () -> {
            Runnable next = requireNonNull(onMergesSaved);
            onMergesSaved = null;
            next.run();
          });
    }
  }

  private void reportOutcome(Outcome outcome) {
    Consumer<Outcome> callback = onTaskEnded;
    onTaskEnded = null;
    if (callback != null) {
      callback.accept(outcome);
    }
  }

  /** A page can be absent because another process has replaced the head. */
  void handlePageFailure(PageFailure failure) {
    confirmOpen(isOpen -> end(isOpen ? new Damaged(failure.reason()) : new Conflict()));
  }

  /** Ends the task and the round. */
  void end(Outcome outcome) {
    isClosed = true;
    state.discard();
    onClosed.run();
    reportOutcome(outcome);
  }

  @Override
  public void confirmOpen(Consumer<Boolean> callback) {
    readHead(found -> callback.accept(found == null ? stored == null : isOwnHead(found)));
  }

  private boolean isOwnHead(Found found) {
    try {
      return (stored != null && stored.etag().equals(found.etag()))
          || StoredHead.decode(key, found).head().getNonce() == nonce;
    } catch (CorruptObjectException reportedByNextRound) {
      return false;
    }
  }

  private void readHead(Consumer<@Nullable Found> callback) {
    store.get(
        GetRequest.of(ObjectNames.getHeadName(key)),
        result -> callback.accept(result instanceof Found found ? found : null));
  }

  private void saveState(Runnable onSaved) {
    Runnable save = () -> updateScheduleMarkers(() -> saveCheckpoint(onSaved));
    if (stored == null || hasMarker) {
      save.run();
    } else {
      CreationMarkers.ensureMarker(
          store,
          key,
          () -> {
            hasMarker = true;
            save.run();
          });
    }
  }

  /** As for an imported key, these markers get the key a holder after the promotion. */
  private void updateScheduleMarkers(Runnable next) {
    String oldName =
        findScheduleMarker(
            stored == null ? 0 : stored.head().getSnapshot().getBuffer().getNextDueMillis());
    String newName = findScheduleMarker(state.getNextDueMillis());
    if (Objects.equals(oldName, newName)) {
      next.run();
      return;
    }
    Runnable putMarker = newName == null ? next : () -> store.put(newName, ByteString.EMPTY, next);
    // A due marker stays, since a delayed deletion could remove a later one and so a key's timers.
    if (ObjectNames.getPauseMarkerName(key).equals(oldName)) {
      store.deleteAll(List.of(ObjectNames.getPauseMarkerName(key)), putMarker);
    } else {
      putMarker.run();
    }
  }

  private @Nullable String findScheduleMarker(long dueMillis) {
    if (dueMillis == OperationRunner.PAUSED_DUE_MILLIS) {
      return ObjectNames.getPauseMarkerName(key);
    }
    return dueMillis == 0 ? null : ObjectNames.getDueMarkerName(key);
  }

  private void saveCheckpoint(Runnable onSaved) {
    state.prepareCheckpoint(
        round,
        result -> {
          if (result instanceof Checkpoint checkpoint) {
            putHead(
                checkpoint.snapshot(),
                () -> {
                  checkpoint.onSaved().run();
                  onSaved.run();
                });
          } else {
            handlePageFailure((PageFailure) result);
          }
        });
  }

  /** Takes the next step of the erasure (safety rule 55). */
  private void advanceErasure() {
    KeyState.ErasureStep step = state.advanceErasure(round);
    if (step instanceof KeyState.SaveCheckpoint) {
      saveCheckpoint(this::finishWork);
      return;
    }
    if (step instanceof KeyState.PurgeLogs purge) {
      // A standby has no logs.
      purge.onPurged().run();
    }
    replication.scheduler.schedule(
        ERASURE_RETRY_NANOS,
        () ->
            confirmOpen(
                isOpen -> {
                  if (isOpen) {
                    finishWork();
                  } else {
                    end(new Conflict());
                  }
                }));
  }

  private void putHead(Snapshot snapshot, Runnable onStored) {
    long dueMillis = snapshot.getBuffer().getNextDueMillis();
    new HeadStore(store, replication.scheduler.getRandom())
        .replicateKey(
            stored,
            source,
            Head.newBuilder()
                .setKey(key)
                .setRound(round)
                .setNonce(nonce)
                .setHasMarker(hasMarker)
                .setSnapshot(snapshot),
            dueMillis == OperationRunner.PAUSED_DUE_MILLIS ? 0 : dueMillis,
            head -> {
              if (head == null) {
                end(new Conflict());
              } else {
                stored = head;
                onStored.run();
              }
            });
  }
}
