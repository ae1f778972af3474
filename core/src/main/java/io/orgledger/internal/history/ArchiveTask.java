package io.orgledger.internal.history;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.ObjectStore.Found;
import io.orgledger.internal.store.ObjectStore.GetRequest;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.store.Uploader;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One attempt to read or change the archive. Its first failure cancels its other callbacks. */
final class ArchiveTask {
  /** The records that one computation handles, in about a millisecond. */
  static final int SLICE_BYTES = 256 << 10;

  /** Above a full block and one further record. */
  private static final int MAX_SOURCE_OPEN_BYTES = 256 << 10;

  /** For a read that somebody waits for. */
  private static final int READ_CONCURRENCY = 32;

  /** A burst of hundreds of requests would take the thread from the writes. */
  private static final int MAINTENANCE_CONCURRENCY = 4;

  /** A fleet of 1,000 puts 200 interval objects a second, which four requests cannot follow. */
  private static final int MAX_SERIAL_READ_COUNT = 300;

  final Scheduler scheduler;
  final StoreClient store;

  /** Closed when the task fails or finishes. */
  private final ArchiveMemory memory;

  private final Lifetime lifetime = new Lifetime();
  private final Consumer<Failure> onFailure;
  private int defaultConcurrency = READ_CONCURRENCY;
  private long maxOpenBytes = PartitionTail.MAX_TAIL_BYTES;

  /**
   * Why an attempt has ended.
   *
   * @param isStale whether a concurrent change can be the cause, so that a new attempt may succeed
   */
  record Failure(boolean isStale, String reason) {}

  interface Callback<T> {
    void accept(T value) throws CorruptObjectException;
  }

  interface Computation<T> {
    T compute() throws CorruptObjectException;
  }

  private record Outcome<T>(@Nullable T value, @Nullable CorruptObjectException error) {}

  /** Creates a task that reads only metadata, or whose caller has reserved its memory. */
  ArchiveTask(Scheduler scheduler, StoreClient store, Consumer<Failure> onFailure) {
    this(scheduler, store, ArchiveMemory.createStandalone(scheduler), onFailure);
  }

  ArchiveTask(
      Scheduler scheduler, StoreClient store, ArchiveMemory memory, Consumer<Failure> onFailure) {
    this.scheduler = scheduler;
    this.memory = memory;
    this.store = store.createScopedClient(lifetime::isActive);
    this.onFailure = onFailure;
  }

  static ArchiveTask createForMaintenance(
      Scheduler scheduler,
      StoreClient store,
      ArchiveMemory memory,
      HistorySettings settings,
      Consumer<Failure> onFailure) {
    var task = new ArchiveTask(scheduler, store, memory, onFailure);
    task.defaultConcurrency = MAINTENANCE_CONCURRENCY;
    task.maxOpenBytes = settings.stepBytes();
    return task;
  }

  /** Sets the size of the decompressed records that the sources of a merge share. */
  void setMaxOpenBytes(long byteCount) {
    maxOpenBytes = byteCount;
  }

  /** Returns a task with reservations of its own, which fails and ends together with this one. */
  ArchiveTask createSubtask() {
    return new ArchiveTask(
        scheduler,
        store,
        memory.createChild(),
        failure -> fail(failure.isStale(), failure.reason()));
  }

  /** Returns a task on {@code source} that shares the memory, failure and end of this one. */
  ArchiveTask createSourceTask(StoreClient source) {
    return new ArchiveTask(
        scheduler,
        source.createScopedClient(store::isActive),
        memory,
        failure -> fail(failure.isStale(), failure.reason()));
  }

  /** Runs {@code next} once the step's reservation has grown. Only its first bytes wait. */
  void reserveStep(long byteCount, Runnable next) {
    memory.step.reserveBytes(byteCount, next);
  }

  /** Enlarges the step's reservation to {@code byteCount}, for memory that exists already. */
  void coverStep(long byteCount) {
    memory.step.coverBytes(byteCount);
  }

  void releaseStep() {
    memory.step.release();
  }

  /** Like {@link #reserveStep}. Nothing may wait for a step until they are released. */
  void reserveLargeRecords(long byteCount, Runnable next) {
    memory.largeRecords.reserveBytes(byteCount, next);
  }

  void releaseLargeRecords() {
    memory.largeRecords.release();
  }

  /** Returns the limit of the decompressed records that a merge of {@code sourceCount} keeps. */
  long getOpenBytes(int sourceCount) {
    return Math.min(maxOpenBytes, (long) sourceCount * MAX_SOURCE_OPEN_BYTES);
  }

  void fail(boolean isStale, String reason) {
    if (store.isActive()) {
      finish();
      onFailure.accept(new Failure(isStale, reason));
    }
  }

  /** Cancels the requests that are still running, whose failures would start another attempt. */
  void finish() {
    lifetime.close();
    memory.close();
  }

  <T> void invoke(Callback<T> callback, T value) {
    try {
      if (store.isActive()) {
        callback.accept(value);
      }
    } catch (CorruptObjectException e) {
      fail(/* isStale= */ false, String.valueOf(e.getMessage()));
    }
  }

  /** Runs {@code computation} off the protocol thread. Nothing else may use its data meanwhile. */
  <T> void compute(Computation<T> computation, Callback<T> callback) {
    scheduler.<Outcome<T>>computeAsync(
        () -> {
          try {
            return new Outcome<>(computation.compute(), null);
          } catch (CorruptObjectException e) {
            return new Outcome<>(null, e);
          }
        },
        outcome -> {
          if (outcome.error() != null) {
            fail(/* isStale= */ false, String.valueOf(outcome.error().getMessage()));
          } else {
            invoke(callback, requireNonNull(outcome.value()));
          }
        });
  }

  /** Reads an uploaded object, or a range of it. Fails if it is absent. */
  void readContent(GetRequest request, Callback<ByteString> callback) {
    Uploader.getContent(
        store::get,
        request,
        result -> {
          if (!(result instanceof Found found)) {
            fail(/* isStale= */ true, "object " + request.name() + ": absent");
          } else if (found.body().size() < request.length()) {
            fail(/* isStale= */ false, "object " + request.name() + ": truncated");
          } else {
            invoke(callback, found.body());
          }
        });
  }

  /** Runs {@code action} for all {@code inputs}, some at a time. Outputs have the same order. */
  <I, O> void mapAll(
      List<I> inputs, BiConsumer<I, Consumer<O>> action, Callback<List<O>> callback) {
    mapAll(inputs, defaultConcurrency, action, callback);
  }

  /** Returns the concurrency at which the reads of {@code objectCount} objects take about 6 s. */
  int computeConcurrency(int objectCount) {
    return Math.max(
        defaultConcurrency, Math.min(READ_CONCURRENCY, objectCount / MAX_SERIAL_READ_COUNT));
  }

  <I, O> void mapAll(
      List<I> inputs,
      int maxConcurrency,
      BiConsumer<I, Consumer<O>> action,
      Callback<List<O>> callback) {
    new Mapping<>(inputs, maxConcurrency, action, callback).startActions();
  }

  private final class Mapping<I, O> {
    private final List<I> inputs;
    private final int maxConcurrency;
    private final BiConsumer<I, Consumer<O>> action;
    private final Callback<List<O>> callback;
    private final SortedMap<Integer, O> outputs = new TreeMap<>();
    private int startedCount;
    private boolean isStarting;

    Mapping(
        List<I> inputs,
        int maxConcurrency,
        BiConsumer<I, Consumer<O>> action,
        Callback<List<O>> callback) {
      this.inputs = inputs;
      this.maxConcurrency = maxConcurrency;
      this.action = action;
      this.callback = callback;
    }

    /** An action may complete at once, which must not nest the next one. */
    void startActions() {
      if (isStarting) {
        return;
      }
      isStarting = true;
      while (startedCount < inputs.size()
          && startedCount - outputs.size() < maxConcurrency
          && store.isActive()) {
        int index = startedCount++;
        action.accept(
            inputs.get(index),
            output -> {
              outputs.put(index, output);
              startActions();
            });
      }
      isStarting = false;
      if (outputs.size() == inputs.size()) {
        invoke(callback, List.copyOf(outputs.values()));
      }
    }
  }
}
