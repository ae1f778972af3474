package io.orgledger.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** The output of an unfinished export, which one process at a time may write and rename. */
final class PartialFile implements Closeable {
  static final String PARTIAL_SUFFIX = ".partial";

  private final Path path;
  private final Object fileKey;
  private final FileChannel channel;

  /** Opens or creates {@code path}, and changes no content. */
  PartialFile(Path path) throws IOException {
    this.path = path;
    // A channel does not tell which file it has open, so the key is read before and after.
    Files.write(path, new byte[0], CREATE, WRITE);
    fileKey = readFileKey();
    channel = FileChannel.open(path, WRITE);
  }

  /** Returns the locked channel. Fails if another export has the file, or has finished it. */
  FileChannel lockChannel() throws IOException {
    if (channel.tryLock() == null || !Files.exists(path) || !fileKey.equals(readFileKey())) {
      throw new IOException("another export is writing " + path);
    }
    return channel;
  }

  /**
   * Renames the file durably, while it is locked. Without {@code options}, fails if {@code target}
   * exists.
   */
  void moveFile(Path target, CopyOption... options) throws IOException {
    Files.move(path, target, options);
    try (FileChannel directory = FileChannel.open(target.getParent())) {
      directory.force(/* metaData= */ true);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private Object readFileKey() throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
