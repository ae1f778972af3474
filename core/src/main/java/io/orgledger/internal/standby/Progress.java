package io.orgledger.internal.standby;

import static io.orgledger.internal.base.Invariants.checkInvariant;

import io.orgledger.internal.history.HistoryNames;
import io.orgledger.internal.history.InboxWriter;
import io.orgledger.internal.proto.StandbyProgress;
import io.orgledger.internal.proto.StandbyProgress.MissingErasure;
import io.orgledger.internal.proto.StandbyProgress.Partition;
import io.orgledger.internal.proto.StandbyProgress.Phase;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The transitions of a {@link StandbyProgress}. Its phase advances from COPYING_HISTORY through
 * REGISTERED to FOLLOWING, and from any of these to one of the frozen phases, which it never
 * leaves.
 */
public final class Progress {
  static final StandbyProgress INITIAL =
      StandbyProgress.newBuilder()
          .addAllPartitions(
              Collections.nCopies(HistoryNames.PARTITION_COUNT, Partition.getDefaultInstance()))
          .build();

  private Progress() {}

  /** Returns the time up to which the standby has the records of all keys (safety rule 54). */
  public static long getCutTime(StandbyProgress progress) {
    return findMinimum(progress, Partition::getShippedTime);
  }

  /** Returns the time up to which the standby has completed every erasure (safety rule 55). */
  static long getErasedTime(StandbyProgress progress) {
    return progress.getMissingErasuresList().stream()
        .mapToLong(erasure -> erasure.getTime() - 1)
        .reduce(findMinimum(progress, Partition::getErasedTime), Math::min);
  }

  private static long findMinimum(StandbyProgress progress, ToLongFunction<Partition> time) {
    return progress.getPartitionsList().stream().mapToLong(time).min().orElseThrow();
  }

  public static boolean isFrozen(StandbyProgress progress) {
    return hasReached(progress, Phase.PHASE_FROZEN_LOSSY);
  }

  static boolean isLossless(StandbyProgress progress) {
    return progress.getPhase() == Phase.PHASE_FROZEN_LOSSLESS;
  }

  /** Returns whether the standby has had a copy of every key, and so can be promoted alone. */
  public static boolean isSeeded(StandbyProgress progress) {
    return progress.getPartitionsList().stream().allMatch(Partition::getIsSeeded);
  }

  static boolean isFinal(StandbyProgress progress) {
    return progress.getPartitionsList().stream().allMatch(Partition::getIsFinal);
  }

  static boolean hasReached(StandbyProgress progress, Phase phase) {
    return progress.getPhase().compareTo(phase) >= 0;
  }

  /** Has no effect on a frozen or a later phase. */
  static StandbyProgress advancePhase(StandbyProgress progress, Phase next) {
    return isFrozen(progress) || hasReached(progress, next)
        ? progress
        : progress.toBuilder().setPhase(next).build();
  }

  /**
   * Like {@link #advancePhase}, and makes the history start after the cut and {@code latestTime}. A
   * lossless cut may then precede writes, so the history starts after every cursor.
   */
  static StandbyProgress freezeWithoutHistory(
      StandbyProgress progress, Phase frozen, long latestTime) {
    StandbyProgress next = advancePhase(progress, frozen);
    long startTime =
        isLossless(next)
            ? Math.max(getCutTime(next), latestTime) + 1
            : Math.max(getCutTime(next), 1);
    return next.getHistoryStartTime() != 0
            || (frozen == Phase.PHASE_FROZEN_LOSSLESS && !isLossless(next))
        ? next
        : next.toBuilder().setHistoryStartTime(startTime).build();
  }

  /** Has no effect on a frozen cut (safety rule 56). */
  static StandbyProgress recordShipment(
      StandbyProgress progress, int partition, InboxWriter.Position position) {
    return isFrozen(progress)
        ? progress
        : changePartitions(
            progress,
            List.of(partition),
            next ->
                next.setShippedTime(Math.max(next.getShippedTime(), position.shippedTime()))
                    .setErasedTime(Math.max(next.getErasedTime(), position.erasedTime()))
                    .setInboxEndTime(Math.max(next.getInboxEndTime(), position.inboxEndTime())));
  }

  /** Keeps the listing of the latest time, and has no effect on a frozen cut (safety rule 54). */
  static StandbyProgress recordPendingImports(
      StandbyProgress progress, StandbyProgress.PendingImports imports) {
    return isFrozen(progress) || imports.getTime() < progress.getPendingImports().getTime()
        ? progress
        : progress.toBuilder().setPendingImports(imports).build();
  }

  /** Also makes the truncated listings that have begun obsolete. No effect on a frozen cut. */
  static StandbyProgress replaceTruncatedImports(
      StandbyProgress progress, StandbyProgress.PendingImports imports) {
    if (isFrozen(progress)) {
      return progress;
    }
    StandbyProgress next =
        progress.toBuilder().setImportGeneration(progress.getImportGeneration() + 1).build();
    return next.getPendingImports().getIsTruncated() ? recordPendingImports(next, imports) : next;
  }

  static StandbyProgress recordApplication(
      StandbyProgress progress,
      int partition,
      long appliedTime,
      List<MissingErasure> missingErasures) {
    checkInvariant(
        appliedTime <= getCutTime(progress),
        "rule 54: partition %d is applied beyond the cut",
        partition);
    return changePartitions(
        setMissingErasures(
            progress,
            Stream.concat(progress.getMissingErasuresList().stream(), missingErasures.stream())),
        List.of(partition),
        next -> next.setAppliedTime(Math.max(next.getAppliedTime(), appliedTime)));
  }

  static StandbyProgress removeMissingErasures(
      StandbyProgress progress, List<MissingErasure> completed) {
    return setMissingErasures(
        progress,
        progress.getMissingErasuresList().stream().filter(Predicate.not(completed::contains)));
  }

  private static StandbyProgress setMissingErasures(
      StandbyProgress progress, Stream<MissingErasure> erasures) {
    return progress.toBuilder()
        .clearMissingErasures()
        .addAllMissingErasures(erasures.distinct().toList())
        .build();
  }

  static StandbyProgress changePartitions(
      StandbyProgress progress, List<Integer> partitions, Consumer<Partition.Builder> change) {
    StandbyProgress.Builder next = progress.toBuilder();
    partitions.forEach(partition -> change.accept(next.getPartitionsBuilder(partition)));
    return next.build();
  }
}
