package io.orgledger.internal.execution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.BooleanSupplier;

/**
 * The limits on application code, and what it can know about the cluster.
 *
 * @param slowCommandNanos one run of at least this length is counted and logged
 * @param maxConcurrentDeliveries outbox attempts that one replica has in flight
 * @param isRestored returns whether an export was imported into the cluster
 */
public record ExecutionSettings(
    long slowCommandNanos, int maxConcurrentDeliveries, BooleanSupplier isRestored) {
  public static final ExecutionSettings DEFAULT =
      new ExecutionSettings(MILLISECONDS.toNanos(50), 256);

  public ExecutionSettings(long slowCommandNanos, int maxConcurrentDeliveries) {
    this(slowCommandNanos, maxConcurrentDeliveries, () -> false);
  }

  public ExecutionSettings withRestored(BooleanSupplier supplier) {
    return new ExecutionSettings(slowCommandNanos, maxConcurrentDeliveries, supplier);
  }
}
