package io.orgledger.internal.log;

import static java.util.concurrent.TimeUnit.MINUTES;

/**
 * The times after the completion of an erasure at which its deletions are repeated, since a put
 * that the network has delayed or duplicated can store erased content again.
 */
public final class ErasureSweeps {
  public static final long FIRST_DELAY_NANOS = MINUTES.toNanos(1);

  /**
   * S3 refuses a request 15 minutes after the time in its signature, and that time can be 15
   * minutes ahead, so no earlier put lands after the last sweep.
   */
  public static final long LAST_DELAY_NANOS = MINUTES.toNanos(30);

  private ErasureSweeps() {}
}
