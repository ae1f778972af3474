package io.orgledger.cli;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.orgledger.api.Replica;
import io.orgledger.server.LedgerServer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ExitCode;

/** Stops a replica process on SIGTERM or SIGINT, with one deadline for all steps and the exit. */
final class GracefulStop {
  private static final Logger LOG = LoggerFactory.getLogger(GracefulStop.class);

  /** The time after the handoffs, for HTTP requests, webhooks and the seal. */
  private static final Duration MAX_CLOSING_TIME = Duration.ofMillis(2500);

  /** The time to release threads and sockets. */
  private static final Duration RELEASE_TIME = Duration.ofMillis(150);

  /** {@link Runtime#halt} waits up to 300 ms for threads in native code, such as event loops. */
  private static final Duration MAX_HALT_TIME = Duration.ofMillis(700);

  /** A start that takes longer is waiting for the store, and has taken no key. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(3);

  /** The time from the signal to {@link Runtime#halt}. */
  private final Duration timeout;

  private final CompletableFuture<Void> stopRequest;
  private final Thread hook = new Thread(this::stopOnSignal, "orgledger-shutdown");
  private final CompletableFuture<Boolean> started = new CompletableFuture<>();
  private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();
  private volatile long signalNanos;

  private GracefulStop(Duration timeout, CompletableFuture<Void> stopRequest) {
    this.timeout = timeout.minus(getShorter(MAX_HALT_TIME, timeout.dividedBy(3)));
    this.stopRequest = stopRequest;
  }

  /** Completes {@code stopRequest} on a signal, from now until {@link #finish}. */
  static GracefulStop install(Duration timeout, CompletableFuture<Void> stopRequest) {
    var stop = new GracefulStop(timeout, stopRequest);
    Runtime.getRuntime().addShutdownHook(stop.hook);
    return stop;
  }

  /** Starts {@code replica}. Returns false instead if a signal came first. */
  boolean startReplica(Replica replica) {
    if (stopRequest.isDone()) {
      return false;
    }
    replica.start();
    started.complete(true);
    return true;
  }

  void drainReplica(Replica replica, LedgerServer server) {
    Duration closingTime = getShorter(MAX_CLOSING_TIME, timeout.dividedBy(2));
    // HTTP stays open during the handoff, and its requests are forwarded to the new owners.
    replica.handOffKeys(getRemainingTime(closingTime));
    server.drain(getRemainingTime(closingTime.multipliedBy(2).dividedBy(3)));
    replica.drain(getRemainingTime(RELEASE_TIME));
  }

  /** Sets the exit code of a stop in progress, or else stops handling signals. */
  void finish(int code) {
    exitCode.complete(code);
    started.complete(true);
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException e) {
      LOG.debug("the shutdown hook exits with {}", code);
    }
  }

  private void stopOnSignal() {
    signalNanos = System.nanoTime();
    stopRequest.complete(null);
    long startTimeoutNanos = getShorter(START_TIMEOUT, getRemainingTime(Duration.ZERO)).toNanos();
    if (started.completeOnTimeout(false, startTimeoutNanos, NANOSECONDS).join()) {
      Integer code =
          exitCode
              .completeOnTimeout(null, getRemainingTime(Duration.ZERO).toNanos(), NANOSECONDS)
              .join();
      if (code != null) {
        // Only halt replaces the exit code 143 that the JVM reports after SIGTERM.
        Runtime.getRuntime().halt(code);
      }
      LOG.warn("exiting before the stop is complete, to meet the --drain-timeout");
    }
    Runtime.getRuntime().halt(ExitCode.OK);
  }

  /** Returns the time until {@code reservedTime} before the deadline, or zero. */
  private Duration getRemainingTime(Duration reservedTime) {
    Duration remaining = timeout.minus(reservedTime).minusNanos(System.nanoTime() - signalNanos);
    return remaining.isNegative() ? Duration.ZERO : remaining;
  }

  private static Duration getShorter(Duration first, Duration second) {
    return Collections.min(List.of(first, second));
  }
}
