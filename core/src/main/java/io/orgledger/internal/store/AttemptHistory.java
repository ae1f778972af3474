package io.orgledger.internal.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Problem;
import io.orgledger.internal.store.ObjectStore.Failed;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import io.orgledger.internal.store.ObjectStore.PutCondition;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive failed or rejected attempts of one request with one condition.
 *
 * @param failingSinceNanos the start of the first attempt after the last rejected one
 * @param lastFailure null if the last attempt was rejected
 */
record AttemptHistory(
    @Nullable PutCondition condition,
    int count,
    long firstEndNanos,
    long failingSinceNanos,
    long lastStartNanos,
    long lastEndNanos,
    @Nullable Failed lastFailure) {
  private static final long MIN_FAILING_NANOS = SECONDS.toNanos(1);
  private static final long STUCK_NANOS = SECONDS.toNanos(5);

  /** A lost swap has one rejection for each of its hedges, which may be late. */
  private static final int MIN_REJECTED_ATTEMPT_COUNT = 8;

  /** Returns {@code earlier} with one more attempt, whose {@code failure} is null if rejected. */
  static AttemptHistory addAttempt(
      @Nullable AttemptHistory earlier,
      @Nullable PutCondition condition,
      long startNanos,
      long endNanos,
      @Nullable Failed failure) {
    if (earlier == null || !Objects.equals(earlier.condition, condition)) {
      return new AttemptHistory(condition, 1, endNanos, startNanos, startNanos, endNanos, failure);
    }
    return new AttemptHistory(
        condition,
        earlier.count + 1,
        earlier.firstEndNanos,
        earlier.lastFailure == null ? startNanos : earlier.failingSinceNanos,
        startNanos,
        endNanos,
        failure);
  }

  /** Returns whether the attempts have only failed for {@link #MIN_FAILING_NANOS}. */
  boolean isFailing() {
    return lastFailure != null && lastEndNanos - failingSinceNanos >= MIN_FAILING_NANOS;
  }

  /** Like {@link #isFailing}, for the errors that a replica with a working link would not get. */
  boolean isFailingWithError() {
    return (hasLastFailure(FailureKind.TRANSIENT) || hasLastFailure(FailureKind.PERMANENT))
        && lastEndNanos - Math.min(firstEndNanos, lastStartNanos) >= MIN_FAILING_NANOS;
  }

  /** Excludes hedges that time out after another attempt has succeeded. */
  boolean hasFailingRetries() {
    return hasLastFailure(FailureKind.TRANSIENT)
        && lastStartNanos - firstEndNanos >= 0
        && lastEndNanos - firstEndNanos >= MIN_FAILING_NANOS;
  }

  private boolean hasLastFailure(FailureKind kind) {
    return lastFailure != null && lastFailure.kind() == kind;
  }

  /** Returns null unless {@code request}, whose history this is, is stuck. */
  @Nullable Problem findProblem(StoreRequest request) {
    String cause = findStuckCause();
    if (cause == null) {
      return null;
    }
    String description =
        "%s %s has failed %d times in %d s: %s"
            .formatted(
                request.method(),
                request.name(),
                count,
                NANOSECONDS.toSeconds(lastEndNanos - firstEndNanos),
                cause);
    return new Problem(getProblemKind(request), ObjectNames.findKey(request.name()), description);
  }

  private @Nullable String findStuckCause() {
    boolean hasLasted = lastEndNanos - firstEndNanos >= STUCK_NANOS;
    if (lastFailure != null) {
      return hasLasted || lastFailure.kind().needsOperator() ? lastFailure.reason() : null;
    }
    return hasLasted && count >= MIN_REJECTED_ATTEMPT_COUNT
        ? "the store rejects a condition that its reads show to be true; a proxy may change ETags"
        : null;
  }

  private static Problem.Kind getProblemKind(StoreRequest request) {
    return switch (request.method()) {
      case GET, LIST -> Problem.Kind.READ;
      case DELETE -> Problem.Kind.DELETION;
      case PUT ->
          switch (request.kind()) {
            case ROOT -> Problem.Kind.ROOT_PUT;
            case RUN, SLOT, ZONAL_MARKER, LOG_OTHER -> Problem.Kind.RUN_PUT;
            case HEAD, CREATION_MARKER -> Problem.Kind.HEAD_PUT;
            case PAGE -> Problem.Kind.PAGE_PUT;
            case PEER_KEY, PROBE, OTHER -> Problem.Kind.OTHER_PUT;
          };
    };
  }
}
