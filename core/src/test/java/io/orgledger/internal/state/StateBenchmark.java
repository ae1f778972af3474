package io.orgledger.internal.state;

import com.google.protobuf.ByteString;
import io.orgledger.internal.page.Checkpoint;
import io.orgledger.internal.page.CheckpointResult;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectStore.Found;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the state without an engine, over a bucket outside the heap. The arguments are {@code
 * hot ID_COUNT} or {@code fleet KEY_COUNT HOURS HEAD_BUFFER_BYTES PAGE_BYTES}.
 */
public final class StateBenchmark {
  private static final int METER_COUNT = 4;

  private final StateFixture fixture;
  private long deltaBytes;
  private long runCount;
  private long missCount;

  private StateBenchmark(StateSettings settings) {
    fixture = new StateFixture(1, settings, new OffHeapBucket());
  }

  public static void main(String[] arguments) throws CorruptObjectException {
    long[] values = Stream.of(arguments).skip(1).mapToLong(Long::parseLong).toArray();
    StateSettings defaults = StateSettings.DEFAULT;
    if (arguments[0].equals("hot")) {
      new StateBenchmark(defaults).runHotKey(values[0]);
      return;
    }
    StateSettings settings =
        new StateSettings(
            defaults.cacheBytes(),
            (int) values[2],
            (int) values[3],
            defaults.idBlockCount(),
            defaults.idPageCount(),
            defaults.maxStateBytes(),
            defaults.collectionPeriod());
    new StateBenchmark(settings).runFleet((int) values[0], (int) values[1]);
  }

  /** Looks up a new id, reads the first of {@code names}, writes all, and encodes the delta. */
  private void applyWrite(KeyState state, String... names) {
    Request request = fixture.createRequest().setIdTimestampMillis(fixture.wallMillis).build();
    List<Mutation> mutations = new ArrayList<>(names.length);
    for (String name : names) {
      mutations.add(new Mutation(name, ByteString.copyFrom(new byte[8])));
    }
    long firstRun = runCount;
    fixture.read(
        state,
        pins -> {
          runCount++;
          state.findRequest(request, fixture.wallMillis, pins);
          state.get(names[0], pins);
          return state.findLimitViolation(mutations, ByteString.EMPTY, pins);
        });
    missCount += runCount > firstRun + 1 ? 1 : 0;
    state.applyWrite(
        mutations, List.of(StoredRequest.of(request, ByteString.EMPTY)), fixture.wallMillis, 0);
    deltaBytes += state.encodeDelta(state.getVersion() - 1).getSerializedSize();
  }

  /** Models 50,000 writes/s, 60 ms for each store request, and a checkpoint every 512 KB. */
  private void runHotKey(long idCount) {
    KeyState state = fixture.open(Snapshot.getDefaultInstance());
    List<CheckpointResult> results = new ArrayList<>();
    List<Long> taskNanos = new ArrayList<>();
    Snapshot snapshot = Snapshot.getDefaultInstance();
    boolean checkpointing = false;
    long writeNanos = 0;
    int maxRunCount = 0;
    while (state.getVersion() < idCount) {
      long startNanos = System.nanoTime();
      for (int count = 0; count < 3000; count++) {
        applyWrite(state, "m/api_calls");
      }
      writeNanos += System.nanoTime() - startNanos;
      fixture.advanceClocks(Duration.ofMillis(60));
      fixture.runPendingRequests(taskNanos::add);
      if (!results.isEmpty()) {
        Checkpoint checkpoint = (Checkpoint) results.remove(0);
        checkpoint.onSaved().run();
        snapshot = checkpoint.snapshot();
        maxRunCount = Math.max(maxRunCount, snapshot.getIdRunsCount());
        checkpointing = false;
      } else if (!checkpointing && state.getLogBytes() > 512 << 10) {
        state.prepareCheckpoint(1, results::add);
        checkpointing = true;
      }
    }
    Collections.sort(taskNanos);
    System.out.printf(
        "write_ns=%d background_ns=%d task_p99_us=%d task_max_us=%d runs=%d max_runs=%d"
            + " head_bytes=%d%n",
        writeNanos / idCount,
        taskNanos.stream().mapToLong(Long::longValue).sum() / idCount,
        taskNanos.get(taskNanos.size() * 99 / 100) / 1000,
        taskNanos.get(taskNanos.size() - 1) / 1000,
        snapshot.getIdRunsCount(),
        maxRunCount,
        snapshot.getSerializedSize());
    printTotals(idCount, List.of(state));
  }

  /** Gives each key of 100 KB 135 writes and a checkpoint every 30 minutes. */
  private void runFleet(int keyCount, int hourCount) throws CorruptObjectException {
    List<KeyState> states = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      Iterator<StateEntry> entries =
          IntStream.range(0, 200)
              .mapToObj(entry -> new StateEntry("i/" + entry, ByteString.copyFrom(new byte[500])))
              .iterator();
      states.add(
          fixture.open(
              fixture.build(1, new StateImage(1, 0, entries, Collections.emptyIterator(), 0))));
    }
    long preloadWriteCount = fixture.getCounter("page_writes_total");
    long headBytes = 0;
    long writeCount = 0;
    long writeNanos = 0;
    for (int period = 0; period < 2 * hourCount; period++) {
      for (int step = 0; step < 135; step++) {
        // As in the ledger, each meter adds an entry without reading it every quarter hour.
        String meter = "m/meter_" + step % METER_COUNT;
        String[] names =
            step % 68 < METER_COUNT
                ? new String[] {meter, "u" + meter + (100_000 + 2 * period + step / 68)}
                : new String[] {meter};
        long startNanos = System.nanoTime();
        for (KeyState state : states) {
          applyWrite(state, names);
        }
        writeNanos += System.nanoTime() - startNanos;
        for (int index = step; index < keyCount; index += 135) {
          headBytes += fixture.saveCheckpoint(states.get(index), 1).getSerializedSize();
        }
        writeCount += keyCount;
        fixture.advanceClocks(Duration.ofMinutes(30).dividedBy(135));
      }
    }
    long checkpointCount = 2L * hourCount * keyCount;
    System.out.printf(
        "write_ns=%d pages_per_checkpoint=%.3f mean_head_bytes=%d%n",
        writeNanos / writeCount,
        (fixture.getCounter("page_writes_total") - preloadWriteCount) / (double) checkpointCount,
        headBytes / checkpointCount);
    printTotals(writeCount, states);
  }

  private void printTotals(long writeCount, List<KeyState> states) {
    System.gc();
    System.out.printf(
        "delta_bytes=%d writes_with_miss=%.4f%% live_heap_mb=%d estimated_state_mb=%d %s%n",
        deltaBytes / writeCount,
        100.0 * missCount / writeCount,
        (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20,
        states.stream().mapToLong(KeyState::getMemoryBytes).sum() >> 20,
        fixture.metrics.getValues());
  }

  /** Keeps bodies in direct buffers, so that the heap limit applies to the state alone. */
  private static final class OffHeapBucket extends TreeMap<String, Found> {
    private final Map<Object, ByteBuffer> bodies = new HashMap<>();

    @Override
    public Found put(String name, Found object) {
      ByteBuffer body = ByteBuffer.allocateDirect(object.body().size());
      object.body().copyTo(body);
      bodies.put(name, body);
      return null;
    }

    @Override
    public Found get(Object name) {
      ByteBuffer body = bodies.get(name);
      return body == null ? null : new Found(ByteString.copyFrom(body.rewind()), "etag");
    }

    @Override
    public Found remove(Object name) {
      bodies.remove(name);
      return null;
    }
  }
}
