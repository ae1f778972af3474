package io.orgledger.internal.history;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.StoreClient;
import java.util.function.Consumer;

/**
 * Why a step of a standby's copy of the history has ended.
 *
 * @param isTransient whether a concurrent change can be the cause, so that a new attempt may
 *     succeed
 */
public record CopyFailure(boolean isTransient, String reason) {
  static ArchiveTask createTask(
      Scheduler scheduler,
      StoreClient store,
      ArchiveMemory memory,
      Consumer<CopyFailure> onFailure) {
    return new ArchiveTask(
        scheduler,
        store,
        memory.createChild(),
        failure -> onFailure.accept(new CopyFailure(failure.isStale(), failure.reason())));
  }
}
