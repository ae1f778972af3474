package io.orgledger.internal.history;

import io.orgledger.internal.proto.ChangeBounds;
import io.orgledger.internal.proto.ChangeFile;
import io.orgledger.internal.proto.ChangeRecord;
import io.orgledger.internal.proto.ChangeRun;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.store.CorruptObjectException;
import java.util.ArrayList;
import java.util.List;

/** Adds the records of one window of time in another archive to a manifest, as one run. */
final class RunCopy {
  /** Bounds the stored blocks of a merge. */
  private static final int MAX_RUN_COUNT = 96;

  private final ArchiveTask sourceTask;
  private final ManifestUpdate update;
  private final HistorySettings settings;
  private final List<ChangeFile> files = new ArrayList<>();
  private boolean hasLostRanges;

  RunCopy(ArchiveTask sourceTask, ManifestUpdate update, HistorySettings settings) {
    this.sourceTask = sourceTask;
    this.update = update;
    this.settings = settings;
  }

  /**
   * Returns the window of {@code source} that follows {@code afterTime}, without files. It ends
   * with the first merged run, and has no end if it includes the last run.
   */
  static ChangeRun selectWindow(HistoryManifest source, long afterTime) {
    ChangeRun.Builder window =
        ChangeRun.newBuilder().setAfterTime(afterTime).setEndTime(Long.MAX_VALUE);
    int runCount = 0;
    for (ChangeRun run : source.getRunsList()) {
      if (run.getEndTime() > afterTime && (++runCount == MAX_RUN_COUNT || run.getLevel() > 0)) {
        return window.setEndTime(run.getEndTime()).setLevel(run.getLevel()).build();
      }
    }
    return window.build();
  }

  /**
   * Copies the records of {@code sources}, which are all that {@code source} has in {@code window}.
   */
  void copyWindow(
      StoredManifest source, ChangeRun window, List<ChangeSource> sources, Runnable onCopied) {
    List<ChangeBounds> lostRanges =
        source.listLostRanges(ChangeFilter.ofTimes(window.getAfterTime(), window.getEndTime()));
    hasLostRanges = !lostRanges.isEmpty();
    update.next.addAllLostRanges(lostRanges);
    copyRecords(window, sources, onCopied);
  }

  private void copyRecords(ChangeRun window, List<ChangeSource> sources, Runnable onCopied) {
    var sink = new CopyingSink();
    ChangeMerge.mergeSources(
        sourceTask,
        sources,
        sink,
        result ->
            uploadRecords(
                sink,
                () -> {
                  if (result.isComplete()) {
                    addRun(window, onCopied);
                  } else {
                    copyRecords(window, sources, onCopied);
                  }
                }));
  }

  boolean hasChanges() {
    return !files.isEmpty() || hasLostRanges;
  }

  private void uploadRecords(CopyingSink sink, Runnable onUploaded) {
    update.uploadFiles(
        sink.builder,
        uploaded -> {
          files.addAll(uploaded);
          update.next.addAllPendingErasures(sink.builder.getErasures());
          LargeRecords.copyObjects(sourceTask, sink.references, update, onUploaded);
        });
  }

  private void addRun(ChangeRun window, Runnable onAdded) {
    update.next.setEndTime(window.getEndTime());
    if (files.isEmpty()) {
      onAdded.run();
      return;
    }
    update.replaceFiles(
        window,
        files,
        run -> {
          update.next.addRuns(run);
          onAdded.run();
        });
  }

  private final class CopyingSink implements ChangeMerge.Sink {
    final FileBuilder builder = new FileBuilder(settings, settings.fileBytes());
    final List<ChangeRecord> references = new ArrayList<>();

    @Override
    public void addRecord(byte[] records, int offset) throws CorruptObjectException {
      builder.addRecord(records, offset);
      ChangeRecord record = PackedChanges.decodeRecord(records, offset);
      if (record.getIsReference()) {
        references.add(record);
      }
    }

    @Override
    public boolean isFull() {
      return builder.isFull();
    }
  }
}
