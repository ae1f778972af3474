package io.orgledger.emulator.storage;

import io.netty.buffer.ByteBuf;
import io.orgledger.emulator.storage.Committer.SegmentLog;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The objects of one bucket. Thread-safe. A write is visible only after it is durable. */
public final class Storage implements Closeable {
  private final FileChannel lockChannel;
  private final ObjectIndex index;
  private final LinkedBlockingQueue<SegmentLog> fullLogs = new LinkedBlockingQueue<>();
  private final Committer committer;
  private final Compactor compactor;
  private final Thread commitThread;
  private final Thread compactionThread;

  private Storage(StorageOptions options, FileChannel lockChannel) throws IOException {
    this.lockChannel = lockChannel;
    DataDirectory directory = new DataDirectory(options.dataDirectory());
    Recovery recovery = Recovery.recover(directory);
    index = recovery.index();
    committer = new Committer(options, directory, index, recovery.nextSegmentId(), fullLogs::add);
    compactor =
        new Compactor(directory, recovery, options.segmentBytes(), committer::submit, fullLogs);
    commitThread = new Thread(committer, "emulator-commit");
    compactionThread = new Thread(compactor, "emulator-compaction");
  }

  /** Creates or recovers the data directory, and locks it. */
  public static Storage open(StorageOptions options) throws IOException {
    Path root = options.dataDirectory().toAbsolutePath();
    Path existingAncestor = root;
    while (existingAncestor != null && !Files.exists(existingAncestor)) {
      existingAncestor = existingAncestor.getParent();
    }
    Files.createDirectories(root);
    for (Path path = root; path != null && !path.equals(existingAncestor); ) {
      DataDirectory.syncPath(path.resolveSibling("."));
      path = path.getParent();
    }
    FileChannel lockChannel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (!tryLock(lockChannel)) {
        throw new IOException("data directory " + root + " is in use by another emulator");
      }
      Storage storage = new Storage(options, lockChannel);
      storage.commitThread.start();
      storage.compactionThread.start();
      return storage;
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  public void submit(Mutation mutation) {
    committer.submit(mutation);
  }

  public @Nullable Entry getEntry(String name) {
    return index.getEntry(name);
  }

  /** Iterates in UTF-8 order. A name for which {@link #getEntry} returns null does not exist. */
  public Iterator<String> iterateNames(String firstName) {
    return index.iterateNames(firstName);
  }

  /**
   * Reads part of a body into a buffer that the caller releases.
   *
   * @return null if the version is no longer at that location; look the name up again
   */
  public @Nullable ByteBuf readBody(Entry entry, int offset, int length) throws IOException {
    Segment segment = index.findSegment(entry.segmentId());
    if (segment == null) {
      return null;
    }
    ByteBuf body;
    try {
      body = segment.readBytes((long) entry.bodyOffset() + offset, length);
    } catch (ClosedChannelException e) {
      if (index.findSegment(entry.segmentId()) == null) {
        return null;
      }
      throw e;
    }
    if (length == entry.sizeBytes()
        && BodyDigest.computeChecksum(new CRC32C(), body) != entry.bodyChecksum()) {
      body.release();
      throw new IOException("checksum mismatch in object " + ObjectNames.toText(entry.name()));
    }
    return body;
  }

  /** Returns a moving average of the duration of a group commit. */
  public long getMeanCommitNanos() {
    return committer.getMeanCommitNanos();
  }

  public long getObjectCount() {
    return index.getEntries().size();
  }

  /** Returns the size of the current versions, with their record headers. */
  public long getLiveBytes() {
    return index.getSegments().stream().mapToLong(Segment::getLiveBytes).sum();
  }

  /** Commits what was submitted. It writes nothing else, so every start is a crash recovery. */
  @Override
  public void close() throws IOException {
    try (lockChannel) {
      compactor.stop();
      compactionThread.join();
      committer.stop();
      commitThread.join();
      for (SegmentLog log : fullLogs) {
        log.close();
      }
      for (Segment segment : index.getSegments()) {
        segment.close();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while closing the storage");
    }
  }
}
