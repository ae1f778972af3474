package io.orgledger.emulator.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Names, lists and atomically creates the numbered files of a data directory. */
record DataDirectory(Path root) {
  enum FileType {
    /** Records with their bodies. */
    SEGMENT,
    /** The metadata of the segment with the same id. It outlives the segment. */
    INDEX,
    /** All objects. Recovery replays the index files from the same id onward on top of it. */
    SNAPSHOT,
    /** The audited records of the segment with the same id. */
    AUDIT;

    String getSuffix() {
      return "." + name().toLowerCase(Locale.ROOT);
    }
  }

  Path getPath(FileType type, int id) {
    return root.resolve(String.format(Locale.ROOT, "%010d%s", id, type.getSuffix()));
  }

  NavigableSet<Integer> listIds(FileType type) throws IOException {
    NavigableSet<Integer> ids = new TreeSet<>();
    String glob = "[0-9]".repeat(10) + type.getSuffix();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(root, glob)) {
      for (Path path : paths) {
        ids.add(Integer.parseInt(path.getFileName().toString(), 0, 10, 10));
      }
    }
    return ids;
  }

  /** Durably creates a file of metadata records, and returns its size. */
  long writeMetadataFile(FileType type, int id, Iterable<Entry> entries) throws IOException {
    Path temporaryPath = root.resolve("metadata.tmp");
    long sizeBytes;
    try (RecordWriter writer = new RecordWriter(temporaryPath)) {
      for (Entry entry : entries) {
        writer.appendMetadata(entry);
      }
      writer.sync();
      sizeBytes = writer.getPosition();
    }
    Files.move(temporaryPath, getPath(type, id), StandardCopyOption.ATOMIC_MOVE);
    syncPath(root);
    return sizeBytes;
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  long getUsableBytes() {
    return root.toFile().getUsableSpace();
  }
}
