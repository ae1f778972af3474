package io.orgledger.internal.execution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The limits on application code.
 *
 * @param slowCommandNanos one run of at least this length is counted and logged
 * @param maxConcurrentDeliveries outbox attempts that one replica has in flight
 */
public record ExecutionSettings(long slowCommandNanos, int maxConcurrentDeliveries) {
  public static final ExecutionSettings DEFAULT =
      new ExecutionSettings(MILLISECONDS.toNanos(50), 256);
}
