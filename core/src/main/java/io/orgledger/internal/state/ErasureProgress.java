package io.orgledger.internal.state;

import io.orgledger.internal.page.PageStore;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.ErasureMark;
import io.orgledger.internal.proto.IdRun;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.requestid.IdRunWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far one key's erasure has come. Only its start, its completion and its last sweep are stored:
 * every step can be repeated, so a new holder starts again from the first.
 *
 * <ol>
 *   <li>A checkpoint takes the content out of the head.
 *   <li>Merges, and the checkpoints that publish them, take the results and hashes out of the id
 *       runs.
 *   <li>The holder has every log purged.
 *   <li>A checkpoint deletes all unreachable pages, and then records the completion.
 * </ol>
 */
final class ErasureProgress {
  private ErasureMark latest = ErasureMark.getDefaultInstance();
  private ErasureMark completed = ErasureMark.getDefaultInstance();

  /** The erasure in progress. Following a later one at once could postpone completion forever. */
  private long targetVersion;

  private long checkpointedVersion;
  private long purgedVersion;

  /** Returns null for a key that has never been erased, which spares its writes a cache miss. */
  static @Nullable ErasureProgress fromSnapshot(Snapshot snapshot) {
    Delta buffer = snapshot.getBuffer();
    if (!buffer.hasErasure()) {
      return null;
    }
    ErasureProgress progress = new ErasureProgress();
    progress.completed = snapshot.getCompletedErasure();
    progress.start(buffer.getErasure());
    return progress;
  }

  ErasureMark getLatest() {
    return latest;
  }

  ErasureMark getCompleted() {
    return completed;
  }

  void start(ErasureMark erasure) {
    latest = erasure;
    if (targetVersion <= completed.getVersion()) {
      targetVersion = erasure.getVersion();
    }
  }

  void recordLastSweep(long version) {
    if (version > completed.getSweptVersion()) {
      completed = completed.toBuilder().setSweptVersion(version).build();
    }
  }

  boolean isPending() {
    return latest.getVersion() > completed.getVersion();
  }

  boolean needsFirstCheckpoint() {
    return isPending() && checkpointedVersion < targetVersion;
  }

  /** Returns the version that logs must be purged up to, once {@code runs} are clean; else 0. */
  long findVersionToPurge(List<IdRun> runs, PageStore pages) {
    return isPending()
            && !needsFirstCheckpoint()
            && purgedVersion < targetVersion
            && runs.stream()
                .noneMatch(run -> IdRunWriter.hasErasedContent(run, targetVersion, pages))
        ? targetVersion
        : 0;
  }

  void setPurgedVersion(long version) {
    purgedVersion = version;
  }

  /** Returns the version of the erasure that the next checkpoint can complete, or 0. */
  long getCompletableVersion() {
    return purgedVersion > completed.getVersion() ? purgedVersion : 0;
  }

  /** Notes that the head now has {@code snapshot}. */
  void onCheckpointSaved(Snapshot snapshot) {
    checkpointedVersion = snapshot.getBuffer().getErasure().getVersion();
    long sweptVersion = completed.getSweptVersion();
    completed = snapshot.getCompletedErasure();
    recordLastSweep(sweptVersion);
    start(latest);
  }
}
