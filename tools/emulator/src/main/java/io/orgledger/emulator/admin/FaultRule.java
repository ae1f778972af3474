package io.orgledger.emulator.admin;

import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A fault and the requests that it applies to. A null selector matches every request.
 *
 * @param client an access key id
 * @param namePattern a regular expression that is searched in the object name or LIST prefix
 * @param maxCount the rule stops after affecting this many requests
 * @param delayMillis for {@code DELAY}
 * @param requestsPerSecond for {@code THROTTLE}: the rate that passes; null rejects all requests
 */
public record FaultRule(
    Action action,
    @Nullable String client,
    @Nullable RequestType method,
    @Nullable String namePattern,
    @Nullable Double probability,
    @Nullable Long maxCount,
    @Nullable Long delayMillis,
    @Nullable Integer requestsPerSecond) {

  public enum Action {
    /** Answers 500 InternalError. Not applied. */
    ERROR,
    /** Answers 409 ConditionalRequestConflict. Not applied. */
    CONFLICT,
    /** Answers 503 SlowDown. Not applied. */
    THROTTLE,
    /** Closes the connection. Not applied. */
    DISCONNECT,
    /** Never answers. Not applied. */
    TIMEOUT,
    /** Applies the request, then closes the connection instead of answering. */
    DROP_RESPONSE,
    /** Applies the request, then answers 500 InternalError. */
    ERROR_AFTER_APPLY,
    /** Applies the request after a delay, even if the client has disconnected. */
    DELAY,
    /** Applies the request when it is released, even if the client has disconnected. */
    HOLD
  }

  public FaultRule {
    checkArgument(action != null, "action is required", action);
    checkArgument(
        probability == null || (probability >= 0 && probability <= 1),
        "probability must be 0 to 1",
        probability);
    checkArgument(maxCount == null || maxCount > 0, "max_count must be positive", maxCount);
    checkArgument(
        delayMillis == null ? action != Action.DELAY : action == Action.DELAY && delayMillis >= 0,
        "delay_millis must be >= 0 for DELAY and absent for other actions",
        delayMillis);
    checkArgument(
        requestsPerSecond == null || (action == Action.THROTTLE && requestsPerSecond >= 0),
        "requests_per_second must be >= 0 and requires THROTTLE",
        requestsPerSecond);
    if (namePattern != null) {
      Pattern.compile(namePattern);
    }
  }

  private static void checkArgument(boolean condition, String message, @Nullable Object value) {
    if (!condition) {
      throw new IllegalArgumentException(message + ", got " + value);
    }
  }

  public static FaultRule of(Action action) {
    return new FaultRule(action, null, null, null, null, null, null, null);
  }

  public static FaultRule ofDelay(Duration delay) {
    return new FaultRule(Action.DELAY, null, null, null, null, null, delay.toMillis(), null);
  }

  public static FaultRule ofRateLimit(int requestsPerSecond) {
    return new FaultRule(Action.THROTTLE, null, null, null, null, null, null, requestsPerSecond);
  }

  public FaultRule withClient(String value) {
    return new FaultRule(
        action, value, method, namePattern, probability, maxCount, delayMillis, requestsPerSecond);
  }

  public FaultRule withMethod(RequestType value) {
    return new FaultRule(
        action, client, value, namePattern, probability, maxCount, delayMillis, requestsPerSecond);
  }

  public FaultRule withNamePattern(String value) {
    return new FaultRule(
        action, client, method, value, probability, maxCount, delayMillis, requestsPerSecond);
  }

  public FaultRule withProbability(double value) {
    return new FaultRule(
        action, client, method, namePattern, value, maxCount, delayMillis, requestsPerSecond);
  }

  public FaultRule withMaxCount(long value) {
    return new FaultRule(
        action, client, method, namePattern, probability, value, delayMillis, requestsPerSecond);
  }
}
