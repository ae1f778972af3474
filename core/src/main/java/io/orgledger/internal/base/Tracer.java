package io.orgledger.internal.base;

import io.orgledger.internal.proto.TraceParent;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records the spans of requests that have a {@link TraceParent}. Thread-safe. */
public interface Tracer {
  /** Starts a span that began {@code ageNanos} ago. */
  ActiveSpan startSpan(String name, TraceParent parent, long ageNanos);

  /** A span that has not ended. */
  interface ActiveSpan {
    /** Returns this span as the parent of others, or null if it is not sampled. */
    @Nullable TraceParent toParent();

    ActiveSpan setAttribute(String name, String value);

    ActiveSpan setAttribute(String name, long value);

    /** Makes this the thread's current span during {@code action}, which is application code. */
    <T> T callAsCurrent(Supplier<T> action);

    /** Adds a finished child that began {@code offsetNanos} after this span. */
    void addChild(String name, long offsetNanos, long durationNanos);

    /** Ends the span, as failed unless {@code error} is null. */
    void end(@Nullable String error);
  }
}
