package io.orgledger.internal.key;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.MemoryBudget.Reservation;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.Delays;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.execution.OperationRunner.Completed;
import io.orgledger.internal.execution.OperationRunner.Outcome;
import io.orgledger.internal.execution.Submitter;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.WriteRefusedException;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.store.ObjectNames;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fires the timers of the held keys, at a pace that leaves live writes alone. Keys with overdue
 * timers take turns, so a long catch-up of one key delays no other.
 *
 * <p>A due key fires within a few turns. If more keys are due than those turns can fire, the excess
 * goes to a backlog, which drains slowly beside the keys that become due later.
 */
final class TimerQueue {
  private static final long TURN_MILLIS = 10;
  private static final int MAX_FIRINGS_PER_TURN = 20;

  /** A turn starts no firing after this long, so that slow commands leave time for requests. */
  private static final long MAX_TURN_NANOS = MILLISECONDS.toNanos(5);

  /** Reserved before a firing loads anything: for its state, a few pages, and its write. */
  private static final long LOAD_RESERVATION_BYTES = 1 << 20;

  private static final long MAX_RETRY_BYTES = 16 * LOAD_RESERVATION_BYTES;

  /** Due keys beyond this many go to the backlog. */
  private static final int MAX_DUE_KEYS = 512;

  /** The backlog's share of a turn. It grows only to drain within {@link #BACKLOG_NANOS}. */
  private static final int MIN_BACKLOG_FIRINGS_PER_TURN = 2;

  private static final int MAX_BACKLOG_FIRINGS_PER_TURN = 16;
  private static final long BACKLOG_NANOS = SECONDS.toNanos(30);
  private static final long SHORT_RETRY_MILLIS = 100;
  private static final long RETRY_MILLIS = 1000;
  private static final long CORRUPTION_RETRY_MILLIS = 30_000;

  /** The longest sleep, which bounds the lateness that a jump of the wall clock causes. */
  private static final long MAX_SLEEP_MILLIS = 500;

  private record RetainedPages(PagePins pins, Reservation memory) {}

  private final Map<HeldKey, RetainedPages> retainedPagesByKey = new HashMap<>();
  private final Scheduler scheduler;
  private final Lifetime lifetime;
  private final PostStallBarrier postStallBarrier;
  private final OperationRunner runner;
  private final Submitter submitter;
  private final OutcomeCommitter committer;
  private final StateLoader loader;
  private final Checkpointer checkpointer;
  private final CorruptionReporter corruption;
  private final MemoryBudget budget;
  private final MemoryBudget.Account queueMemory;

  /** Separate, so that a backlog never takes the memory of the keys that become due later. */
  private final MemoryBudget.Account backlogMemory;

  /** Separate, since a load of a key with a failing object may last until the store's timeout. */
  private final MemoryBudget.Account retryMemory;

  private final TreeSet<HeldKey> queue =
      new TreeSet<>(
          Comparator.comparingLong((HeldKey held) -> held.queuedDueMillis)
              .thenComparing(HeldKey::getKey));

  /** Keys with a pending delay, by its start. A step of the clock to before that makes them due. */
  private final TreeSet<HeldKey> delayedKeys =
      new TreeSet<>(
          Comparator.comparingLong((HeldKey held) -> held.watchedDelayStartMillis)
              .thenComparing(HeldKey::getKey));

  /** Keys that are out of the queue until a load or a pause ends. */
  private final Set<HeldKey> suspendedKeys = new HashSet<>();

  /** Due keys that are out of the queue, oldest first, with the monotonic time of their entry. */
  private final Map<HeldKey, Long> backlog = new LinkedHashMap<>();

  /** Keys whose due outbox entries wait for a permit. They are queued only for their other work. */
  private final Map<String, HeldKey> keysAwaitingPermit = new HashMap<>();

  /** The firings whose pages are loaded. */
  private final Queue<Runnable> continuations = new ArrayDeque<>();

  /** The latest wall time that an overdue key got as its position in the queue. */
  private long latestOverdueMillis;

  private long wakeNumber;
  private long wakeMillis = Long.MAX_VALUE;

  TimerQueue(
      Scheduler scheduler,
      Lifetime lifetime,
      PostStallBarrier postStallBarrier,
      OperationRunner runner,
      Submitter submitter,
      OutcomeCommitter committer,
      StateLoader loader,
      Checkpointer checkpointer,
      CorruptionReporter corruption,
      MemoryBudget memory,
      Metrics metrics) {
    this.scheduler = scheduler;
    this.lifetime = lifetime;
    this.postStallBarrier = postStallBarrier;
    this.runner = runner;
    this.submitter = submitter;
    this.committer = committer;
    this.loader = loader;
    this.checkpointer = checkpointer;
    this.corruption = corruption;
    budget = memory;
    queueMemory = memory.getAccount("due_work", MemoryBudget.Priority.BACKGROUND, lifetime);
    backlogMemory =
        memory.getAccount("due_work_backlog", MemoryBudget.Priority.BACKGROUND, lifetime);
    retryMemory = memory.getAccount("due_work_retries", MemoryBudget.Priority.BACKGROUND, lifetime);
    metrics.setGauge("keys_with_timers", this::countKeys);
    metrics.setGauge("outbox_waiting_keys", keysAwaitingPermit::size);
    metrics.setGauge("timer_backlog_keys", backlog::size);
  }

  private long countKeys() {
    return queue.size()
        + suspendedKeys.size()
        + backlog.size()
        + keysAwaitingPermit.values().stream().filter(held -> held.queuedDueMillis == 0).count();
  }

  /** Brings the key's position in line with its earliest timer. */
  void updateKey(HeldKey held) {
    watchDelay(held);
    long dueMillis = getDueMillis(held);
    if (dueMillis == 0 && !keysAwaitingPermit.isEmpty()) {
      keysAwaitingPermit.remove(held.getKey(), held);
    }
    if (!backlog.isEmpty() && backlog.containsKey(held)) {
      if (dueMillis != 0 && dueMillis <= getEarliestMillis()) {
        return;
      }
      backlog.remove(held);
    }
    if (dueMillis == held.queuedDueMillis || suspendedKeys.contains(held)) {
      return;
    }
    long nowMillis = getEarliestMillis();
    if (dueMillis == 0 || dueMillis > nowMillis) {
      moveKey(held, dueMillis);
    } else if (held.queuedDueMillis == 0 || held.queuedDueMillis > nowMillis) {
      latestOverdueMillis = Math.max(latestOverdueMillis, nowMillis);
      moveKey(held, nowMillis);
    }
  }

  /** Returns when the runner has work for {@code held}, or 0 if it has none. */
  private long getDueMillis(HeldKey held) {
    if (!held.getListing().isServing() || PausedKeys.isPaused(held) || held.isIndexKey) {
      return 0;
    }
    return hasDelayInFuture(held) ? 1 : held.getListing().getNextDueMillis();
  }

  private boolean hasDelayInFuture(HeldKey held) {
    long startMillis = held.getListing().getDelayStartMillis();
    return startMillis != 0 && Delays.isInFuture(startMillis, getLatestMillis());
  }

  private void watchDelay(HeldKey held) {
    long startMillis = held.getListing().isServing() ? held.getListing().getDelayStartMillis() : 0;
    if (startMillis != held.watchedDelayStartMillis) {
      if (held.watchedDelayStartMillis != 0) {
        delayedKeys.remove(held);
      }
      held.watchedDelayStartMillis = startMillis;
      if (startMillis != 0) {
        delayedKeys.add(held);
        scheduleWake();
      }
    }
  }

  private void queueKeysWithDelayInFuture() {
    delayedKeys.descendingSet().stream()
        .takeWhile(this::hasDelayInFuture)
        .toList()
        .forEach(this::updateKey);
  }

  private void moveKey(HeldKey held, long dueMillis) {
    if (held.queuedDueMillis != 0) {
      queue.remove(held);
    }
    held.queuedDueMillis = dueMillis;
    if (dueMillis != 0) {
      queue.add(held);
      scheduleWake();
    }
  }

  private void scheduleWake() {
    boolean hasWaitingKeys =
        !backlog.isEmpty() || !keysAwaitingPermit.isEmpty() || !continuations.isEmpty();
    if (queue.isEmpty() && !hasWaitingKeys && delayedKeys.isEmpty()) {
      return;
    }
    long nowMillis = getEarliestMillis();
    long queuedMillis =
        queue.isEmpty() ? nowMillis + MAX_SLEEP_MILLIS : queue.first().queuedDueMillis;
    long dueMillis = hasWaitingKeys ? nowMillis : queuedMillis;
    // A test that advances the clock waits for the work of each step.
    long maxSleepMillis = scheduler.hasSimulatedWallClock() ? TURN_MILLIS : MAX_SLEEP_MILLIS;
    long sleepMillis = Math.max(TURN_MILLIS, Math.min(maxSleepMillis, dueMillis - nowMillis));
    if (nowMillis + sleepMillis < wakeMillis) {
      wakeMillis = nowMillis + sleepMillis;
      long expectedWakeNumber = ++wakeNumber;
      scheduleTask(sleepMillis, () -> handleWake(expectedWakeNumber));
    }
  }

  private void handleWake(long expectedWakeNumber) {
    if (wakeNumber != expectedWakeNumber) {
      return;
    }
    if (postStallBarrier.isClosed(scheduler.getNanos())) {
      postStallBarrier.deferTask(() -> handleWake(expectedWakeNumber));
    } else {
      runTurn();
    }
  }

  private void runTurn() {
    queueKeysWithDelayInFuture();
    long nowMillis = getEarliestMillis();
    if (nowMillis < latestOverdueMillis) {
      // The wall clock has moved back, and would delay the overdue keys by as much.
      latestOverdueMillis = nowMillis;
      List.copyOf(queue).forEach(this::updateKey);
    }
    long deadlineNanos = scheduler.getNanos() + MAX_TURN_NANOS;
    while (!continuations.isEmpty() && scheduler.getNanos() - deadlineNanos < 0) {
      continuations.remove().run();
    }
    int backlogCount = fireKeys(this::pollBacklog, backlogMemory, getBacklogShare(), deadlineNanos);
    fireKeys(this::pollGrantedKey, queueMemory, MAX_FIRINGS_PER_TURN, deadlineNanos);
    fireKeys(this::pollQueue, queueMemory, MAX_FIRINGS_PER_TURN - backlogCount, deadlineNanos);
    moveExcessToBacklog(nowMillis);
    wakeMillis = Long.MAX_VALUE;
    scheduleWake();
  }

  /** Returns the number of firings. The first ignores the deadline, so that no source starves. */
  private int fireKeys(
      Supplier<@Nullable HeldKey> source,
      MemoryBudget.Account account,
      long limit,
      long deadlineNanos) {
    int count = 0;
    while (count < limit && (count == 0 || scheduler.getNanos() - deadlineNanos < 0)) {
      Reservation memory = account.tryReserve(LOAD_RESERVATION_BYTES);
      if (memory == null) {
        break;
      }
      HeldKey held = source.get();
      if (held == null) {
        memory.release();
        break;
      }
      startFiring(held, memory);
      count++;
    }
    return count;
  }

  private void startFiring(HeldKey held, Reservation memory) {
    BooleanSupplier isFailing = () -> loader.getStoreHealth().isKeyFailing(held.getKey());
    Reservation firingMemory = memory;
    if (isFailing.getAsBoolean()) {
      memory.release();
      firingMemory =
          retryMemory.getHeldBytes() < MAX_RETRY_BYTES
              ? retryMemory.tryReserve(LOAD_RESERVATION_BYTES)
              : null;
    }
    if (firingMemory == null) {
      suspendKey(held, RETRY_MILLIS);
      return;
    }
    PagePins pins = new PagePins(budget, checkpointer.createAdmission(held, /* isFiring= */ true));
    pins.abandonLoadsWhen(isFailing);
    RetainedPages retained = retainedPagesByKey.remove(held);
    if (retained != null) {
      pins.takePages(retained.pins);
      retained.memory.release();
    }
    fireTimer(held, pins, firingMemory);
  }

  /** Reads the clock again, since a key that has just fired is queued at the current time. */
  private @Nullable HeldKey pollQueue() {
    return queue.isEmpty() || queue.first().queuedDueMillis > getEarliestMillis()
        ? null
        : removeKey(queue.first());
  }

  private @Nullable HeldKey pollBacklog() {
    return backlog.isEmpty() ? null : removeKey(backlog.keySet().iterator().next());
  }

  private @Nullable HeldKey pollGrantedKey() {
    String key = runner.getDeliveries().grantPermit(keysAwaitingPermit::containsKey);
    return key == null ? null : removeKey(Objects.requireNonNull(keysAwaitingPermit.get(key)));
  }

  private HeldKey removeKey(HeldKey held) {
    moveKey(held, 0);
    backlog.remove(held);
    keysAwaitingPermit.remove(held.getKey());
    return held;
  }

  /** Returns the firings of one turn. A late turn gets no more, so a busy thread slows the pace. */
  private long getBacklogShare() {
    if (backlog.isEmpty()) {
      return 0;
    }
    long remainingNanos = backlog.values().iterator().next() + BACKLOG_NANOS - scheduler.getNanos();
    long remainingTurns = Math.max(1, NANOSECONDS.toMillis(remainingNanos) / TURN_MILLIS);
    return Math.min(
        MAX_BACKLOG_FIRINGS_PER_TURN,
        Math.max(
            MIN_BACKLOG_FIRINGS_PER_TURN, (backlog.size() + remainingTurns - 1) / remainingTurns));
  }

  private void moveExcessToBacklog(long nowMillis) {
    long nowNanos = scheduler.getNanos();
    int dueCount = 0;
    for (Iterator<HeldKey> keys = queue.iterator(); keys.hasNext(); ) {
      HeldKey held = keys.next();
      if (held.queuedDueMillis > nowMillis) {
        return;
      }
      if (++dueCount > MAX_DUE_KEYS) {
        keys.remove();
        held.queuedDueMillis = 0;
        backlog.put(held, nowNanos);
      }
    }
  }

  /** Releases {@code memory}, unless the firing continues after a load or retains its pages. */
  private void fireTimer(HeldKey held, PagePins pins, Reservation memory) {
    KeyState state = held.getListing().getState();
    long dueMillis = getDueMillis(held);
    if (dueMillis == 0 || dueMillis > getEarliestMillis()) {
      updateKey(held);
    } else if (checkpointer.isBackpressured(held)) {
      suspendKey(held, RETRY_MILLIS);
    } else if (state == null) {
      suspendedKeys.add(held);
      loader.loadState(
          held, () -> finishLoad(held, pins, memory, held.getListing().getState() != null));
      return;
    } else {
      Outcome outcome = tryRunFiring(held, state, pins);
      if (outcome == null) {
        suspendKey(held, RETRY_MILLIS);
      } else if (outcome instanceof Completed completed) {
        completeFiring(held, completed);
        if (tryRetainPages(held, pins, memory)) {
          return;
        }
      } else if (outcome instanceof OperationRunner.AwaitsRelease awaitsRelease) {
        latestOverdueMillis = Math.max(latestOverdueMillis, getEarliestMillis());
        moveKey(held, awaitsRelease.retryMillis());
      } else if (outcome instanceof OperationRunner.AwaitsPermit awaitsPermit) {
        keysAwaitingPermit.put(held.getKey(), held);
        moveKey(held, awaitsPermit.otherDueMillis());
        scheduleWake();
      } else if (pins.hasPrerequisite()) {
        // It may fail for any time, so the firing waits without memory, and then starts again.
        suspendedKeys.add(held);
        loader.loadPages(held, state, pins, unused -> suspendKey(held, /* millis= */ 0));
      } else {
        suspendedKeys.add(held);
        loader.loadPages(
            held, state, pins, failure -> queueContinuation(held, pins, memory, failure == null));
        return;
      }
    }
    memory.release();
  }

  /**
   * The next firing of a key reads mostly the same pages, which the cache may be unable to hold.
   */
  private boolean tryRetainPages(HeldKey held, PagePins pins, Reservation memory) {
    long pageBytes = pins.getRequiredBytes();
    long dueMillis = getDueMillis(held);
    if (pageBytes == 0
        || pageBytes > LOAD_RESERVATION_BYTES
        || dueMillis == 0
        || dueMillis > getEarliestMillis()
        || !memory.tryResize(pageBytes)) {
      return false;
    }
    var retained = new RetainedPages(pins, memory);
    retainedPagesByKey.put(held, retained);
    scheduleTask(
        SHORT_RETRY_MILLIS,
        () -> {
          if (retainedPagesByKey.remove(held, retained)) {
            memory.release();
          }
        });
    return true;
  }

  /** Returns null if the write is too large for the log's backlog now. */
  private @Nullable Outcome tryRunFiring(HeldKey held, KeyState state, PagePins pins) {
    try {
      return runner.fireTimer(held.getKey(), held.getRound(), state, pins, submitter);
    } catch (WriteRefusedException e) {
      return null;
    }
  }

  private void completeFiring(HeldKey held, Completed completed) {
    if (completed.response().getStatus() == Status.STATUS_SAVED) {
      checkpointer.measureFiring(
          held, () -> committer.commitOutcome(held, completed, null, scheduler.getNanos()));
    } else if (completed.response().getStatus() == Status.STATUS_REJECTED) {
      corruption.reportCorruption(
          "object "
              + ObjectNames.getHeadName(held.getKey())
              + ": "
              + completed.response().getErrorMessage());
      suspendKey(held, CORRUPTION_RETRY_MILLIS);
    } else {
      suspendKey(held, SHORT_RETRY_MILLIS);
    }
  }

  /** Loads that end together would otherwise run their commands back to back, outside any turn. */
  private void queueContinuation(HeldKey held, PagePins pins, Reservation memory, boolean loaded) {
    if (!memory.tryResize(Math.max(LOAD_RESERVATION_BYTES, pins.getRequiredBytes()))) {
      // The load's own reservation covers the pages until its callback returns.
      finishLoad(held, pins, memory, loaded);
      return;
    }
    continuations.add(() -> finishLoad(held, pins, memory, loaded));
    scheduleWake();
  }

  private void finishLoad(HeldKey held, PagePins pins, Reservation memory, boolean loaded) {
    suspendedKeys.remove(held);
    if (loaded) {
      fireTimer(held, pins, memory);
    } else {
      memory.release();
      suspendKey(held, RETRY_MILLIS);
    }
  }

  private void suspendKey(HeldKey held, long millis) {
    suspendedKeys.add(held);
    scheduleTask(
        millis,
        () -> {
          suspendedKeys.remove(held);
          updateKey(held);
        });
  }

  private void scheduleTask(long delayMillis, Runnable task) {
    scheduler.schedule(MILLISECONDS.toNanos(delayMillis), lifetime.bindTask(task));
  }

  long getLatestMillis() {
    return runner.readTime().latestMillis();
  }

  private long getEarliestMillis() {
    return runner.readTime().earliestMillis();
  }
}
