package io.orgledger.testkit.simulation;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.testkit.simulation.EventQueue.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The event queue, true time and random source of one simulation. Events take no time, and an
 * exception that escapes from one ends the run. The same seed and calls give the same run.
 */
public final class SimulatedWorld {
  /** The wall clock at time 0: 2027-01-01T00:00:00Z. */
  public static final long START_WALL_MILLIS = 1_798_761_600_000L;

  private static final int MAX_EVENTS_PER_INSTANT = 5_000_000;

  /** Fewer tasks do not repay waking another thread. */
  private static final int MIN_TASKS_PER_THREAD = 8;

  /** Collects the events of the task that this thread runs in parallel with others. */
  private static final ThreadLocal<List<Event>> NEW_EVENTS = new ThreadLocal<>();

  private final long seed;
  private final SplittableRandom random;
  private final EventQueue queue = new EventQueue();
  private final SimulatedStore store;
  private final SimulatedZones zones;
  private final SimulatedNetwork network;
  private final ClientPorts clientPorts = new ClientPorts(this);
  private final SimulatedFeatureLevels featureLevels = new SimulatedFeatureLevels(this);
  private final TurnScheduler turnScheduler = new TurnScheduler(this);
  private int threadCount = 1;
  private boolean runningInParallel;
  private @Nullable Consumer<String> traceSink;
  private long maxTaskDelayNanos;
  private long nowNanos;
  private long wallAdvanceMillis;

  private long eventCount;
  private int instantEventCount;
  private long digest;

  public SimulatedWorld(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    store = new SimulatedStore(this, random.split());
    zones = new SimulatedZones(this, seed);
    network = new SimulatedNetwork(this, random.split());
  }

  /** Starts a process that listens on {@code address}, where no other process may be alive. */
  public SimulatedProcess startProcess(String address) {
    SimulatedProcess process = new SimulatedProcess(this, address, random.split());
    network.bindAddress(process);
    return process;
  }

  /** Delays each task of a process by up to {@code delay}, so that I/O can come before it. */
  public void setMaxTaskDelay(Duration delay) {
    maxTaskDelayNanos = delay.toNanos();
  }

  /**
   * Runs the processes that have machines on up to {@code count} threads, which does not change the
   * run. Their tasks may then share no state except through {@link #schedule}, which excludes
   * traces, task delays, message faults and the reference model.
   */
  public void setThreadCount(int count) {
    threadCount = count;
  }

  TurnScheduler getTurnScheduler() {
    return turnScheduler;
  }

  long sampleTaskDelayNanos() {
    return maxTaskDelayNanos == 0 || random.nextBoolean() ? 0 : random.nextLong(maxTaskDelayNanos);
  }

  public SimulatedStore getStore() {
    return store;
  }

  /** Returns a further bucket, which no replica uses. */
  public SimulatedStore createStore() {
    return new SimulatedStore(this, random.split());
  }

  public SimulatedZones getZones() {
    return zones;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SimulatedFeatureLevels getFeatureLevels() {
    return featureLevels;
  }

  public ClientPorts getClientPorts() {
    return clientPorts;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public long getSeed() {
    return seed;
  }

  public long getNanos() {
    return nowNanos;
  }

  /** Returns the wall clock of a process whose own clock has not jumped. */
  public long getWallMillis() {
    return getWallMillisAfter(0);
  }

  long getWallMillisAfter(long delayNanos) {
    return START_WALL_MILLIS + (nowNanos + delayNanos) / 1_000_000 + wallAdvanceMillis;
  }

  /** Moves the wall clocks of all processes forward, which skips a wait at no cost in events. */
  public void advanceWallClocks(Duration duration) {
    traceEvent(() -> "all clocks advance by " + duration);
    wallAdvanceMillis += duration.toMillis();
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of the time and order of all events so far, and of all accepted puts. */
  public long getDigest() {
    return digest;
  }

  /** Sends one line per request, message and fault to {@code sink}, without changing the run. */
  public void setTraceSink(Consumer<String> sink) {
    traceSink = sink;
  }

  public void traceEvent(Supplier<String> description) {
    if (traceSink != null) {
      traceSink.accept(String.format(Locale.ROOT, "%11.6f %s", nowNanos / 1e9, description.get()));
    }
  }

  /** Runs {@code task} outside any process, so no fault affects it. */
  public Scheduler.Cancellable schedule(long delayNanos, Runnable task) {
    long boundedDelayNanos = Math.max(0, Math.min(delayNanos, Long.MAX_VALUE / 2));
    Event event = new Event(nowNanos + boundedDelayNanos, task);
    if (runningInParallel) {
      NEW_EVENTS.get().add(event);
    } else {
      queue.addEvent(event);
    }
    return event;
  }

  /**
   * Has the same effect as running {@code task} for each index below {@code taskCount} in order.
   */
  void runIndependentTasks(int taskCount, IntConsumer task) {
    int workerCount = Math.min(threadCount, taskCount / MIN_TASKS_PER_THREAD);
    if (workerCount <= 1) {
      IntStream.range(0, taskCount).forEach(task);
      return;
    }
    List<List<Event>> eventsByTask =
        Stream.<List<Event>>generate(ArrayList::new).limit(taskCount).toList();
    AtomicInteger nextIndex = new AtomicInteger();
    runningInParallel = true;
    IntStream.range(0, workerCount)
        .parallel()
        .forEach(
            worker -> {
              for (int index = nextIndex.getAndIncrement();
                  index < taskCount;
                  index = nextIndex.getAndIncrement()) {
                NEW_EVENTS.set(eventsByTask.get(index));
                task.accept(index);
              }
              NEW_EVENTS.set(List.of());
            });
    runningInParallel = false;
    eventsByTask.forEach(events -> events.forEach(queue::addEvent));
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs events until {@code condition} holds, and returns false if {@code timeout} ends first. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      Event event = queue.pollEvent(deadlineNanos);
      if (event == null) {
        nowNanos = deadlineNanos;
        return condition.getAsBoolean();
      }
      runEvent(event);
    }
    return true;
  }

  /** Like {@link #runUntil}, but throws an {@link AssertionError} with the seed at the timeout. */
  public void waitUntil(BooleanSupplier condition, Duration timeout) {
    if (!runUntil(condition, timeout)) {
      throw new AssertionError("seed " + seed + ": condition is still false after " + timeout);
    }
  }

  void updateDigest(long value) {
    digest = Long.rotateLeft(digest ^ value, 23) * 0x9e3779b97f4a7c15L;
  }

  private void runEvent(Event event) {
    Runnable task = event.task;
    if (task == null) {
      return;
    }
    instantEventCount = event.timeNanos == nowNanos ? instantEventCount + 1 : 0;
    if (instantEventCount > MAX_EVENTS_PER_INSTANT) {
      throw new AssertionError("seed " + seed + ": livelock at " + nowNanos + " ns in " + task);
    }
    nowNanos = event.timeNanos;
    eventCount++;
    updateDigest(nowNanos + event.sequence);
    task.run();
  }
}
