package io.orgledger.internal.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.proto.ChangeFile;
import io.orgledger.internal.proto.ChangeRun;
import io.orgledger.internal.proto.HistoryManifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The updates that move a partition's records from interval objects to runs, and on to expiry. */
final class PartitionCompactor {
  /** Runs merge within windows of this part of the retention, and expire whole. */
  private static final int WINDOW_COUNT = 140;

  /** The part of a step's size that the inputs of a merge read ahead. */
  private static final int READ_AHEAD_DIVISOR = 2;

  private final HistorySettings settings;
  private final SpanningSections spanningSections;

  PartitionCompactor(HistorySettings settings) {
    this.settings = settings;
    spanningSections = new SpanningSections(settings.stepBytes());
  }

  /**
   * Adds the closed records after the manifest's end as one run. Reports whether time advanced.
   *
   * @param ingestMillis the retention clock after {@code listing}, or 0
   */
  void ingestIntervals(
      ManifestUpdate update,
      IntervalListing listing,
      long ingestMillis,
      Consumer<Boolean> callback) {
    long afterTime = update.next.getEndTime();
    long endTime =
        IngestWindow.computeEndTime(
            listing, update.base.partition(), afterTime, settings.stepBytes());
    var range =
        new PartitionTail.Range(afterTime, endTime, settings.stepBytes(), /* isFixed= */ true);
    PartitionTail.load(
        update.task,
        listing,
        update.base,
        range,
        spanningSections,
        tail -> {
          if (tail.endTime() <= afterTime) {
            callback.accept(false);
            return;
          }
          update.next.setEndTime(tail.endTime());
          List<ChangeFile> files = new ArrayList<>();
          ingestRecords(
              update,
              tail.openSources(ChangeFilter.ofTimes(afterTime, tail.endTime())),
              files,
              () -> addRun(update, files, ingestMillis, () -> callback.accept(true)));
        });
  }

  /** The sections that span the start can exceed a step, so each step's files are uploaded. */
  private void ingestRecords(
      ManifestUpdate update,
      List<ChangeSource> sources,
      List<ChangeFile> files,
      Runnable onIngested) {
    var builder = new FileBuilder(settings, settings.stepBytes());
    ChangeMerge.mergeSources(
        update.task,
        sources,
        builder,
        result ->
            update.uploadFiles(
                builder,
                uploaded -> {
                  files.addAll(uploaded);
                  update.next.addAllPendingErasures(builder.getErasures());
                  if (result.isComplete()) {
                    onIngested.run();
                  } else {
                    ingestRecords(update, sources, files, onIngested);
                  }
                }));
  }

  private static void addRun(
      ManifestUpdate update, List<ChangeFile> files, long ingestMillis, Runnable onAdded) {
    if (files.isEmpty()) {
      onAdded.run();
      return;
    }
    long minTime =
        files.stream().mapToLong(file -> file.getBounds().getMinTime()).min().orElseThrow();
    long maxTime =
        files.stream().mapToLong(file -> file.getBounds().getMaxTime()).max().orElseThrow();
    update.replaceFiles(
        ChangeRun.newBuilder()
            .setAfterTime(minTime - 1)
            .setEndTime(maxTime)
            .setIngestMillis(ingestMillis)
            .build(),
        files,
        run -> {
          update.next.addRuns(run);
          onAdded.run();
        });
  }

  /** Returns the oldest runs that end by {@code expiredTime}, and that no merge needs. */
  static List<ChangeRun> findExpiredRuns(HistoryManifest manifest, long expiredTime) {
    long endTime =
        manifest.hasMerge()
            ? Math.min(expiredTime, manifest.getMerge().getOutput().getAfterTime())
            : expiredTime;
    return manifest.getRunsList().stream().takeWhile(run -> run.getEndTime() <= endTime).toList();
  }

  static void dropRuns(ManifestUpdate update, List<ChangeRun> expired, Runnable onDropped) {
    List<ChangeRun> runs = update.base.manifest().getRunsList();
    long startTime = expired.get(expired.size() - 1).getEndTime();
    update
        .next
        .setStartTime(startTime)
        .clearLostRanges()
        .addAllLostRanges(
            update.base.listLostRanges(ChangeFilter.ofTimes(startTime, Long.MAX_VALUE)))
        .setHasExpiredRuns(true)
        .clearRuns()
        .addAllRuns(runs.subList(expired.size(), runs.size()));
    update.dropObjects(expired, onDropped);
  }

  /**
   * Returns the running merge, or else one that is due, or null. Runs of one level merge once there
   * are enough, and all runs of a window merge once it has ended.
   */
  HistoryManifest.@Nullable Merge findMerge(HistoryManifest manifest, long retentionMillis) {
    if (manifest.hasMerge()) {
      return manifest.getMerge();
    }
    long windowLength = Math.max(1, MILLISECONDS.toMicros(retentionMillis) / WINDOW_COUNT);
    List<ChangeRun> runs = manifest.getRunsList();
    for (int start = 0, end = 0; start < runs.size(); start = end) {
      long window = runs.get(start).getEndTime() / windowLength;
      boolean hasEnded = window < manifest.getEndTime() / windowLength;
      while (end < runs.size()
          && end - start < 2 * settings.mergeRunCount()
          && runs.get(end).getEndTime() / windowLength == window
          && (hasEnded || runs.get(end).getLevel() == runs.get(start).getLevel())) {
        end++;
      }
      if (end - start >= (hasEnded ? 2 : settings.mergeRunCount())) {
        int maxLevel =
            runs.subList(start, end).stream().mapToInt(ChangeRun::getLevel).max().orElseThrow();
        return HistoryManifest.Merge.newBuilder()
            .setOutput(
                ChangeRun.newBuilder()
                    .setAfterTime(runs.get(start).getAfterTime())
                    .setEndTime(runs.get(end - 1).getEndTime())
                    .setIngestMillis(runs.get(end - 1).getIngestMillis())
                    .setLevel(maxLevel + 1))
            .setKeyHash(Long.MIN_VALUE)
            .build();
      }
    }
    return null;
  }

  /** Writes the next files of {@code merge}, and replaces its inputs after the last. */
  void advanceMerge(ManifestUpdate update, HistoryManifest.Merge merge, Runnable onAdvanced) {
    ChangeRun output = merge.getOutput();
    ChangeFilter filter =
        ChangeFilter.ofTimes(output.getAfterTime(), output.getEndTime())
            .withPosition(merge.getKeyHash(), merge.getTime());
    var builder = new FileBuilder(settings, settings.stepBytes());
    ArchiveTask.Callback<ChangeMerge.Result> onMerged =
        result ->
            update.uploadFiles(
                builder,
                files -> {
                  ChangeRun extended = output.toBuilder().addAllFiles(files).build();
                  if (result.isComplete()) {
                    update.replaceFiles(
                        extended,
                        extended.getFilesList(),
                        run -> replaceInputs(update, filter, run, onAdvanced));
                  } else {
                    update.next.setMerge(
                        merge.toBuilder()
                            .setOutput(extended)
                            .setKeyHash(result.keyHash())
                            .setTime(result.time()));
                    onAdvanced.run();
                  }
                });
    ChangeSource.openRemainingRecords(
        update.task,
        update.base,
        update.base.manifest().getRunsList(),
        filter,
        settings.stepBytes() / READ_AHEAD_DIVISOR,
        sources -> ChangeMerge.mergeSources(update.task, sources, builder, onMerged));
  }

  private static void replaceInputs(
      ManifestUpdate update, ChangeFilter filter, ChangeRun output, Runnable onReplaced) {
    List<ChangeRun> runs = new ArrayList<>(update.base.manifest().getRunsList());
    List<ChangeRun> inputs = runs.stream().filter(filter::overlapsRun).toList();
    runs.removeIf(filter::overlapsRun);
    runs.add(output);
    runs.sort(Comparator.comparingLong(ChangeRun::getEndTime));
    update.next.clearMerge().clearRuns().addAllRuns(runs);
    update.dropObjects(inputs, onReplaced);
  }
}
