package io.orgledger.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.api.Application;
import io.orgledger.api.Codec;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.RejectedException;
import io.orgledger.api.RequestId;
import io.orgledger.api.StateView;
import io.orgledger.api.Transaction;
import io.orgledger.api.Write;
import io.orgledger.api.WriteResult;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.OperationRunner.Completed;
import io.orgledger.internal.execution.OperationRunner.Outcome;
import io.orgledger.internal.page.Checkpoint;
import io.orgledger.internal.page.CheckpointResult;
import io.orgledger.internal.page.LoadResult;
import io.orgledger.internal.page.Loaded;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.InMemoryObjectStore;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.time.TimeSource;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One key with tiny pages and a runner, on a clock that the test advances. */
final class RunnerFixture implements Scheduler {
  static final String KEY = "acme";
  static final long ROUND = 7;

  /** Adds to a sum, and rejects a negative result. */
  static final Command<Long, Long> ADD =
      Command.of(
          "add",
          1,
          Codec.LONG,
          Codec.LONG,
          (transaction, amount) -> {
            long sum = transaction.add("sum", amount);
            if (sum < 0) {
              throw new RejectedException("overdrawn", "sum would be " + sum);
            }
            return sum;
          });

  private static final Instant START_TIME = Instant.parse("2027-01-07T10:00:00Z");

  final Metrics metrics = new Metrics();
  final MemoryBudget memory = new MemoryBudget(MemoryBudget.getLimitForHeap(512 << 20));
  KeyState state;
  InvocationInterceptor interceptor;
  long storeClockMillis;
  int pageMissCount;

  /** Applies from the next {@link #reopenCold}. */
  long maxStateBytes = StateSettings.TINY.maxStateBytes();

  /** Makes the writes that the runner itself submits unavailable. */
  boolean isCutOff;

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));
  private final SplittableRandom random = new SplittableRandom(1);
  private final StoreClient client =
      new StoreClient(
          new InMemoryObjectStore(new TreeMap<>(), this::execute, 10), this, () -> true);
  private Consumer<Transaction> script = transaction -> {};
  private final Command<Empty, Empty> scriptCommand =
      Command.of(
          "script",
          1,
          Codec.EMPTY,
          Codec.EMPTY,
          (transaction, input) -> {
            script.accept(transaction);
            return input;
          });
  private ApplicationRunner runner;
  private long nanos;
  private Duration clockOffset = Duration.ZERO;
  private long taskCount;

  private record Task(long dueNanos, long number, Runnable action) {}

  RunnerFixture(Application.Builder application) {
    deploy(application, ExecutionSettings.DEFAULT);
    open(Snapshot.getDefaultInstance());
  }

  /** Replaces the runner, as a holder with another release would. */
  void deploy(Application.Builder application, ExecutionSettings settings) {
    interceptor =
        InvocationInterceptor.create(
            this, new InMemoryObjectStore(new TreeMap<>(), this::execute, 1), metrics);
    runner =
        new ApplicationRunner(
            application.addCommand(scriptCommand).build(),
            this,
            interceptor,
            metrics,
            () -> Runnable::run,
            new TimeSource(this, () -> storeClockMillis),
            memory,
            settings);
  }

  private void submitReport(Request request, long timeoutNanos, Consumer<Response> callback) {
    callback.accept(
        isCutOff
            ? Response.newBuilder().setStatus(Response.Status.STATUS_UNAVAILABLE).build()
            : run(request));
  }

  Response run(Request request) {
    return ((Completed)
            runToCompletion(pins -> runner.runRequest(KEY, ROUND, state, request, pins)))
        .response();
  }

  <I, R> WriteResult<R> submit(RequestId requestId, Command<I, R> command, I input) {
    Request request = Messages.encodeWrite(Write.of(KEY, requestId, command, input));
    return Messages.decodeWriteResult(run(request), command.getResultCodec());
  }

  WriteResult<Empty> tryWrite(Consumer<Transaction> function) {
    script = function;
    return submit(new RequestId(random.nextLong(), 0, null), scriptCommand, Empty.INSTANCE);
  }

  void write(Consumer<Transaction> function) {
    tryWrite(function).requireValue();
  }

  <T> T read(Function<StateView, T> function) {
    PagePins pins = new PagePins();
    while (true) {
      try {
        return function.apply(new StateReader(KEY, state, pins, getWallMillis()));
      } catch (PageMissException e) {
        loadPages(pins);
      }
    }
  }

  Completed fireTimer() {
    return (Completed) tryFireTimer();
  }

  Outcome tryFireTimer() {
    return runToCompletion(pins -> runner.fireTimer(KEY, ROUND, state, pins, this::submitReport));
  }

  /** Fires and saves what is due, as the engine does, and returns the number of writes. */
  int fireDueTimers() {
    int count = 0;
    while (Delays.isInFuture(state.getDelayStartMillis(), runner.readTime().latestMillis())
        || (state.getNextDueMillis() != 0
            && state.getNextDueMillis() <= runner.readTime().earliestMillis())) {
      if (!(tryFireTimer() instanceof Completed completed)
          || completed.response().getStatus() != Response.Status.STATUS_SAVED) {
        break;
      }
      assertThat(++count).as("firings without the clock advancing").isLessThan(1000);
      if (completed.afterSave() != null) {
        completed.afterSave().run();
      }
      runDueTasks();
    }
    return count;
  }

  /** Checkpoints the key and opens it with an empty cache, so that reads miss their pages. */
  void reopenCold() {
    List<CheckpointResult> results = new ArrayList<>();
    state.prepareCheckpoint(ROUND, results::add);
    runDueTasks();
    open(((Checkpoint) results.get(0)).snapshot());
  }

  void advance(Duration duration) {
    nanos += duration.toNanos();
    runDueTasks();
  }

  Instant getTime() {
    return START_TIME.plusNanos(nanos).plus(clockOffset);
  }

  /** Moves the wall clock only. */
  void stepClock(Duration step) {
    clockOffset = clockOffset.plus(step);
  }

  private void open(Snapshot snapshot) {
    StateSettings tiny = StateSettings.TINY;
    var settings =
        new StateSettings(
            tiny.cacheBytes(),
            tiny.headBufferBytes(),
            tiny.pageBytes(),
            tiny.idBlockCount(),
            tiny.idPageCount(),
            maxStateBytes,
            tiny.collectionPeriod());
    try {
      state = new PagedStateStore(this, client, client, metrics, settings).openState(KEY, snapshot);
    } catch (CorruptObjectException e) {
      throw new AssertionError(e);
    }
  }

  private Outcome runToCompletion(Function<PagePins, Outcome> attempt) {
    PagePins pins = new PagePins();
    long version = state.getVersion();
    while (true) {
      Outcome outcome = attempt.apply(pins);
      if (!(outcome instanceof OperationRunner.PageMiss)) {
        return outcome;
      }
      assertThat(state.getVersion()).as("version after a page miss").isEqualTo(version);
      pageMissCount++;
      loadPages(pins);
    }
  }

  private void loadPages(PagePins pins) {
    List<LoadResult> results = new ArrayList<>();
    state.loadPages(pins, results::add);
    runDueTasks();
    assertThat(results).containsExactly(new Loaded());
  }

  private void runDueTasks() {
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= nanos) {
      tasks.remove().action().run();
    }
  }

  @Override
  public long getNanos() {
    return nanos;
  }

  @Override
  public long getWallMillis() {
    return getTime().toEpochMilli();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable action) {
    Task task = new Task(nanos + delayNanos, taskCount++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }
}
