package io.orgledger.testkit.check;

import io.orgledger.emulator.storage.AuditReader;
import io.orgledger.emulator.storage.AuditRecord;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The audit trail of one bucket, over all data directories that it has had. A later directory is
 * empty at first, or a copy of an earlier one.
 */
final class BucketTrail implements Closeable {
  private final Iterator<Path> laterDirectories;
  private final Listener listener;
  private AuditReader reader;
  private @Nullable AuditRecord next;
  private long lastMillis = Long.MIN_VALUE;

  /** Receives the changes of the bucket. */
  interface Listener {
    void onRecord(AuditRecord record);

    /** The bucket's data has been replaced. {@link #onRestoredRecord} rebuilds its contents. */
    default void onDataReplaced(boolean isEmpty) {}

    default void onRestoredRecord(AuditRecord record) {}
  }

  BucketTrail(List<Path> directories, Listener listener) throws IOException {
    this.listener = listener;
    laterDirectories = directories.iterator();
    reader = new AuditReader(laterDirectories.next());
    readNext();
  }

  /**
   * Replays {@code trails} in the order of their commit times, which one machine must have taken.
   * With a latency model, a write that depends on another has a later time.
   */
  static void replayTrails(List<BucketTrail> trails) throws IOException {
    while (true) {
      BucketTrail earliest =
          trails.stream().min(Comparator.comparingLong(BucketTrail::getNextMillis)).orElseThrow();
      AuditRecord record = earliest.next;
      if (record == null) {
        return;
      }
      earliest.listener.onRecord(record);
      earliest.lastMillis = record.timeMillis();
      earliest.readNext();
    }
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private long getNextMillis() {
    return next == null ? Long.MAX_VALUE : next.timeMillis();
  }

  private void readNext() throws IOException {
    next = reader.readNext();
    while (next == null && laterDirectories.hasNext()) {
      reader = new AuditReader(laterDirectories.next());
      next = reader.readNext();
      listener.onDataReplaced(/* isEmpty= */ getNextMillis() > lastMillis);
      while (next != null && next.timeMillis() <= lastMillis) {
        listener.onRestoredRecord(next);
        next = reader.readNext();
      }
    }
  }
}
