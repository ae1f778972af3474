package io.orgledger.internal.engine;

import io.orgledger.internal.base.Barrier;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.health.FailedCommit;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.placement.LogIds;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.proto.OwnershipMessage;
import io.orgledger.internal.proto.PrefetchHint;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Root;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.stream.SlotScan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The engines of one process, whose logs open and end together. Confined to the thread of the
 * primary engine.
 */
final class EngineGroup {
  private final Scheduler scheduler;
  private final Membership membership;
  private final LogEngine primary;
  private final List<SecondaryEngine> secondaries = new ArrayList<>();
  private final List<EngineHandle> handles = new ArrayList<>();

  /** The indexes of the engines whose current log has received its keys. */
  private final BitSet joinedIndexes = new BitSet();

  /** The primary log that is opening or open; 0 if there is none. */
  private long currentLogId;

  /** The first of {@code assemblers} is for the primary engine. */
  EngineGroup(
      List<EngineAssembler> assemblers, Membership membership, LogEngine.Listener listener) {
    this.membership = membership;
    scheduler = assemblers.get(0).getScheduler();
    primary = assemblers.get(0).createEngine(/* isPrimary= */ true, createMembership(0), listener);
    handles.add(new EngineHandle.Primary(primary));
    for (int index = 1; index < assemblers.size(); index++) {
      secondaries.add(
          new SecondaryEngine(
              index, assemblers.get(index), assemblers.get(0), createMembership(index), listener));
    }
    handles.addAll(secondaries);
  }

  private Membership createMembership(int index) {
    return new EngineMembership(
        membership,
        index,
        () -> {
          joinedIndexes.set(index);
          if (joinedIndexes.cardinality() == handles.size()) {
            membership.finishJoin();
          }
        });
  }

  int getEngineCount() {
    return handles.size();
  }

  /** Returns an engine, for calls on its own thread. Any thread. */
  LogEngine getEngine(int index) {
    return index == 0 ? primary : secondaries.get(index - 1).getEngine();
  }

  /** Returns the index of the engine that routes the requests of {@code key}. Any thread. */
  int selectEngine(String key) {
    return secondaries.isEmpty() ? 0 : LogIds.selectEngine(Text.computeHash(key), handles.size());
  }

  void start() {
    runTask(LogEngine::start);
    if (!secondaries.isEmpty()) {
      pollSecondaries();
    }
  }

  private void pollSecondaries() {
    Set<Long> suspectedLogIds = new HashSet<>();
    for (Member member : membership.getView().getMembers()) {
      if (member.isLive() && membership.isSuspected(member.logId())) {
        suspectedLogIds.add(member.logId());
      }
    }
    secondaries.forEach(secondary -> secondary.pollEngine(suspectedLogIds));
    scheduler.schedule(SecondaryEngine.POLL_INTERVAL_NANOS, this::pollSecondaries);
  }

  void runTask(Consumer<LogEngine> task) {
    handles.forEach(handle -> handle.runTask(task));
  }

  /** Runs {@code onDone} once {@code step} has run its second argument on every engine. */
  void runStep(BiConsumer<LogEngine, Runnable> step, Runnable onDone) {
    var barrier = new Barrier(onDone);
    handles.forEach(handle -> handle.runStep(step, barrier.addTask()));
    barrier.finishAdding();
  }

  /**
   * Like {@link #runTask}, and runs {@code onDone} after all that the task has sent to the node.
   */
  void runTask(Consumer<LogEngine> task, Runnable onDone) {
    runStep(
        (engine, onEngineDone) -> {
          task.accept(engine);
          onEngineDone.run();
        },
        onDone);
  }

  /** Replaces all logs. They start serving after {@code onOpen}, once the store has all roots. */
  void openLogs(Member self, Runnable onOpen) {
    currentLogId = self.logId();
    joinedIndexes.clear();
    var barrier =
        new Barrier(
            () -> {
              if (currentLogId == self.logId()) {
                onOpen.run();
                runTask(engine -> engine.startServing(self.logId()));
              }
            });
    for (int index = 0; index < handles.size(); index++) {
      handles.get(index).openLog(self.withLogId(self.logId() + index), barrier.addTask());
    }
    barrier.finishAdding();
  }

  void closeLogs() {
    currentLogId = 0;
    runTask(LogEngine::closeLog);
  }

  void submit(Request request, long timeoutNanos, Consumer<Response> callback) {
    handles.get(selectEngine(request.getKey())).submit(request, timeoutNanos, callback);
  }

  void receivePrefetchHint(PrefetchHint hint) {
    handles.get(selectEngine(hint.getKey())).runTask(engine -> engine.receivePrefetchHint(hint));
  }

  void deliverMessage(long primaryLogId, OwnershipMessage message) {
    int targetIndex = message.getTargetEngineIndex();
    int senderIndex = message.getSenderEngineIndex();
    // A message that names an engine which does not exist is dropped, like a lost one.
    if (Integer.compareUnsigned(targetIndex, handles.size()) < 0
        && Integer.compareUnsigned(senderIndex, LogIds.getEngineCount(primaryLogId)) < 0) {
      handles.get(targetIndex).deliverMessage(primaryLogId + senderIndex, message);
    }
  }

  void onMessagesLost(long logId) {
    List<Long> secondaryIds = LogIds.listSecondaryIds(logId);
    runTask(
        engine -> {
          engine.onMessagesLost(logId);
          secondaryIds.forEach(engine::onMessagesLost);
        });
  }

  /** See {@link StreamService#fenceAttachment}. An own engine that runs has its batches itself. */
  void fenceAttachment(Root root, StoreClient store, boolean isUrgent, SlotScan.Callback callback) {
    for (SecondaryEngine secondary : secondaries) {
      if (secondary.isResponsiveWriterOf(root.getLogId())) {
        secondary.stopLog(
            root.getLogId(),
            batches -> {
              if (store.isActive()) {
                callback.onBatches().accept(batches);
              }
            });
        return;
      }
    }
    primary.getStreams().fenceAttachment(root, store, isUrgent, callback);
  }

  boolean hasReceivedRequest() {
    return primary.hasReceivedRequest()
        || streamStatuses().anyMatch(SecondaryEngine.Status::hasReceivedRequest);
  }

  @Nullable FailedCommit findFailedSecondaryCommit() {
    return streamStatuses()
        .map(SecondaryEngine.Status::failedCommit)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /**
   * If a joiner has fewer engines, a log may be listed too early, which costs its requests a hop.
   */
  List<Long> getCompletedJoinerLogIds() {
    return secondaries.isEmpty()
        ? primary.getCompletedJoinerLogIds()
        : Stream.concat(
                primary.getCompletedJoinerLogIds().stream(),
                streamStatuses().flatMap(status -> status.completedJoinerLogIds().stream()))
            .distinct()
            .toList();
  }

  private Stream<SecondaryEngine.Status> streamStatuses() {
    return secondaries.stream().map(SecondaryEngine::getStatus);
  }
}
