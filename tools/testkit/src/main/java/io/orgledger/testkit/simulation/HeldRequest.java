package io.orgledger.testkit.simulation;

import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds the next matching request before the store applies it. The client still times out as usual,
 * and the request can land after that.
 */
public final class HeldRequest {
  private final Predicate<StoreRequest> filter;
  private @Nullable StoreCall<?> call;

  HeldRequest(Predicate<StoreRequest> filter) {
    this.filter = filter;
  }

  /** Returns whether a matching request has arrived. */
  public boolean isCaptured() {
    return call != null;
  }

  public StoreRequest getRequest() {
    return getCall().getRequest();
  }

  /** Applies the request now and returns its result, which a waiting client also receives. */
  public Object release() {
    return release(Duration.ZERO);
  }

  /** The same, but the client receives the result after {@code responseDelay}. */
  public Object release(Duration responseDelay) {
    return getCall().applyAndRespond(responseDelay.toNanos());
  }

  boolean tryCapture(StoreCall<?> candidate) {
    if (filter.test(candidate.getRequest())) {
      call = candidate;
    }
    return isCaptured();
  }

  private StoreCall<?> getCall() {
    if (call == null) {
      throw new IllegalStateException("no request has matched the filter yet");
    }
    return call;
  }
}
