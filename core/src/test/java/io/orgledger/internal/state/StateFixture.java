package io.orgledger.internal.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.page.Checkpoint;
import io.orgledger.internal.page.CheckpointResult;
import io.orgledger.internal.page.LoadResult;
import io.orgledger.internal.page.Loaded;
import io.orgledger.internal.page.Mutation;
import io.orgledger.internal.page.PageAuditor;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.page.StoredRequest;
import io.orgledger.internal.proto.Delta;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.requestid.RequestBatch;
import io.orgledger.internal.requestid.RequestLookup;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.ObjectStore;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.ObjectStore.GetResult;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.time.TimeSource;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A bucket and a scheduler, with store requests that complete in a seeded random order. */
public final class StateFixture implements Scheduler {
  static final String KEY = "acme";
  private static final Duration CLOCK_POLL_INTERVAL = Duration.ofMinutes(1);

  public final NavigableMap<String, Found> objects;
  final Metrics metrics = new Metrics();
  final StateSettings settings;
  final PagedStateStore store;
  long nanos;
  public long wallMillis = Instant.parse("2027-01-07T10:00:00Z").toEpochMilli();
  public long storeMillis = wallMillis;
  public boolean storeHasClock = true;
  boolean ignoresTimers;

  private final SplittableRandom random;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> requests = new ArrayList<>();
  private final ObjectStore bucket;
  private final List<Runnable> clockPolls = new ArrayList<>();
  private boolean usesClusterClock;
  private long nextId;

  public StateFixture(long seed, StateSettings settings) {
    this(seed, settings, new TreeMap<>());
  }

  StateFixture(long seed, StateSettings settings, NavigableMap<String, Found> objects) {
    this.objects = objects;
    this.bucket = new InMemoryObjectStore(objects, tasks::add, 7);
    this.random = new SplittableRandom(seed);
    this.settings = settings;
    this.store = createStore();
  }

  /** Returns a store with an empty cache, as on another replica. */
  PagedStateStore createStore() {
    StoreClient client = new StoreClient(new DelayedStore(), this, () -> true);
    return new PagedStateStore(this, client, client, metrics, settings);
  }

  PagedStateStore createStore(MemoryBudget memory) {
    StoreClient client = new StoreClient(new DelayedStore(), this, () -> true);
    return new PagedStateStore(
        this,
        new TimeSource(this, client::getClockMillis),
        client,
        client,
        metrics,
        settings,
        memory,
        "pinned_pages");
  }

  /** Returns the store of a new replica that maintains the cluster's clock. */
  public PagedStateStore startReplica() {
    usesClusterClock = true;
    PagedStateStore replica = createStore();
    replica.getClock().startPolling(CLOCK_POLL_INTERVAL.toNanos());
    runUntilIdle();
    return replica;
  }

  public void stopReplicas() {
    clockPolls.clear();
  }

  /** Advances all clocks, while the started replicas poll the cluster's clock. */
  public void runReplicas(Duration duration) {
    for (long count = duration.dividedBy(CLOCK_POLL_INTERVAL); count > 0; count--) {
      advanceClocks(CLOCK_POLL_INTERVAL);
      tasks.addAll(clockPolls);
      clockPolls.clear();
      runUntilIdle();
    }
  }

  public KeyState open(Snapshot snapshot) {
    return open(store, snapshot);
  }

  public KeyState openCold(Snapshot snapshot) {
    return open(createStore(), snapshot);
  }

  public KeyState open(StateStore store, Snapshot snapshot) {
    try {
      return store.openState(KEY, snapshot);
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
  }

  KeyState replayState(Snapshot snapshot, List<Delta> deltas) {
    return await(
        onReplayed ->
            store.replayState(
                KEY,
                snapshot,
                deltas,
                new StateStore.ReplayCallback(
                    () -> true,
                    onReplayed,
                    reason -> {
                      throw new AssertionError(reason);
                    })));
  }

  /** Runs one task or store request, and returns whether there was one. */
  boolean runStep() {
    if (!tasks.isEmpty()) {
      tasks.remove().run();
    } else if (!requests.isEmpty()) {
      requests.remove(random.nextInt(requests.size())).run();
    } else {
      return false;
    }
    return true;
  }

  /** Completes the requests that are pending now, and reports the CPU time of each task. */
  void runPendingRequests(Consumer<Long> onTaskNanos) {
    requests.forEach(Runnable::run);
    requests.clear();
    while (!tasks.isEmpty()) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      tasks.remove().run();
      onTaskNanos.accept(
          ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
    }
  }

  public void runUntilIdle() {
    while (runStep()) {}
  }

  <T> T await(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    while (results.isEmpty()) {
      assertThat(runStep()).as("an operation is pending").isTrue();
    }
    return results.get(0);
  }

  /** Reruns {@code read} until it misses no page. */
  public <T> T read(KeyState state, Function<PagePins, T> read) {
    PagePins pins = new PagePins();
    while (true) {
      try {
        return read.apply(pins);
      } catch (PageMissException e) {
        assertThat(pins.hasMisses()).isTrue();
        assertThat(this.<LoadResult>await(callback -> state.loadPages(pins, callback)))
            .isEqualTo(new Loaded());
      }
    }
  }

  public RequestLookup findRequest(KeyState state, Request request) {
    return read(state, pins -> state.findRequest(request, wallMillis, pins));
  }

  /** Returns a request with an unused id and no timestamp. */
  public Request.Builder createRequest() {
    return Request.newBuilder().setIdHigh(++nextId).setIdLow(7).setRequestHash(random.nextLong());
  }

  public void write(KeyState state, Request request, Mutation... mutations) {
    state.applyWrite(
        List.of(mutations), List.of(StoredRequest.of(request, ByteString.EMPTY)), wallMillis, 0);
  }

  public void writeIds(KeyState state, int count) {
    for (int index = 0; index < count; index++) {
      write(state, createRequest().build());
    }
  }

  public Snapshot saveCheckpoint(KeyState state, long round) {
    Checkpoint checkpoint =
        (Checkpoint)
            this.<CheckpointResult>await(callback -> state.prepareCheckpoint(round, callback));
    checkpoint.onSaved().run();
    runUntilIdle();
    return checkpoint.snapshot();
  }

  Snapshot build(long round, StateImage image) {
    Snapshot snapshot =
        await(
            onBuilt ->
                store.buildSnapshot(
                    KEY,
                    round,
                    image,
                    () -> {},
                    onBuilt,
                    failure -> {
                      throw new AssertionError(failure.reason());
                    }));
    runUntilIdle();
    return snapshot;
  }

  PageAuditor.Audit audit(Snapshot snapshot) {
    return await(
        callback -> {
          try {
            store.verifyPages(KEY, snapshot, callback);
          } catch (CorruptObjectException e) {
            throw new AssertionError(e);
          }
        });
  }

  List<StoredRequest> listRequests(KeyState state) {
    List<StoredRequest> stored = new ArrayList<>();
    OptionalLong cursor = OptionalLong.of(0);
    while (cursor.isPresent()) {
      long position = cursor.getAsLong();
      RequestBatch batch = read(state, pins -> state.scanRequests(position, pins));
      stored.addAll(batch.requests());
      cursor = batch.nextCursor();
    }
    return stored;
  }

  long getCounter(String series) {
    return metrics.getValues().get(series);
  }

  public void advanceClocks(Duration duration) {
    nanos += duration.toNanos();
    wallMillis += duration.toMillis();
    storeMillis += duration.toMillis();
  }

  @Override
  public long getNanos() {
    return nanos;
  }

  @Override
  public long getWallMillis() {
    return wallMillis;
  }

  @Override
  public boolean hasSimulatedWallClock() {
    return !usesClusterClock;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    if (ignoresTimers) {
      return () -> {};
    }
    assertThat(delayNanos)
        .as("no store request fails, so none is retried")
        .isEqualTo(CLOCK_POLL_INTERVAL.toNanos());
    clockPolls.add(task);
    return () -> clockPolls.remove(task);
  }

  /** Applies each request only when the fixture selects it. */
  private final class DelayedStore implements ObjectStore {
    @Override
    public long getClockMillis() {
      return storeHasClock ? storeMillis : 0;
    }

    @Override
    public void get(GetRequest request, Consumer<GetResult> callback) {
      requests.add(() -> bucket.get(request, callback));
    }

    @Override
    public void put(
        String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
      requests.add(() -> bucket.put(name, body, condition, callback));
    }

    @Override
    public void list(String prefix, String token, Consumer<ListResult> callback) {
      requests.add(() -> bucket.list(prefix, token, callback));
    }

    @Override
    public void delete(List<String> names, Consumer<DeleteResult> callback) {
      requests.add(() -> bucket.delete(names, callback));
    }
  }
}
