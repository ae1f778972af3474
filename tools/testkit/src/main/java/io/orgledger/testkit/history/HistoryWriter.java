package io.orgledger.testkit.history;

import io.orgledger.testkit.history.proto.Attempt;
import io.orgledger.testkit.history.proto.HistoryRecord;
import io.orgledger.testkit.load.EpochClock;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;

/** Appends records to a history file. Thread safe. */
public final class HistoryWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 16;

  private final OutputStream output;

  private HistoryWriter(Path file, StandardOpenOption option) throws IOException {
    output = new BufferedOutputStream(Files.newOutputStream(file, option), BUFFER_BYTES);
  }

  /** Fails if {@code file} exists, since it would belong to another run. */
  public static HistoryWriter createFile(Path file) throws IOException {
    return new HistoryWriter(file, StandardOpenOption.CREATE_NEW);
  }

  public static HistoryWriter appendToFile(Path file) throws IOException {
    return new HistoryWriter(file, StandardOpenOption.APPEND);
  }

  /** Returns the current time of records. */
  public static long getMicros() {
    return TimeUnit.NANOSECONDS.toMicros(EpochClock.getNanos());
  }

  public void writeAttempt(Attempt.Builder attempt) {
    writeRecord(HistoryRecord.newBuilder().setAttempt(attempt));
  }

  public synchronized void writeRecord(HistoryRecord.Builder record) {
    try {
      record.build().writeDelimitedTo(output);
      if (!record.hasAttempt() && !record.hasFinalState()) {
        output.flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }
}
