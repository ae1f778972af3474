package io.orgledger.backup;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.orgledger.api.Entry;
import io.orgledger.api.Erasure;
import io.orgledger.api.KeyVisitor;
import io.orgledger.api.OutboxEntry;
import io.orgledger.api.SavedRequest;
import io.orgledger.api.Timer;
import io.orgledger.api.UndoneVersions;
import io.orgledger.backup.SnapshotFormat.Header;
import io.orgledger.backup.Totals.Count;
import io.orgledger.json.JsonWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Holds the lines of one organization until its scan has ended, since a scan can start over. Only
 * the last part is in memory; earlier ones are in a temporary file. So is the last, if too many
 * finished scans wait for the output.
 */
final class SnapshotSpool implements KeyVisitor, Closeable {
  private static final int PART_BYTES = 256 << 10;

  /** The size of an item's member names and numbers, roughly. */
  private static final int ITEM_OVERHEAD_BYTES = 120;

  private final Path temporaryDirectory;
  private final Semaphore queueBytes;
  private final LossEpochs losses;
  private long lossMillis;
  private Header header;
  private Totals totals = new Totals();
  private JsonWriter line = new JsonWriter();
  private int partNumber;
  private long estimatedBytes;
  private int acquiredBytes;
  private boolean isLastPartSpilled;
  private @Nullable FileChannel earlierParts;
  private Manifest earlierManifest = Manifest.EMPTY;

  /** {@code queueBytes} limits the items that all finished scans keep in memory. */
  SnapshotSpool(String org, Path temporaryDirectory, Semaphore queueBytes, LossEpochs losses) {
    this.losses = losses;
    this.queueBytes = queueBytes;
    this.temporaryDirectory = temporaryDirectory;
    header = new Header(org, 0, false, 0);
  }

  @Override
  public void onStart(long round, long version, boolean paused, long requestFloorMillis) {
    close();
    header = new Header(header.org(), version, paused, requestFloorMillis);
    totals = new Totals();
    lossMillis = losses.omittedOrgMillis();
    beginPart(1);
  }

  @Override
  public void onRestoreMark(Instant lossTime) {
    lossMillis = lossTime.toEpochMilli();
  }

  @Override
  public boolean onUndoneVersions(UndoneVersions undone) {
    if (losses.hasUndoneVersions()) {
      SnapshotFormat.putUndoneVersions(beginItem(0), undone);
      line.endObject();
    }
    return losses.hasUndoneVersions();
  }

  @Override
  public void onErasure(Erasure erasure) {
    SnapshotFormat.putErasure(beginItem(0), erasure);
    line.endObject();
  }

  @Override
  public void onEntry(Entry entry) {
    SnapshotFormat.putEntry(beginItem(entry.name().length() + entry.value().length), entry);
    line.endObject();
    totals.addEntry(entry);
  }

  @Override
  public void onTimer(Timer timer) {
    SnapshotFormat.putTimer(beginItem(timer.input().length), timer);
    endItem(Count.TIMERS);
  }

  @Override
  public void onOutboxEntry(OutboxEntry entry) {
    SnapshotFormat.putOutboxEntry(
        beginItem(entry.message().length), losses.includeLostAttempt(entry));
    endItem(Count.OUTBOX_ENTRIES);
  }

  @Override
  public void onRequest(SavedRequest request) {
    SnapshotFormat.putRequest(beginItem(request.result().length), request);
    endItem(Count.REQUEST_IDS);
  }

  @Override
  public void onEnd() {
    if (lossMillis > losses.clusterMillis()) {
      beginItem(0).putNumber(Manifest.LOSSY_RESTORE_MEMBER, lossMillis).endObject();
    }
    int byteCount = Math.toIntExact(estimatedBytes);
    if (queueBytes.tryAcquire(byteCount)) {
      acquiredBytes = byteCount;
    } else {
      spillPart(/* hasMore= */ false);
      isLastPartSpilled = true;
    }
  }

  /** Writes all lines, and returns their totals. A key that was only read has none. */
  Totals writeLines(ExportOutput output) throws IOException {
    if (header.version() > 0) {
      if (earlierParts != null) {
        output.copyLines(Channels.newInputStream(earlierParts.position(0)), earlierManifest);
      }
      if (!isLastPartSpilled) {
        output.writeLine(SnapshotFormat.endLine(line, /* hasMore= */ false));
      }
      totals.addCount(Count.EXPORTED_ORGS, 1);
    }
    return totals;
  }

  @Override
  public void close() {
    queueBytes.release(acquiredBytes);
    acquiredBytes = 0;
    isLastPartSpilled = false;
    line = new JsonWriter();
    earlierManifest = Manifest.EMPTY;
    try {
      if (earlierParts != null) {
        earlierParts.close();
        earlierParts = null;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void beginPart(int number) {
    partNumber = number;
    estimatedBytes = 0;
    line = SnapshotFormat.beginLine(header, number);
  }

  private JsonWriter beginItem(int contentBytes) {
    if (estimatedBytes >= PART_BYTES) {
      spillPart(/* hasMore= */ true);
    }
    estimatedBytes += contentBytes + ITEM_OVERHEAD_BYTES;
    return line.beginObject();
  }

  private void endItem(Count count) {
    line.endObject();
    totals.addCount(count, 1);
  }

  private void spillPart(boolean hasMore) {
    try {
      if (earlierParts == null) {
        Path file = Files.createTempFile(temporaryDirectory, ".orgledger-export", ".tmp");
        earlierParts = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE);
      }
      LineChecksum.Line part = SnapshotFormat.endLine(line, hasMore);
      Channels.newOutputStream(earlierParts).write(part.bytes());
      earlierManifest = earlierManifest.addLine(part.checksum());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    beginPart(partNumber + 1);
  }
}
