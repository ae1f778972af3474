package io.orgledger.internal.direct;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.orgledger.api.UndoneVersions;
import io.orgledger.internal.execution.ImportedState;
import io.orgledger.internal.page.StoredRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An external merge sort of one key's request ids, whose number has no limit. */
final class RequestSpool implements ImportedState.SortedRequests {
  private static final int MAX_HEAP_BYTES = 8 << 20;
  private static final int REQUEST_HEAP_BYTES = 80;
  private static final int RECORD_BYTES = 6 * Long.BYTES + 2 * Integer.BYTES + 1;

  private static final Comparator<StoredRequest> ID_ORDER =
      Comparator.comparingLong(StoredRequest::timestampMillis)
          .thenComparingLong(StoredRequest::idHigh)
          .thenComparingInt(StoredRequest::idLow);

  private final List<StoredRequest> buffered = new ArrayList<>();
  private final List<Chunk> chunks = new ArrayList<>();
  private @Nullable FileChannel file;
  private int resultBytes;
  private UndoneVersions undone = UndoneVersions.NONE;

  /** Sorted records in a mapped range of the temporary file. */
  private record Chunk(ByteBuffer records, int count) {}

  private record Cursor(StoredRequest request, Iterator<StoredRequest> remainder) {}

  @Override
  public void add(StoredRequest request) {
    buffered.add(request);
    resultBytes += request.result().size();
    if (getHeapBytes() >= MAX_HEAP_BYTES) {
      try {
        spillChunk();
      } catch (IOException e) {
        throw new UncheckedIOException(
            "cannot write request ids to a file in java.io.tmpdir: " + e, e);
      }
    }
  }

  @Override
  public void setUndoneVersions(UndoneVersions undone) {
    this.undone = undone;
  }

  long getHeapBytes() {
    return (long) REQUEST_HEAP_BYTES * buffered.size() + resultBytes;
  }

  /** Returns the heap that all the ids would take. */
  long getSizeBytes() {
    return (long) MAX_HEAP_BYTES * chunks.size() + getHeapBytes();
  }

  private void spillChunk() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile("orgledger-import", ".tmp"), READ, WRITE, DELETE_ON_CLOSE);
    }
    buffered.sort(ID_ORDER);
    ByteBuffer records = ByteBuffer.allocate(RECORD_BYTES * buffered.size() + resultBytes);
    buffered.forEach(request -> writeRecord(request, records));
    long offset = file.position();
    Channels.newOutputStream(file).write(records.array(), records.arrayOffset(), records.limit());
    chunks.add(
        new Chunk(
            file.map(FileChannel.MapMode.READ_ONLY, offset, records.limit()), buffered.size()));
    buffered.clear();
    resultBytes = 0;
  }

  private static void writeRecord(StoredRequest request, ByteBuffer output) {
    output
        .putLong(request.idHigh())
        .putInt(request.idLow())
        .putLong(request.requestHash())
        .putLong(request.timestampMillis())
        .putLong(request.version())
        .putInt(request.result().size());
    request.result().copyTo(output);
    output
        .put((byte) (request.rejected() ? 1 : 0))
        .putLong(request.round())
        .putLong(request.submissionTag());
  }

  private static StoredRequest readRecord(ByteBuffer input) {
    return new StoredRequest(
        input.getLong(),
        input.getInt(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        ByteString.copyFrom(input, input.getInt()),
        input.get() != 0,
        input.getLong(),
        input.getLong());
  }

  @Override
  public Iterator<StoredRequest> iterator() {
    buffered.sort(ID_ORDER);
    MergingIterator merged = new MergingIterator();
    merged.addInput(buffered.iterator());
    for (Chunk chunk : chunks) {
      ByteBuffer input = chunk.records().duplicate();
      merged.addInput(Stream.generate(() -> readRecord(input)).limit(chunk.count()).iterator());
    }
    return merged;
  }

  /** Deletes the temporary file. Its mapped ranges stay readable until they are collected. */
  void finishAdding() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class MergingIterator implements Iterator<StoredRequest> {
    private final PriorityQueue<Cursor> cursors =
        new PriorityQueue<>(Comparator.comparing(Cursor::request, ID_ORDER));

    /** The remaining records of the current id, by version. */
    private final NavigableMap<Long, StoredRequest> selected = new TreeMap<>();

    void addInput(Iterator<StoredRequest> input) {
      if (input.hasNext()) {
        cursors.add(new Cursor(input.next(), input));
      }
    }

    @Override
    public boolean hasNext() {
      return !selected.isEmpty() || !cursors.isEmpty();
    }

    @Override
    public StoredRequest next() {
      if (selected.isEmpty()) {
        selectRecordsOfNextId();
      }
      return selected.pollFirstEntry().getValue();
    }

    private void selectRecordsOfNextId() {
      StoredRequest first = cursors.element().request();
      StoredRequest latest = null;
      while (!cursors.isEmpty() && ID_ORDER.compare(first, cursors.element().request()) == 0) {
        StoredRequest request = removeFirst();
        if (undone.containsVersion(request.version())) {
          selected.put(request.version(), request);
        } else if (latest == null || request.version() > latest.version()) {
          latest = request;
        }
      }
      if (latest != null) {
        selected.put(latest.version(), latest);
      }
    }

    private StoredRequest removeFirst() {
      Cursor first = cursors.remove();
      addInput(first.remainder());
      return first.request();
    }
  }
}
