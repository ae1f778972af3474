package io.orgledger.internal.execution;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Operation;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.base.Invariants.InvariantViolationException;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Text;
import io.orgledger.internal.base.Throwables;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.quarantine.Invocation;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One registered command or query. It contains whatever the application's code throws, obeys the
 * quarantine, and reports slow and failed runs by name.
 *
 * @param <V> what the function runs on
 */
final class MonitoredOperation<V extends StateReader> {
  private static final Logger LOG = LoggerFactory.getLogger(MonitoredOperation.class);
  private static final long LOG_INTERVAL_NANOS = SECONDS.toNanos(10);

  private final Operation<?, ?> operation;

  /** A quarantine under any of these applies. */
  private final List<String> aliases;

  private final BiFunction<V, ByteString, byte[]> function;
  private final Scheduler scheduler;
  private final InvocationInterceptor interceptor;
  private final long slowNanos;
  private final Metrics.Counter slowCount;
  private final Metrics.Counter failureCount;
  private long nextSlowLogNanos;
  private long nextFailureLogNanos;

  <I, R> MonitoredOperation(
      Operation<I, R> operation,
      BiFunction<V, I, R> body,
      Scheduler scheduler,
      InvocationInterceptor interceptor,
      Metrics metrics,
      long slowNanos) {
    this.interceptor = interceptor;
    this.operation = operation;
    this.scheduler = scheduler;
    this.slowNanos = slowNanos;
    aliases = operation instanceof Command<?, ?> command ? command.getAliases() : List.of();
    function =
        (view, input) ->
            operation.getResultCodec().encode(body.apply(view, decodeInput(operation, input)));
    String label = "{command=\"" + operation.getName() + "\"}";
    slowCount = metrics.getCounter("slow_commands_total" + label);
    failureCount = metrics.getCounter("failed_commands_total" + label);
    nextSlowLogNanos = scheduler.getNanos();
    nextFailureLogNanos = nextSlowLogNanos;
  }

  String getName() {
    return operation.getName();
  }

  int getVersion() {
    return operation.getVersion();
  }

  boolean isQuarantined(String key) {
    return Stream.concat(Stream.of(operation.getName()), aliases.stream())
        .anyMatch(name -> interceptor.quarantine().checkRun(key, name, /* input= */ null) != null);
  }

  boolean isIrreversible() {
    return operation instanceof Command<?, ?> command && command.isIrreversible();
  }

  boolean isReserved() {
    return operation.isReserved();
  }

  /**
   * Returns the encoded result, or null if the run missed a page, whatever it did after the miss.
   *
   * @throws RejectedException if the function threw anything
   * @throws QuarantinedException if it may not run, or the watchdog has aborted it
   */
  @Nullable ByteString run(V view, ByteString input, PagePins pins) {
    interceptor.checkNotQuarantined(view.getKey(), operation.getName());
    interceptor.checkNotQuarantined(view.getKey(), aliases);
    long startNanos = scheduler.getNanos();
    interceptor.guard().startRun(view.getKey(), operation.getName());
    ByteString result;
    try {
      result = callFunction(view, input, pins);
    } catch (RuntimeException e) {
      endRun(view.getKey(), startNanos, !(e instanceof InvariantViolationException));
      throw e;
    }
    endRun(view.getKey(), startNanos, /* mayDiscard= */ true);
    return result;
  }

  /** Reports that the changes of the last run cannot be applied, which stops the replica. */
  void reportFatalError(RuntimeException error) {
    interceptor.guard().reportFailure(error);
  }

  private void endRun(String key, long startNanos, boolean mayDiscard) {
    interceptor.guard().endRun();
    long elapsedNanos = scheduler.getNanos() - startNanos;
    Invocation aborted = interceptor.guard().consumeAbort(elapsedNanos);
    if (elapsedNanos >= slowNanos) {
      reportSlowRun(key, elapsedNanos);
    }
    if (aborted != null && mayDiscard) {
      // After an interrupt, neither a result nor a rejection is what the function would decide.
      interceptor.checkNotQuarantined(key, aborted.operation());
    }
  }

  private @Nullable ByteString callFunction(V view, ByteString input, PagePins pins) {
    try {
      ByteString result = ByteString.copyFrom(function.apply(view, input));
      return pins.hasMisses() ? null : result;
    } catch (QuarantinedException e) {
      throw e;
    } catch (InvariantViolationException e) {
      reportFatalError(e);
      throw e;
    } catch (Throwable error) {
      if (error instanceof OutOfMemoryError) {
        interceptor.guard().reportFailure(error);
      }
      // Errors too: a StackOverflowError or a LinkageError that stopped this replica would stop
      // each next holder when the request or the timer is tried there.
      if (pins.hasMisses()) {
        return null;
      }
      if (!(error instanceof RejectedException)) {
        reportFailure(view.getKey(), error);
      }
      throw Messages.toRejection(operation, error);
    }
  }

  private static <I> I decodeInput(Operation<I, ?> operation, ByteString input) {
    try {
      return operation.getInputCodec().decode(input.toByteArray());
    } catch (RejectedException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new RejectedException(
          ErrorCodes.INVALID, "cannot decode the input of " + operation + ": " + e);
    }
  }

  private void reportFailure(String key, Throwable error) {
    failureCount.increment();
    if (scheduler.getNanos() - nextFailureLogNanos >= 0) {
      nextFailureLogNanos = scheduler.getNanos() + LOG_INTERVAL_NANOS;
      LOG.warn(
          "{} threw on key \"{}\"; nothing was changed",
          operation,
          Text.escapeForLog(key),
          Throwables.toPrintable(error));
    }
  }

  private void reportSlowRun(String key, long elapsedNanos) {
    slowCount.increment();
    if (scheduler.getNanos() - nextSlowLogNanos >= 0) {
      nextSlowLogNanos = scheduler.getNanos() + LOG_INTERVAL_NANOS;
      LOG.warn(
          "slow command: {} blocked the protocol thread for {} ms on key \"{}\"",
          operation,
          NANOSECONDS.toMillis(elapsedNanos),
          Text.escapeForLog(key));
    }
  }
}
