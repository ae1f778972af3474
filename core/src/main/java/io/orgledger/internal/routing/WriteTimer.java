package io.orgledger.internal.routing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.QueuedCallback;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Tracer;
import io.orgledger.internal.base.WriteStage;
import io.orgledger.internal.base.WriteTiming;
import io.orgledger.internal.placement.Member;
import io.orgledger.internal.placement.View;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.StageTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the writes whose stages are timed, and sums the stages of those that entered here by
 * their total latency, so that the stages of the slow writes can be told from those of the others.
 */
public final class WriteTimer {
  /**
   * The sampling interval doubles after this many samples of one second. A load below this rate is
   * timed completely, and a million writes a second give 5,600 samples.
   */
  private static final int SAMPLES_PER_INTERVAL = 512;

  /** A shorter stage explains no latency, and gets no span. */
  private static final long MIN_SPAN_NANOS = MICROSECONDS.toNanos(100);

  private static final int MAX_BUFFERED_COUNT = 1 << 14;

  /** The upper bounds of the latency classes but the last. */
  private static final int[] BOUNDS_MILLIS = {100, 250, 1000};

  private final Scheduler scheduler;
  private final Supplier<View> view;
  private final @Nullable Tracer tracer;
  private final Metrics.Counter[] writeCounts = new Metrics.Counter[BOUNDS_MILLIS.length + 1];
  private final Metrics.Counter[][] stageNanos =
      new Metrics.Counter[writeCounts.length][WriteTiming.STAGES.size()];
  private long secondStartNanos;
  private int sampleCount;
  private int skippedCount;

  /** Null until the first {@link #takeWrites}. */
  private @Nullable List<TimedWrite> bufferedWrites;

  WriteTimer(Scheduler scheduler, Supplier<View> view, Metrics metrics) {
    this.scheduler = scheduler;
    this.view = view;
    tracer = metrics.findTracer();
    secondStartNanos = scheduler.getNanos();
    for (int index = 0; index < writeCounts.length; index++) {
      String label =
          index < BOUNDS_MILLIS.length
              ? "latency=\"to_" + BOUNDS_MILLIS[index] + "ms\""
              : "latency=\"longer\"";
      writeCounts[index] = metrics.getCounter("timed_writes_total{" + label + "}");
      for (WriteStage stage : WriteTiming.STAGES) {
        stageNanos[index][stage.ordinal()] =
            metrics.getCounter(
                "write_stage_nanoseconds_total{" + label + ",stage=\"" + stage.getLabel() + "\"}");
      }
    }
  }

  /** Returns the timed writes since the previous call. The first call starts their collection. */
  public List<TimedWrite> takeWrites() {
    List<TimedWrite> writes = bufferedWrites == null ? List.of() : bufferedWrites;
    bufferedWrites = new ArrayList<>();
    return writes;
  }

  /** Starts the span of a local caller's request if that is a traced write. */
  Tracer.@Nullable ActiveSpan startSpan(Request request, Consumer<Response> callback) {
    if (tracer == null
        || !request.hasTraceParent()
        || request.getKind() != Request.Kind.KIND_WRITE) {
      return null;
    }
    long ageNanos = scheduler.getNanos() - scheduler.getEventNanos() + getQueuedNanos(callback);
    return tracer
        .startSpan("orgledger.write", request.getTraceParent(), ageNanos)
        .setAttribute("orgledger.key", request.getKey())
        .setAttribute("orgledger.command", request.getOperation());
  }

  private static long getQueuedNanos(@Nullable Consumer<Response> callback) {
    return callback instanceof QueuedCallback queued ? queued.getQueuedNanos() : 0;
  }

  /** Starts the timing of a local caller's write if it is the next sample, or has a span. */
  void sampleWrite(Call call) {
    if (call.arrivalNanos - secondStartNanos >= SECONDS.toNanos(1)) {
      secondStartNanos = call.arrivalNanos;
      sampleCount = 0;
    }
    if (++skippedCount >= 1 << (sampleCount / SAMPLES_PER_INTERVAL)) {
      call.timing =
          new WriteTiming(call.arrivalNanos - getQueuedNanos(call.callback), skippedCount);
      sampleCount++;
      skippedCount = 0;
    } else if (call.span != null) {
      call.timing = new WriteTiming(call.arrivalNanos - getQueuedNanos(call.callback), 0);
    }
  }

  /** Ends the span of a local caller's write, and records the write if it is acknowledged. */
  void finishWrite(Call call, WriteTiming timing, Response response) {
    timing.enterStage(WriteStage.ANSWER, scheduler.getNanos());
    boolean isAcknowledged =
        response.getStatus() == Response.Status.STATUS_SAVED
            || response.getStatus() == Response.Status.STATUS_DUPLICATE;
    if (call.span != null) {
      describeWrite(call.span, timing, response);
      call.span.end(isAcknowledged ? null : response.getErrorCode());
    }
    if (!isAcknowledged || timing.getWeight() == 0) {
      return;
    }
    long totalNanos = timing.getTotalNanos();
    int index = 0;
    while (index < BOUNDS_MILLIS.length
        && totalNanos > MILLISECONDS.toNanos(BOUNDS_MILLIS[index])) {
      index++;
    }
    writeCounts[index].add(timing.getWeight());
    for (WriteStage stage : WriteTiming.STAGES) {
      stageNanos[index][stage.ordinal()].add(timing.getWeight() * timing.getNanos(stage));
    }
    if (bufferedWrites != null && bufferedWrites.size() < MAX_BUFFERED_COUNT) {
      bufferedWrites.add(
          new TimedWrite(
              call.getKey(),
              scheduler.getWallMillis(),
              findName(timing.getHolderLogId()),
              findName(timing.getWriterLogId()),
              timing));
    }
  }

  /** Returns the stages of a peer's write, for its answer. */
  StageTimes.Builder describeStages(WriteTiming timing) {
    timing.enterStage(WriteStage.ANSWER, scheduler.getNanos());
    StageTimes.Builder times =
        StageTimes.newBuilder()
            .setHolderLogId(timing.getHolderLogId())
            .setWriterLogId(timing.getWriterLogId());
    for (WriteStage stage : WriteTiming.STAGES) {
      times.addStageMicros((int) NANOSECONDS.toMicros(timing.getNanos(stage)));
    }
    return times;
  }

  /** Only the stages' durations are known, so their spans follow each other in the usual order. */
  private void describeWrite(Tracer.ActiveSpan span, WriteTiming timing, Response response) {
    span.setAttribute("orgledger.round", response.getRound());
    if (timing.getHolderLogId() != 0) {
      span.setAttribute("orgledger.holder", findName(timing.getHolderLogId()));
    }
    if (timing.getWriterLogId() != 0) {
      span.setAttribute("orgledger.stream_writer", findName(timing.getWriterLogId()));
    }
    long offsetNanos = 0;
    for (WriteStage stage : WriteTiming.STAGES) {
      long durationNanos = timing.getNanos(stage);
      if (durationNanos >= MIN_SPAN_NANOS) {
        span.addChild(stage.getLabel(), offsetNanos, durationNanos);
      }
      offsetNanos += durationNanos;
    }
  }

  private String findName(long logId) {
    if (logId == 0) {
      return "";
    }
    Member member = view.get().findMember(logId);
    return member == null ? Long.toHexString(logId) : member.name();
  }
}
