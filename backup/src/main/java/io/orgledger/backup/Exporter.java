package io.orgledger.backup;

import io.orgledger.api.KeyPage;
import io.orgledger.api.KeyPartition;
import io.orgledger.api.OrgledgerException;
import io.orgledger.api.StoreReader;
import io.orgledger.backup.Totals.Count;
import io.orgledger.internal.base.ConsecutiveTimeoutCounter;
import io.orgledger.internal.store.FeatureLevel;
import io.orgledger.ledger.value.InvalidInputException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Exports all organizations, or one partition of them, to one file. The output is {@code
 * FILE.partial} until the listing has ended and the manifest is written, so an interrupted export
 * cannot be mistaken for a backup.
 */
public final class Exporter {
  /** The heap for the items of finished scans, whose encoding is up to six times as large. */
  private static final int QUEUE_HEAP_DIVISOR = 64;

  private final StoreReader reader;
  private final int concurrency;
  private final int pageSize;
  private final BackupListener listener;
  private final Path file;
  private final Path partialFile;
  private final Path checkpointFile;
  private final BlockingQueue<FinishedScan> finishedScans = new LinkedBlockingQueue<>();
  private final ConsecutiveTimeoutCounter timeouts = new ConsecutiveTimeoutCounter();
  private final Semaphore queueBytes =
      new Semaphore(
          (int) Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() / QUEUE_HEAP_DIVISOR));
  private final Set<String> unreadableOrgs = new HashSet<>();
  private long startedScanCount;
  private boolean isResumed;
  private KeyPartition partition = KeyPartition.ALL;
  private @Nullable String exportId;
  private Supplier<FeatureLevel> featureLevelReader = () -> FeatureLevel.LATEST;
  private LossEpochs losses = LossEpochs.NONE;
  private @Nullable DeliveryObserver deliveries;

  /** Whether the scan of an organization has timed out. The checkpoint then stays before it. */
  private boolean hasTimedOutOrg;

  private record FinishedScan(
      String org, long position, SnapshotSpool spool, @Nullable Throwable failure) {}

  /** A checkpoint follows every {@code pageSize} organizations. */
  public Exporter(
      StoreReader reader, int concurrency, int pageSize, BackupListener listener, Path file) {
    this.reader = reader;
    this.concurrency = concurrency;
    this.pageSize = pageSize;
    this.listener = listener;
    this.file = file.toAbsolutePath();
    partialFile = Path.of(this.file + PartialFile.PARTIAL_SUFFIX);
    checkpointFile = Path.of(this.file + ".checkpoint");
  }

  /** Makes the export state the losses of saved writes that the cluster has had. */
  public Exporter setLossEpochs(LossEpochs losses) {
    this.losses = losses;
    return this;
  }

  /** {@code reader} runs after the last scan, since the level can rise during the export. */
  public Exporter setFeatureLevelReader(Supplier<FeatureLevel> reader) {
    featureLevelReader = reader;
    return this;
  }

  /**
   * Makes the export fail unless {@code observer} shows that it is a consistent cut; null checks
   * nothing.
   */
  public Exporter setDeliveryObserver(@Nullable DeliveryObserver observer) {
    deliveries = observer;
    return this;
  }

  /**
   * Exports only {@code partition}. An import accepts its file only together with those that have
   * the same {@code exportId}.
   */
  public Exporter setPartition(KeyPartition partition, @Nullable String exportId) {
    this.partition = partition;
    this.exportId = exportId;
    return this;
  }

  /**
   * Exports cluster {@code clusterId} in the store that {@code store} names, from the start or from
   * the last checkpoint.
   */
  public Totals exportStore(String store, String clusterId, boolean resume)
      throws IOException, InterruptedException {
    ExportPartition origin =
        partition.equals(KeyPartition.ALL)
            ? null
            : new ExportPartition(partition, clusterId, exportId);
    String source = origin == null ? store : store + ", " + origin.describe();
    isResumed = resume;
    checkFileReplaceable(resume);
    try (PartialFile partial = new PartialFile(partialFile)) {
      FileChannel channel = partial.lockChannel();
      // Another export may have finished since the first check.
      checkFileReplaceable(resume);
      ExportCheckpoint start =
          resume
              ? readCheckpoint(source, clusterId, channel)
              : new ExportCheckpoint(
                  source,
                  clusterId,
                  null,
                  0,
                  new Totals(Count.EXPORTED_ORGS),
                  Manifest.EMPTY,
                  0,
                  0);
      if (deliveries != null && start.byteCount() == 0) {
        start = start.withDeliveryDigest(deliveries.readDigest(/* requiresAllKeys= */ false));
      } else {
        checkCutConsistent(start, /* requiresAllKeys= */ false);
      }
      start.writeFile(checkpointFile);
      channel.truncate(start.byteCount()).position(start.byteCount());
      exportPages(start, origin, channel);
      if (hasTimedOutOrg) {
        ExportCheckpoint.readFile(checkpointFile)
            .withIncompleteFile(channel.size())
            .writeFile(checkpointFile);
      } else {
        Files.delete(checkpointFile);
      }
      if (isIncompleteFile(start)) {
        partial.moveFile(file, StandardCopyOption.ATOMIC_MOVE);
      } else {
        partial.moveFile(file);
      }
      return start.totals();
    }
  }

  private void checkCutConsistent(ExportCheckpoint start, boolean requiresAllKeys)
      throws IOException, InterruptedException {
    if (deliveries != null && deliveries.readDigest(requiresAllKeys) != start.deliveryDigest()) {
      throw new IOException(
          "the export is not a consistent cut: an outbox may have delivered between keys since the"
              + " export began, so a restore could lose or double a transfer; export again without"
              + " --resume, or add --resume --independent-keys if no outbox writes to a key");
    }
  }

  private boolean isIncompleteFile(ExportCheckpoint checkpoint) throws IOException {
    return checkpoint.incompleteFileBytes() > 0
        && Files.exists(file)
        && Files.size(file) == checkpoint.incompleteFileBytes();
  }

  private void checkFileReplaceable(boolean resume) throws IOException {
    if (Files.exists(file)
        && !(resume
            && Files.exists(checkpointFile)
            && isIncompleteFile(ExportCheckpoint.readFile(checkpointFile)))) {
      throw new IOException(file + " already exists");
    }
  }

  /** Returns the checkpoint, once {@code channel} has the output that precedes it. */
  private ExportCheckpoint readCheckpoint(String source, String clusterId, FileChannel channel)
      throws IOException {
    if (!Files.exists(checkpointFile)) {
      throw new IOException("cannot resume: " + checkpointFile + " does not exist");
    }
    ExportCheckpoint checkpoint = ExportCheckpoint.readFile(checkpointFile);
    if (!checkpoint.source().equals(source)) {
      throw new IOException(
          "cannot resume: " + partialFile + " is an export of " + checkpoint.source());
    }
    if (checkpoint.clusterId() != null && !checkpoint.clusterId().equals(clusterId)) {
      throw new IOException(
          "cannot resume: %s is an export of cluster %s, but the store holds cluster %s"
              .formatted(partialFile, checkpoint.clusterId(), clusterId));
    }
    if (channel.size() < checkpoint.byteCount() && isIncompleteFile(checkpoint)) {
      Files.copy(file, Channels.newOutputStream(channel));
    }
    long partialBytes = channel.size();
    if (partialBytes < checkpoint.byteCount()) {
      throw new IOException(
          "cannot resume: "
              + partialFile
              + " has "
              + partialBytes
              + " bytes, expected at least "
              + checkpoint.byteCount());
    }
    return checkpoint;
  }

  private void exportPages(
      ExportCheckpoint start, @Nullable ExportPartition origin, FileChannel channel)
      throws IOException, InterruptedException {
    OutputStream stream = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 20);
    ExportOutput output = new ExportOutput(stream, start.manifest());
    CompletableFuture<KeyPage> nextPage = reader.listKeys(partition, start.cursor(), pageSize);
    while (nextPage != null) {
      KeyPage page = nextPage.join();
      String cursor = page.nextCursor();
      nextPage = cursor == null ? null : reader.listKeys(partition, cursor, pageSize);
      exportOrgs(page.keys(), output, start.totals());
      if (cursor == null) {
        reportMissingHeads(output, start.totals());
        checkCutConsistent(start, /* requiresAllKeys= */ start.totals().isComplete());
        stream.write(
            output
                .getManifest()
                .formatLine(start.totals(), losses, origin, featureLevelReader.get()));
      }
      stream.flush();
      channel.force(/* metaData= */ true);
      // A checkpoint of an incomplete file must keep describing a prefix of that file.
      if (cursor != null && !hasTimedOutOrg && start.incompleteFileBytes() == 0) {
        new ExportCheckpoint(
                start.source(),
                start.clusterId(),
                cursor,
                channel.position(),
                start.totals(),
                output.getManifest(),
                0,
                start.deliveryDigest())
            .writeFile(checkpointFile);
      }
    }
  }

  private void reportMissingHeads(ExportOutput output, Totals totals) throws IOException {
    for (String org : reader.listKeysWithoutHead(partition).join()) {
      if (unreadableOrgs.contains(org)) {
        continue;
      }
      String problem = "its head is absent";
      reportFailure(
          org, new OrgledgerException(OrgledgerException.Reason.CORRUPT, problem, null), output);
      totals.addCount(Count.UNREADABLE_ORGS, 1);
    }
  }

  private void exportOrgs(List<String> orgs, ExportOutput output, Totals totals)
      throws IOException, InterruptedException {
    int startedCount = 0;
    for (int finishedCount = 0; finishedCount < orgs.size(); finishedCount++) {
      while (startedCount < orgs.size() && startedCount - finishedCount < concurrency) {
        startScan(orgs.get(startedCount++));
      }
      FinishedScan scan = finishedScans.take();
      try (SnapshotSpool spool = scan.spool()) {
        if (scan.failure() == null) {
          timeouts.recordSuccess(scan.position());
          totals.addTotals(spool.writeLines(output));
        } else {
          unreadableOrgs.add(scan.org());
          boolean isTimeout = reportFailure(scan.org(), scan.failure(), output);
          if (isTimeout && !isResumed && timeouts.recordReadTimeout(scan.position())) {
            throw createOutageError(
                new OrgledgerException(
                    OrgledgerException.Reason.TIMEOUT,
                    ConsecutiveTimeoutCounter.LIMIT_MESSAGE,
                    scan.failure()));
          }
          totals.addCount(Count.UNREADABLE_ORGS, 1);
        }
      }
      listener.onProgress(totals.getCount(Count.EXPORTED_ORGS));
    }
  }

  private void startScan(String org) {
    var spool =
        new SnapshotSpool(org, Objects.requireNonNull(file.getParent()), queueBytes, losses);
    long position = ++startedScanCount;
    var unused =
        reader
            .scanKey(org, spool)
            .whenComplete(
                (none, failure) ->
                    finishedScans.add(new FinishedScan(org, position, spool, failure)));
  }

  /**
   * Damage to one organization must not prevent a backup of the others; an outage ends the run.
   * Returns whether {@code failure} is a timeout.
   */
  private boolean reportFailure(String org, Throwable failure, ExportOutput output)
      throws IOException {
    Throwable cause =
        failure instanceof CompletionException
            ? Objects.requireNonNull(failure.getCause())
            : failure;
    if (cause instanceof UncheckedIOException
        || (cause instanceof OrgledgerException storeError && !storeError.isLimitedToKey())) {
      throw createOutageError(cause);
    }
    boolean isTimeout =
        cause instanceof OrgledgerException error
            && error.getReason() == OrgledgerException.Reason.TIMEOUT;
    hasTimedOutOrg |= isTimeout;
    listener.onProblem(
        "org "
            + InvalidInputException.quoteText(org)
            + ": "
            + cause.getMessage()
            + (isTimeout ? "; --resume retries it" : ""));
    output.writeLine(SnapshotFormat.formatUnreadableLine(org, String.valueOf(cause.getMessage())));
    return isTimeout;
  }

  private static IOException createOutageError(Throwable cause) {
    return new IOException(cause.getMessage() + "; continue with --resume", cause);
  }
}
