package io.orgledger.internal.tracing;

import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.Scope;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.orgledger.internal.base.Tracer;
import io.orgledger.internal.proto.TraceParent;
import io.orgledger.internal.store.Release;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The spans of one replica. */
public final class OpenTelemetryTracer implements Tracer {
  private static final String HEADER_NAME = "traceparent";

  private static final TextMapGetter<String> HEADER_GETTER =
      new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(String header) {
          return List.of(HEADER_NAME);
        }

        @Override
        public @Nullable String get(@Nullable String header, String name) {
          return name.equals(HEADER_NAME) ? header : null;
        }
      };

  private final io.opentelemetry.api.trace.Tracer tracer;
  private final String replicaName;

  public OpenTelemetryTracer(OpenTelemetry openTelemetry, String replicaName) {
    tracer = openTelemetry.getTracer("io.orgledger", Release.VERSION);
    this.replicaName = replicaName;
  }

  /** Passes the {@code traceparent} header of the current span, if any, to {@code putHeader}. */
  public static void putCurrentHeader(BiConsumer<String, String> putHeader) {
    W3CTraceContextPropagator.getInstance()
        .inject(
            Context.current(), putHeader, (unused, name, value) -> putHeader.accept(name, value));
  }

  @Override
  public ActiveSpan startSpan(String name, TraceParent parent, long ageNanos) {
    return startSpan(tracer.spanBuilder(name).setParent(TraceParents.toContext(parent)), ageNanos);
  }

  /** Starts the span of an HTTP request. An absent or invalid {@code header} starts a trace. */
  public ActiveSpan startServerSpan(String name, @Nullable String header) {
    Context parent =
        W3CTraceContextPropagator.getInstance().extract(Context.root(), header, HEADER_GETTER);
    return startSpan(tracer.spanBuilder(name).setParent(parent).setSpanKind(SpanKind.SERVER), 0);
  }

  private ActiveSpan startSpan(SpanBuilder builder, long ageNanos) {
    long startNanos = System.nanoTime() - ageNanos;
    Instant startTime = Instant.now().minusNanos(ageNanos);
    builder.setStartTimestamp(startTime).setAttribute("orgledger.replica", replicaName);
    return new RunningSpan(builder.startSpan(), startTime, startNanos);
  }

  private final class RunningSpan implements ActiveSpan {
    private final Span span;
    private final Instant startTime;
    private final long startNanos;

    RunningSpan(Span span, Instant startTime, long startNanos) {
      this.span = span;
      this.startTime = startTime;
      this.startNanos = startNanos;
    }

    @Override
    public @Nullable TraceParent toParent() {
      return TraceParents.fromSpan(span);
    }

    @Override
    public ActiveSpan setAttribute(String name, String value) {
      span.setAttribute(name, value);
      return this;
    }

    @Override
    public ActiveSpan setAttribute(String name, long value) {
      span.setAttribute(name, value);
      return this;
    }

    @Override
    public <T> T callAsCurrent(Supplier<T> action) {
      try (Scope unused = span.makeCurrent()) {
        return action.get();
      }
    }

    @Override
    public void addChild(String name, long offsetNanos, long durationNanos) {
      tracer
          .spanBuilder(name)
          .setParent(Context.root().with(span))
          .setStartTimestamp(startTime.plusNanos(offsetNanos))
          .startSpan()
          .end(startTime.plusNanos(offsetNanos + durationNanos));
    }

    @Override
    public void end(@Nullable String error) {
      if (error != null) {
        span.setStatus(StatusCode.ERROR, error);
      }
      span.end(startTime.plusNanos(System.nanoTime() - startNanos));
    }
  }
}
