package io.orgledger.testkit.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.orgledger.testkit.history.proto.HistoryRecord;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds and streams history files. */
public final class HistoryReader {
  public static final String FILE_SUFFIX = ".history";

  private HistoryReader() {}

  /** Returns the history files at or below {@code paths}, and fails if there is none. */
  public static List<Path> findFiles(List<Path> paths) throws IOException {
    Set<Path> files = new TreeSet<>();
    for (Path path : paths) {
      try (Stream<Path> tree = Files.walk(path.toRealPath())) {
        tree.filter(file -> file.toString().endsWith(FILE_SUFFIX)).forEach(files::add);
      }
    }
    if (files.isEmpty()) {
      throw new IOException("no *" + FILE_SUFFIX + " file in " + paths);
    }
    return List.copyOf(files);
  }

  public static void readRecords(Path file, Consumer<HistoryRecord> consumer) throws IOException {
    long recordCount = 0;
    try (InputStream stream = Files.newInputStream(file)) {
      CodedInputStream input = CodedInputStream.newInstance(stream);
      for (; !input.isAtEnd(); recordCount++) {
        consumer.accept(HistoryRecord.parseFrom(input.readByteArray()));
        input.resetSizeCounter();
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IOException(file + " is truncated or damaged after " + recordCount + " records", e);
    }
  }
}
