package io.orgledger.internal.history;

import com.google.protobuf.ByteString;
import io.orgledger.internal.proto.ChangeCatalog;
import io.orgledger.internal.proto.ChangeFile;
import io.orgledger.internal.proto.ChangeRun;
import io.orgledger.internal.proto.HistoryManifest;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.internal.store.ObjectFormat;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * One attempt to replace a swept manifest by its next version. It uploads under rule 20, with the
 * unchanged manifest in place of an open log, so the sweep of that version finds its uploads if
 * another attempt wins (safety rule 51).
 */
final class ManifestUpdate {
  private static final int MAX_UPLOAD_CONCURRENCY = 8;

  final ArchiveTask task;
  final StoredManifest base;
  final HistoryManifest.Builder next;
  private final HistorySettings settings;
  private final Uploader uploader;

  ManifestUpdate(ArchiveTask task, StoredManifest base, HistorySettings settings) {
    this.task = task;
    this.base = base;
    this.settings = settings;
    next =
        base.manifest().toBuilder()
            .setSequence(base.manifest().getSequence() + 1)
            .clearAddedNames()
            .clearDroppedNames()
            .clearHasExpiredRuns();
    uploader = new Uploader(task.store, this::confirmUnchanged);
  }

  private void confirmUnchanged(Consumer<Boolean> onConfirmed) {
    task.store.get(
        GetRequest.ofRange(HistoryNames.getManifestName(base.partition()), 0, 1),
        result ->
            onConfirmed.accept(
                Objects.equals(base.etag(), result instanceof Found found ? found.etag() : null)));
  }

  /** Uploads the files of {@code builder}, and passes them on with their names. */
  void uploadFiles(FileBuilder builder, ArchiveTask.Callback<List<ChangeFile>> callback) {
    task.compute(
        builder::finishFiles,
        outputs ->
            task.<FileBuilder.Output, ChangeFile>mapAll(
                outputs,
                MAX_UPLOAD_CONCURRENCY,
                (output, onStored) ->
                    uploadObject(
                        output.body(),
                        name -> onStored.accept(output.file().toBuilder().setName(name).build())),
                callback));
  }

  /** Passes on {@code run} with {@code files}. A catalog keeps a long list out of the manifest. */
  void replaceFiles(ChangeRun run, List<ChangeFile> files, Consumer<ChangeRun> callback) {
    dropCatalog(run);
    ChangeRun.Builder replaced =
        run.toBuilder().clearFiles().clearCatalogName().clearCatalogCopyName();
    if (files.size() <= 2 * settings.stepBytes() / settings.fileBytes()) {
      callback.accept(replaced.addAllFiles(files).build());
    } else {
      ByteString catalog =
          ObjectFormat.CHANGE_CATALOG.encode(
              ChangeCatalog.newBuilder().addAllFiles(files).build(), FeatureLevel.LEVEL_3);
      int objectCount = next.getHasCopy() ? 2 : 1;
      task.<ByteString, String>mapAll(
          Collections.nCopies(objectCount, catalog),
          this::uploadObject,
          names ->
              callback.accept(
                  replaced
                      .setCatalogName(names.get(0))
                      .setCatalogCopyName(objectCount > 1 ? names.get(1) : "")
                      .build()));
    }
  }

  private void dropCatalog(ChangeRun run) {
    next.addAllDroppedNames(StoredManifest.listCatalogNames(run));
  }

  /** Has the sweep delete the objects of {@code runs}. */
  void dropObjects(List<ChangeRun> runs, Runnable onDropped) {
    task.<ChangeRun, List<ChangeFile>>mapAll(
        runs,
        (run, onRead) -> base.readFiles(task, run, onRead::accept),
        filesOfRuns -> {
          runs.forEach(this::dropCatalog);
          filesOfRuns.forEach(files -> files.forEach(file -> next.addDroppedNames(file.getName())));
          onDropped.run();
        });
  }

  private void uploadObject(ByteString body, Consumer<String> onStored) {
    String name =
        HistoryNames.getGenerationPrefix(next.getSequence())
            + HexFormat.of().toHexDigits(task.scheduler.getRandom().nextLong());
    next.addAddedNames(name);
    uploadNamedObject(base.getObjectName(name), body, () -> onStored.accept(name));
  }

  /** Uploads an object for which every attempt has the same {@code name} and {@code body}. */
  void uploadNamedObject(String name, ByteString body, Runnable onStored) {
    uploader.uploadObject(
        name,
        body,
        () -> false,
        isStored -> {
          if (isStored) {
            onStored.run();
          } else {
            abandonUploads();
          }
        });
  }

  /** The winner's sweep may have preceded the placeholders. */
  private void abandonUploads() {
    task.store.deleteAll(
        next.getAddedNamesList().stream().map(base::getObjectName).toList(), this::reportConflict);
  }

  private void reportConflict() {
    task.fail(/* isStale= */ true, "another replica has changed partition " + base.partition());
  }

  /** Puts the manifest, and passes it on after its sweep. */
  void commit(Consumer<StoredManifest> callback) {
    if (base.etag() == null) {
      // Without a copy, a damaged first version could not be told from any later one.
      new ManifestCopy(task.store, base.partition())
          .storeVersion(
              HistoryManifest.newBuilder().setHasCopy(next.getHasCopy()).build(),
              () -> swapManifest(callback));
    } else {
      swapManifest(callback);
    }
  }

  private void swapManifest(Consumer<StoredManifest> callback) {
    HistoryManifest manifest = next.build();
    task.store.compareAndSwap(
        HistoryNames.getManifestName(base.partition()),
        ObjectFormat.HISTORY_MANIFEST.encode(manifest, FeatureLevel.LEVEL_3),
        base.etag(),
        /* hedgeDelayNanos= */ 0,
        result -> {
          if (result instanceof StoreClient.Swapped swapped) {
            var stored = new StoredManifest(base.partition(), manifest, swapped.etag());
            stored.sweepGarbage(task, () -> callback.accept(stored));
          } else {
            reportConflict();
          }
        });
  }
}
