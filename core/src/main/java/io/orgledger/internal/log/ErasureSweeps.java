package io.orgledger.internal.log;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.List;

/**
 * The times after the completion of an erasure at which its deletions are repeated, since a put
 * that the network has delayed or duplicated can store erased content again.
 */
public final class ErasureSweeps {
  /**
   * In ascending order. S3 refuses a request 15 minutes after the time in its signature, and that
   * time can be 15 minutes ahead, so no earlier put lands after the last sweep.
   */
  public static final List<Long> DELAYS_NANOS = List.of(MINUTES.toNanos(1), MINUTES.toNanos(30));

  private ErasureSweeps() {}
}
