package io.orgledger.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.base.QueueLimit;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Holds unparsed requests while the replica is overloaded, and refuses those beyond its {@link
 * QueueLimit}. A request that waits here costs no CPU, whereas each refusal causes another attempt.
 * Confined to one event loop. journal/decisions/http/admission-queue.md has the measurements.
 */
final class AdmissionQueue {
  /** The queue refuses new requests at twice this. */
  static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** Reached only if the replica's rate falls, or by a burst before that rate is measured. */
  static final long MAX_WAIT_NANOS = 4 * MAX_DELAY_NANOS;

  private static final long POLL_NANOS = MILLISECONDS.toNanos(2);

  /** A body counts as one more request for each such amount. */
  private static final int BYTES_PER_REQUEST = 512;

  /** The event loop reads its connections after it has started this many requests. */
  private static final int MAX_COUNT_PER_TURN = 256;

  /** One request, as far as this queue uses it. */
  interface Request {
    int getBodyBytes();

    long getTimeoutNanos();

    /** Runs the handler on any thread, and then {@code onHandled} on the event loop. */
    void start(long waitNanos, Runnable onHandled);

    void refuse();
  }

  /** Runs a task on the event loop, after a delay and after a read of its connections. */
  interface Timer {
    void schedule(long delayNanos, Runnable task);
  }

  private record Item(Request request, int count, long arrivalNanos) {}

  private final Timer timer;
  private final LongSupplier clock;
  private final BooleanSupplier isOverloaded;
  private final QueueLimit limit;
  private final Set<Item> items = new LinkedHashSet<>();
  private boolean isTurnScheduled;
  private boolean isHandlerRunning;
  private boolean isStarting;

  AdmissionQueue(Timer timer, LongSupplier clock, BooleanSupplier isOverloaded) {
    this.timer = timer;
    this.clock = clock;
    this.isOverloaded = isOverloaded;
    limit = new QueueLimit(MAX_DELAY_NANOS, clock.getAsLong());
  }

  /** Returns whether a new request must be added, and not be started. */
  boolean isBlocked() {
    return !items.isEmpty() || isOverloaded.getAsBoolean();
  }

  void addRequest(Request request) {
    long nowNanos = clock.getAsLong();
    if (!limit.admitsRequest(/* isHeavy= */ false, nowNanos)) {
      request.refuse();
      return;
    }
    int count = 1 + request.getBodyBytes() / BYTES_PER_REQUEST;
    var item = new Item(request, count, nowNanos);
    items.add(item);
    limit.addRequests(count, /* isHeavy= */ false);
    if (request.getTimeoutNanos() / 2 < MAX_WAIT_NANOS) {
      timer.schedule(request.getTimeoutNanos() / 2, () -> refuseIfWaiting(item));
    }
    scheduleTurn(POLL_NANOS);
  }

  private void refuseIfWaiting(Item item) {
    if (items.remove(item)) {
      limit.removeRequests(item.count(), /* isHeavy= */ false);
      item.request().refuse();
    }
  }

  private void scheduleTurn(long delayNanos) {
    if (!isTurnScheduled && !items.isEmpty()) {
      isTurnScheduled = true;
      timer.schedule(
          delayNanos,
          () -> {
            isTurnScheduled = false;
            startRequests();
          });
    }
  }

  /** One handler runs at a time, so that the replica's state is current for the next. */
  private void startRequests() {
    isStarting = true;
    int startedCount = 0;
    while (!items.isEmpty() && startedCount < MAX_COUNT_PER_TURN) {
      Item item = items.iterator().next();
      long nowNanos = clock.getAsLong();
      long waitNanos = nowNanos - item.arrivalNanos();
      boolean isExpired =
          waitNanos >= Math.min(MAX_WAIT_NANOS, item.request().getTimeoutNanos() / 2);
      if (!isExpired && (isHandlerRunning || isOverloaded.getAsBoolean())) {
        break;
      }
      items.remove(item);
      limit.removeRequests(item.count(), /* isHeavy= */ false);
      startedCount += item.count();
      if (isExpired) {
        item.request().refuse();
      } else {
        limit.recordDepartures(item.count(), waitNanos, 0, nowNanos);
        isHandlerRunning = true;
        item.request().start(waitNanos, this::onHandled);
      }
    }
    isStarting = false;
    scheduleTurn(startedCount < MAX_COUNT_PER_TURN ? POLL_NANOS : 0);
  }

  private void onHandled() {
    isHandlerRunning = false;
    if (!isStarting) {
      startRequests();
    }
  }
}
