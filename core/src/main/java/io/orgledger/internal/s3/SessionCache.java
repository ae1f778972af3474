package io.orgledger.internal.s3;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.internal.http.HttpReply;
import io.orgledger.internal.http.OutgoingRequest;
import io.orgledger.internal.http.StoreDialect.Transport;
import io.orgledger.internal.http.StoreEndpoint;
import io.orgledger.internal.loop.Futures;
import io.orgledger.internal.loop.WarningLog;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Timer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The session of one directory bucket. A timer renews it at half of its lifetime, also while the
 * bucket is not in use, so a request waits only if every renewal has failed since then. Store
 * thread only.
 */
final class SessionCache {
  /** The least time between two CreateSession requests, however many other requests fail. */
  private static final long MIN_RENEWAL_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** Bounds the rate of warnings and requests for a bucket that is down, and that nothing uses. */
  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(5_000);

  /** The rest of the lifetime covers a request's time in queues and on the network. */
  private static final double USABLE_LIFETIME_FRACTION = 0.9;

  private final WarningLog warningLog = new WarningLog(SessionCache.class);
  private final StoreEndpoint endpoint;
  private final Supplier<OutgoingRequest> requestFactory;
  private final Consumer<HttpReply> replyCheck;
  private @Nullable Transport transport;
  private @Nullable Timer timer;

  /** The latest CreateSession request, which may be running. */
  private Future<S3Session> renewal = Future.failedFuture("no session has been requested");

  private long renewalStartNanos = System.nanoTime() - MIN_RENEWAL_INTERVAL_NANOS;

  /** The latest successful renewal. */
  private Future<S3Session> current = renewal;

  private long expirationNanos = System.nanoTime();

  /** {@code requestFactory} returns a signed CreateSession request. */
  SessionCache(
      StoreEndpoint endpoint,
      Supplier<OutgoingRequest> requestFactory,
      Consumer<HttpReply> replyCheck) {
    this.endpoint = endpoint;
    this.requestFactory = requestFactory;
    this.replyCheck = replyCheck;
  }

  void start(Transport transport) {
    this.transport = transport;
    renewSession();
  }

  /** Returns the current session, or else the running or latest attempt to create one. */
  Future<S3Session> getSession() {
    if (System.nanoTime() - expirationNanos < 0) {
      return current;
    }
    renewEarly();
    return renewal;
  }

  /** Starts a renewal, unless one is running or has just started. */
  void renewEarly() {
    if (renewal.isComplete()
        && System.nanoTime() - renewalStartNanos >= MIN_RENEWAL_INTERVAL_NANOS) {
      renewSession();
    }
  }

  private void renewSession() {
    if (timer != null) {
      timer.cancel();
    }
    Promise<S3Session> promise = Promise.promise();
    renewal = promise.future();
    renewalStartNanos = System.nanoTime();
    requireNonNull(transport)
        .sendGet(requestFactory.get())
        .map(
            reply -> {
              replyCheck.accept(reply);
              return S3Replies.parseSessionReply(reply);
            })
        .onSuccess(this::acceptSession)
        .onFailure(this::scheduleRetry)
        .onComplete(promise);
  }

  private void acceptSession(S3Session session) {
    long lifetimeNanos = session.lifetime().toNanos();
    current = Future.succeededFuture(session);
    expirationNanos = renewalStartNanos + (long) (lifetimeNanos * USABLE_LIFETIME_FRACTION);
    scheduleRenewal(Math.max(MIN_RENEWAL_INTERVAL_NANOS, lifetimeNanos / 2));
  }

  private void scheduleRetry(Throwable error) {
    warningLog.logWarning(
        "cannot create a session at {}: {}", endpoint.getUri(), Futures.describeError(error));
    scheduleRenewal(RETRY_INTERVAL_NANOS);
  }

  private void scheduleRenewal(long delayNanos) {
    timer = requireNonNull(transport).startTimer(delayNanos, this::renewSession);
  }
}
