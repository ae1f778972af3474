package io.orgledger.internal.tracing;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanId;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceId;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Context;
import io.orgledger.internal.proto.TraceParent;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Converts between OpenTelemetry's contexts and the ids that requests carry. */
public final class TraceParents {
  /**
   * Only the first writes of one call are traced. Each has several spans, which the protocol thread
   * creates, and an exporter's queue holds 2,048 by default.
   */
  public static final int MAX_TRACED_WRITES_PER_CALL = 100;

  private static final int LONG_DIGITS = 16;

  private TraceParents() {}

  /** Returns the calling thread's current span, or null if it has none that is sampled. */
  public static @Nullable TraceParent findCurrent() {
    return fromSpan(Span.current());
  }

  static @Nullable TraceParent fromSpan(Span span) {
    SpanContext context = span.getSpanContext();
    if (!context.isSampled() || !context.isValid()) {
      return null;
    }
    String traceId = context.getTraceId();
    return TraceParent.newBuilder()
        .setTraceIdHigh(HexFormat.fromHexDigitsToLong(traceId, 0, LONG_DIGITS))
        .setTraceIdLow(HexFormat.fromHexDigitsToLong(traceId, LONG_DIGITS, 2 * LONG_DIGITS))
        .setSpanId(HexFormat.fromHexDigitsToLong(context.getSpanId()))
        .build();
  }

  static Context toContext(TraceParent parent) {
    SpanContext context =
        SpanContext.createFromRemoteParent(
            TraceId.fromLongs(parent.getTraceIdHigh(), parent.getTraceIdLow()),
            SpanId.fromLong(parent.getSpanId()),
            TraceFlags.getSampled(),
            TraceState.getDefault());
    return Context.root().with(Span.wrap(context));
  }
}
