package io.orgledger.internal.state;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.page.Layout;
import io.orgledger.internal.page.Node;
import io.orgledger.internal.page.PageCollector;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.ErasureMark;
import io.orgledger.internal.requestid.IdCompactor;
import io.orgledger.internal.requestid.MergePermits;
import io.orgledger.internal.time.TimeInterval;
import io.orgledger.internal.time.TimeSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the pages of one key are written, merged and deleted. A page is deleted only after
 * the checkpoint that drops it is saved (safety rule 12).
 */
final class PageLifecycle {
  private static final Logger LOGGER = LoggerFactory.getLogger(PageLifecycle.class);

  private final String key;
  private final Scheduler scheduler;
  private final TimeSource timeSource;
  private final PageStore pages;
  private final StateSettings settings;
  private final IdCompactor compactor;
  private final Metrics.Counter collisionCount;

  private final List<Runnable> headPutCallbacks = new ArrayList<>(0);
  private boolean checkpointing;

  /** Whether the running checkpoint has stored all its pages. */
  private boolean checkpointPrepared;

  /** The running checkpoint's writer, until it has ended. */
  private @Nullable CheckpointWriter writer;

  private boolean pagesAbandoned;
  private boolean discarded;
  private boolean mayCollect = true;

  PageLifecycle(
      String key,
      Scheduler scheduler,
      TimeSource timeSource,
      PageStore pages,
      StateSettings settings,
      MergePermits mergePermits,
      Metrics.Counter collisionCount) {
    this.key = key;
    this.scheduler = scheduler;
    this.timeSource = timeSource;
    this.pages = pages;
    this.settings = settings;
    this.collisionCount = collisionCount;
    compactor = new IdCompactor(key, scheduler, pages, settings, mergePermits);
  }

  /** Required for a state whose checkpoints are not saved in the key's head. */
  void disableCollection() {
    mayCollect = false;
  }

  int getHeadBufferBytes() {
    return settings.headBufferBytes();
  }

  /** Returns the size of the newest values that a checkpoint leaves in the buffer. */
  int getRetainedLimitBytes() {
    return settings.headBufferBytes() / 4;
  }

  IdCompactor getCompactor() {
    return compactor;
  }

  boolean isCheckpointing() {
    return checkpointing;
  }

  /** Starts to remove erased results from the runs; returns whether a checkpoint is due. */
  boolean rewriteErasedRuns(long round, long erasedVersion, Layout layout) {
    if (!checkpointing) {
      compactor.startMerges(round, erasedVersion, layout);
    }
    return compactor.hasOutputs();
  }

  /**
   * Deletes all unreferenced pages if that completes {@code erasure}, and then passes {@code
   * onReady} the completed erasure that the checkpoint must record.
   */
  void beginCheckpoint(
      long round, @Nullable ErasureProgress erasure, Consumer<ErasureMark> onReady) {
    checkInvariant(!checkpointing, "key %s: the previous checkpoint is not saved", key);
    checkpointing = true;
    checkpointPrepared = false;
    pagesAbandoned = false;
    long erasedVersion = erasure == null ? 0 : erasure.getCompletableVersion();
    if (erasure == null || erasedVersion == 0) {
      onReady.accept(erasure == null ? ErasureMark.getDefaultInstance() : erasure.getCompleted());
      return;
    }
    getCollector()
        .collectAll(
            round,
            compactor::listUnpublishedPages,
            collected -> {
              ErasureMark.Builder completed = erasure.getCompleted().toBuilder();
              TimeInterval time = timeSource.readTime();
              if (collected && time.isBounded()) {
                completed.setVersion(erasedVersion).setTimeMillis(time.latestMillis());
              } else {
                erasure.setPurgedVersion(0);
              }
              onReady.accept(completed.build());
            });
  }

  /** Writes the pages of the checkpoint that has begun. A failure ends that checkpoint. */
  void writePages(
      long round,
      CheckpointWriter.Capture capture,
      Consumer<CheckpointWriter.Result> onWritten,
      Consumer<PageFailure> onFailure) {
    Consumer<CheckpointWriter.Result> finishWrite =
        result -> {
          writer = null;
          checkpointPrepared = true;
          collectIfAbandoned();
          onWritten.accept(result);
        };
    Consumer<PageFailure> failWrite =
        failure -> {
          writer = null;
          checkpointing = false;
          getCollector().collectFromHead();
          onFailure.accept(failure);
        };
    writer =
        new CheckpointWriter(
            key, round, scheduler, pages, settings, compactor, capture, finishWrite, failWrite);
    writer.start(() -> discarded || pagesAbandoned);
  }

  boolean tryStopRewrite() {
    return writer != null && writer.tryStopRewrite();
  }

  void requestPartialCheckpoint() {
    if (writer != null) {
      writer.requestPartialCheckpoint();
    }
  }

  void abandonPages() {
    pagesAbandoned = true;
  }

  /**
   * Ends the checkpoint once the head has {@code saved} in place of {@code previous}.
   *
   * @param clearedRoot the tree that a clear has hidden, or an empty one
   */
  void completeCheckpoint(
      long round,
      long erasedVersion,
      Layout previous,
      CheckpointWriter.Result saved,
      Node clearedRoot) {
    checkpointing = false;
    Layout layout = saved.layout();
    reportCollisions(layout.collisions().getCount() - previous.collisions().getCount());
    pages.delete(saved.droppedPages());
    compactor.startMerges(round, erasedVersion, layout);
    if (mayCollect
        && round > 1
        && scheduler.getRandom().nextInt(settings.collectionPeriod()) == 0) {
      getCollector().collectEarlierRounds(round, layout);
    }
    mayCollect = false;
    getCollector().deleteTree(clearedRoot);
    runHeadPutCallbacks();
  }

  /**
   * Runs {@code task} once no checkpoint's head put has an unknown outcome. Until then, anyone may
   * already have collected the pages that it drops.
   */
  void runAfterHeadPut(Runnable task, Runnable onWait) {
    if (checkpointing && checkpointPrepared && !discarded) {
      headPutCallbacks.add(task);
      onWait.run();
    } else {
      task.run();
    }
  }

  private void runHeadPutCallbacks() {
    headPutCallbacks.forEach(scheduler::execute);
    headPutCallbacks.clear();
  }

  void discard() {
    discarded = true;
    compactor.stop();
    runHeadPutCallbacks();
    collectIfAbandoned();
  }

  private void reportCollisions(long newCount) {
    if (newCount > 0) {
      collisionCount.add(newCount);
      LOGGER.warn(
          "key \"{}\": {} writes reused the request id of an earlier one",
          Text.escapeForLog(key),
          newCount);
    }
  }

  /** The pages may have been stored after a successor had erased the key and collected its own. */
  private void collectIfAbandoned() {
    if (discarded && checkpointing && checkpointPrepared) {
      getCollector().collectFromHead();
    }
  }

  private PageCollector getCollector() {
    return new PageCollector(pages, key);
  }
}
