package io.orgledger.internal.http;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.orgledger.internal.http.StoreDialect.FailureException;
import io.orgledger.internal.store.ObjectStore.FailureKind;
import java.util.function.LongSupplier;

/**
 * The time of one shard's signatures. A store refuses a signature whose time is far from its own,
 * so after such a refusal the host's time is corrected by the refusal's {@code Date} header. Store
 * thread only.
 */
public final class SigningClock {
  /** Above the error of a date, and below the 15 minutes that stores accept. */
  private static final long MAX_ERROR_MILLIS = MINUTES.toMillis(1);

  /** The longest timeout of a request, which may have been signed before a correction. */
  private static final long MAX_REQUEST_NANOS = SECONDS.toNanos(10);

  private final LongSupplier wallMillis;
  private long correctionMillis;
  private long correctionNanos = System.nanoTime() - MAX_REQUEST_NANOS;

  public SigningClock(LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
  }

  /** Returns epoch milliseconds. */
  public long getMillis() {
    return wallMillis.getAsLong() + correctionMillis;
  }

  /**
   * Corrects the time if {@code reply} is a refusal with another time.
   *
   * @throws FailureException that is transient, if the signature's time can explain the refusal
   */
  public void checkReply(HttpReply reply) {
    if (reply.status() != 403) {
      return;
    }
    long errorMillis =
        reply.headers().getTimeMillis(HttpHeaderNames.DATE, getMillis()) - getMillis();
    if (Math.abs(errorMillis) > MAX_ERROR_MILLIS) {
      correctionMillis += errorMillis;
      correctionNanos = System.nanoTime();
    }
    if (System.nanoTime() - correctionNanos < MAX_REQUEST_NANOS) {
      throw new FailureException(
          FailureKind.TRANSIENT,
          "HTTP 403; signatures now use the host's time plus " + correctionMillis + " ms");
    }
  }
}
