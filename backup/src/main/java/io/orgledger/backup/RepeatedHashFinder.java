package io.orgledger.backup;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the repeats among uniformly distributed hashes. Full buffers go to a temporary file as
 * sorted runs, which are compared one range of values at a time: 100 million hashes need under 10
 * MB of heap.
 */
final class RepeatedHashFinder implements Closeable {
  private static final int RUN_LENGTH = 1 << 17;
  private static final int RANGE_BITS = 8;
  private static final int RANGE_COUNT = 1 << RANGE_BITS;

  private final long[] buffer = new long[RUN_LENGTH];

  /** For each run in the file, the index of each range's first hash, and then the run's length. */
  private final List<int[]> rangeStartsByRun = new ArrayList<>();

  private int bufferLength;
  private @Nullable FileChannel file;

  void addHash(long hash) {
    if (bufferLength == RUN_LENGTH) {
      try {
        writeRun();
      } catch (IOException e) {
        throw new UncheckedIOException("cannot write to java.io.tmpdir: " + e.getMessage(), e);
      }
    }
    buffer[bufferLength++] = hash;
  }

  Set<Long> findRepeats() throws IOException {
    Set<Long> repeats = new HashSet<>();
    int[] bufferStarts = sortBuffer();
    for (int range = 0; range < RANGE_COUNT; range++) {
      LongStream.Builder builder = LongStream.builder();
      Arrays.stream(buffer, bufferStarts[range], bufferStarts[range + 1]).forEach(builder);
      for (int run = 0; file != null && run < rangeStartsByRun.size(); run++) {
        int[] starts = rangeStartsByRun.get(run);
        file.position(((long) run * RUN_LENGTH + starts[range]) * Long.BYTES);
        int byteCount = (starts[range + 1] - starts[range]) * Long.BYTES;
        ByteBuffer bytes = ByteBuffer.wrap(Channels.newInputStream(file).readNBytes(byteCount));
        while (bytes.hasRemaining()) {
          builder.add(bytes.getLong());
        }
      }
      long[] hashes = builder.build().sorted().toArray();
      for (int index = 1; index < hashes.length; index++) {
        if (hashes[index] == hashes[index - 1]) {
          repeats.add(hashes[index]);
        }
      }
    }
    return repeats;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private void writeRun() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile("orgledger-import", ".tmp"), READ, WRITE, DELETE_ON_CLOSE);
    }
    rangeStartsByRun.add(sortBuffer());
    ByteBuffer bytes = ByteBuffer.allocate(RUN_LENGTH * Long.BYTES);
    bytes.asLongBuffer().put(buffer);
    Channels.newOutputStream(file).write(bytes.array());
    bufferLength = 0;
  }

  /** Returns the index at which each range starts, and then the buffer's length. */
  private int[] sortBuffer() {
    Arrays.sort(buffer, 0, bufferLength);
    int[] starts = new int[RANGE_COUNT + 1];
    for (int index = 0; index < bufferLength; index++) {
      starts[(int) (buffer[index] >> (Long.SIZE - RANGE_BITS)) + RANGE_COUNT / 2 + 1]++;
    }
    for (int range = 0; range < RANGE_COUNT; range++) {
      starts[range + 1] += starts[range];
    }
    return starts;
  }
}
