package io.orgledger.internal.execution;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.orgledger.api.Application.OutboxBinding;
import io.orgledger.api.Command;
import io.orgledger.api.Empty;
import io.orgledger.api.Outbox;
import io.orgledger.api.Outbox.Delivery;
import io.orgledger.api.RequestId;
import io.orgledger.api.Write;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Throwables;
import io.orgledger.internal.base.Tracer;
import io.orgledger.internal.execution.OutboxTransitions.Attempt;
import io.orgledger.internal.proto.AttemptReport;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.proto.StoredOutboxEntry;
import io.orgledger.internal.proto.TraceParent;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Calls outbox handlers, each outbox within its own {@link DeliveryPermits} and on its own
 * executor, and submits their outcomes as writes. Nothing here needs to survive: an entry whose
 * report is lost becomes due again.
 */
final class OutboxDispatcher implements OperationRunner.Deliveries {
  private static final long REPORT_TIMEOUT_NANOS = SECONDS.toNanos(30);
  private static final long RESUBMIT_DELAY_NANOS = SECONDS.toNanos(3);

  /**
   * The maximum time from an attempt's write to the call of its handler. After a longer one, as in
   * a pause of the process or a stall of the store, another holder may have cancelled the entry,
   * and the stored deadline is too early, so the attempt is renewed first. The limit doubles with
   * each renewal, so that attempts also start on a store that is always slow.
   */
  private static final long START_TIMEOUT_MILLIS = 2_000;

  /**
   * A larger report includes its message only once the holder has found the entry gone, so that the
   * message cannot take an ordinary answer past the limit of an input or of the memory.
   */
  private static final int MAX_REPORT_WITH_MESSAGE_BYTES = 1 << 20;

  private final OutboxTransitions transitions;
  private final DeliveryBarrier barrier;
  private final Scheduler scheduler;
  private final @Nullable Tracer tracer;
  private final Map<String, Lane> lanesByOutbox;
  private final ReceiverPermits receiverPermits;

  /** Each returns a waiting key that can proceed, or null. They take turns. */
  private final Queue<Function<Predicate<String>, @Nullable String>> grantRotation =
      new ArrayDeque<>();

  private final Metrics.Counter attemptCount;
  private final Metrics.Counter failureCount;
  private final Metrics.Counter completionCount;
  private final Set<AttemptInFlight> attempts = new LinkedHashSet<>();

  /** The answers that are being resubmitted, without the number of their attempt. */
  private final Set<UnsavedAnswer> unsavedAnswers = new HashSet<>();

  private int pendingReportCount;
  private boolean stopped;

  /** What the attempts of one outbox share. */
  record Lane(DeliveryPermits permits, Executor executor) {}

  private record UnsavedAnswer(String key, AttemptReport report) {}

  OutboxDispatcher(
      OutboxTransitions transitions,
      DeliveryBarrier barrier,
      Scheduler scheduler,
      Metrics metrics,
      Map<String, Lane> lanesByOutbox,
      ReceiverPermits receiverPermits) {
    this.transitions = transitions;
    this.barrier = barrier;
    this.scheduler = scheduler;
    tracer = metrics.findTracer();
    this.lanesByOutbox = lanesByOutbox;
    this.receiverPermits = receiverPermits;
    lanesByOutbox.values().forEach(lane -> grantRotation.add(lane.permits::grantNext));
    grantRotation.add(receiverPermits::pollSender);
    attemptCount = metrics.getCounter("outbox_attempts_total");
    failureCount = metrics.getCounter("outbox_failures_total");
    completionCount = metrics.getCounter("outbox_completions_total");
    metrics.setGauge("outbox_attempts_in_flight", attempts::size);
    metrics.setGauge("outbox_barrier_active", () -> barrier.isActive() ? 1 : 0);
  }

  boolean isBlockedByBarrier(StoredOutboxEntry entry) {
    Outbox<?, ?> outbox = transitions.findOutbox(entry);
    return outbox != null && barrier.isBlocking(outbox);
  }

  /**
   * Returns whether {@code key} may advance {@code entry} now, and must then call {@link #reserve}
   * or {@link #cancelGrant}. An outbox that is not registered needs no permit.
   */
  boolean requestGrant(String key, StoredOutboxEntry entry) {
    Lane lane = lanesByOutbox.get(entry.getOutbox());
    return !stopped
        && (lane == null || lane.permits.requestGrant(key, Payloads.getMessageBytes(entry)));
  }

  void cancelGrant(String key, StoredOutboxEntry entry) {
    Lane lane = lanesByOutbox.get(entry.getOutbox());
    if (lane != null) {
      lane.permits.cancelGrant(key);
    }
  }

  @Override
  public @Nullable String grantPermit(Predicate<String> isWaiting) {
    String key = null;
    for (int count = 0; key == null && count < grantRotation.size(); count++) {
      var source = grantRotation.remove();
      grantRotation.add(source);
      key = source.apply(isWaiting);
    }
    return key;
  }

  @Override
  public void stopAttempts() {
    stopped = true;
  }

  @Override
  public boolean isIdle() {
    // Only an answer for a late completion is lost with the replica.
    return attempts.isEmpty()
        && pendingReportCount == 0
        && unsavedAnswers.stream().noneMatch(answer -> answer.report().hasMessage());
  }

  @Override
  public List<String> listKeysAwaitingHandler() {
    return attempts.stream()
        .filter(inFlight -> !inFlight.isHandlerCalled)
        .map(inFlight -> inFlight.attempt.key())
        .toList();
  }

  @Override
  public void abandonAttempts() {
    List.copyOf(attempts).forEach(AttemptInFlight::abandon);
  }

  /**
   * Uses the key's grant, and returns the action that starts {@code attempt}. The timeout runs from
   * now, so the permit is freed even if the write is never saved.
   */
  Runnable reserve(Attempt attempt, Submitter submitter) {
    var inFlight =
        new AttemptInFlight(
            attempt, requireNonNull(lanesByOutbox.get(attempt.entry().getOutbox())), submitter);
    attempts.add(inFlight);
    return inFlight::start;
  }

  private static boolean isSaved(Response response) {
    return response.getStatus() == Status.STATUS_SAVED
        || response.getStatus() == Status.STATUS_DUPLICATE;
  }

  private final class AttemptInFlight {
    private final Attempt attempt;
    private final Submitter submitter;
    private final Lane lane;
    private final DeliveryPermits.Permit permit;
    private final ReceiverPermits.@Nullable Permit receiverPermit;
    private final Duration timeout;
    private Scheduler.Cancellable timeoutTimer;
    private long writeNanos = scheduler.getNanos();
    private long writeWallMillis = scheduler.getWallMillis();
    private int renewalCount;
    private boolean started;
    private volatile boolean isHandlerCalled;

    /** The span of the handler's call, under which the report is traced. */
    private volatile @Nullable TraceParent traceParent;

    private boolean isResubmitting;
    private boolean isMessageOmitted;

    /** Volatile, so that a handler task that waited past the timeout is skipped. */
    private volatile boolean released;

    AttemptInFlight(Attempt attempt, Lane lane, Submitter submitter) {
      this.attempt = attempt;
      this.submitter = submitter;
      this.lane = lane;
      permit = lane.permits.takePermit(attempt.key());
      receiverPermit =
          attempt.entry().getOutbox().equals(MessageTable.OUTBOX_NAME)
              ? receiverPermits.takePermit(MessageWindow.getReceiverId(attempt.id()))
              : null;
      timeout = attempt.binding().outbox().retryPolicy().attemptTimeout();
      timeoutTimer = scheduler.schedule(timeout.toNanos(), this::expire);
    }

    void start() {
      if (!released) {
        attemptCount.increment();
        submitHandlerTask();
      }
    }

    private void submitHandlerTask() {
      started = true;
      lane.executor.execute(this::callHandler);
    }

    /** Reads both clocks, since the monotonic one stops while the machine is suspended. */
    private boolean isStartOverdue() {
      long elapsedMillis =
          Math.max(
              NANOSECONDS.toMillis(scheduler.getNanos() - writeNanos),
              scheduler.getWallMillis() - writeWallMillis);
      return elapsedMillis > Math.min(START_TIMEOUT_MILLIS << renewalCount, timeout.toMillis());
    }

    /**
     * If the renewal is not saved, the attempt ends without a report, like that of a dead holder.
     */
    private void renewAttempt() {
      if (released) {
        return;
      }
      started = false;
      renewalCount++;
      writeNanos = scheduler.getNanos();
      writeWallMillis = scheduler.getWallMillis();
      timeoutTimer.cancel();
      timeoutTimer = scheduler.schedule(timeout.toNanos(), this::expire);
      submitRequest(
          encodeRequest(transitions.renewCommand, newReport().build()),
          response -> {
            if (!released && isSaved(response)) {
              submitHandlerTask();
            } else {
              release();
            }
          });
    }

    private void expire() {
      if (started) {
        recordAttempt(/* hasFailed= */ true);
      }
      release();
      if (started) {
        reportError("no answer within " + timeout.toMillis() + " ms");
      }
    }

    private void recordAttempt(boolean hasFailed) {
      lane.permits.recordAttempt(attempt.key(), hasFailed);
      if (!hasFailed) {
        permit.answerRecorder().run();
      }
      if (receiverPermit != null) {
        receiverPermit.recordAttempt(hasFailed);
      }
    }

    private void abandon() {
      release();
      submitReport(
          newReport().setError("no answer before the replica stopped").setAbandoned(true).build());
    }

    private void callHandler() {
      if (released) {
        return;
      }
      try {
        deliver(attempt.binding());
      } catch (Throwable error) {
        failAttempt(error);
      }
    }

    private <M, A> void deliver(OutboxBinding<M, A> binding) {
      M message = binding.outbox().messageCodec().decode(attempt.message().toByteArray());
      var delivery =
          new Delivery<>(
              attempt.key(),
              ScheduledItems.toLocalId(attempt.id()),
              attempt.round(),
              attempt.entry().getAttemptCount(),
              message);
      if (isStartOverdue()) {
        scheduler.execute(this::renewAttempt);
        return;
      }
      isHandlerCalled = true;
      OutboxTransitions.DirectHandler directHandler = attempt.directHandler();
      if (directHandler != null) {
        // A separate event, because the engine is in the middle of answering.
        directHandler.deliver(
            attempt.message(),
            answer -> scheduler.execute(() -> finish(answer, "")),
            error -> scheduler.execute(() -> finish(null, error)));
        return;
      }
      callInSpan(() -> binding.handler().deliver(delivery))
          .whenComplete((answer, error) -> handleAnswer(binding.outbox(), answer, error));
    }

    private <A> CompletionStage<A> callInSpan(Supplier<CompletionStage<A>> handler) {
      StoredOutboxEntry entry = attempt.entry();
      if (tracer == null || !entry.hasTraceParent()) {
        return handler.get();
      }
      Tracer.ActiveSpan span =
          tracer
              .startSpan("orgledger.deliver", entry.getTraceParent(), 0)
              .setAttribute("orgledger.outbox", entry.getOutbox())
              .setAttribute("orgledger.attempt", entry.getAttemptCount());
      traceParent = span.toParent();
      try {
        // An error's message may repeat the content, which an erasure could not reach in a trace.
        return span.callAsCurrent(handler)
            .whenComplete((answer, error) -> span.end(error == null ? null : "failed"));
      } catch (Throwable error) {
        span.end("failed");
        throw error;
      }
    }

    private <A> void handleAnswer(Outbox<?, A> outbox, A answer, @Nullable Throwable error) {
      try {
        if (error == null) {
          ByteString encoded = ByteString.copyFrom(outbox.answerCodec().encode(answer));
          scheduler.execute(() -> finish(encoded, ""));
        } else {
          Throwable cause = error instanceof CompletionException ? error.getCause() : null;
          failAttempt(cause == null ? error : cause);
        }
      } catch (Throwable failure) {
        failAttempt(failure);
      }
    }

    private void failAttempt(Throwable error) {
      String description = Throwables.toPrintable(error).toString();
      scheduler.execute(() -> finish(null, description));
    }

    private void finish(@Nullable ByteString answer, String error) {
      boolean expired = released;
      recordAttempt(/* hasFailed= */ answer == null);
      release();
      if (answer != null) {
        // An answer after the timeout is as good as any other.
        AttemptReport.Builder report = newReport().setAnswer(answer);
        Outbox<?, ?> outbox = attempt.binding().outbox();
        if (outbox.lateCompletion() != null) {
          report.setMessage(attempt.message()).setMessageVersion(outbox.version());
        }
        isMessageOmitted =
            report.hasMessage()
                && report.build().getSerializedSize() > MAX_REPORT_WITH_MESSAGE_BYTES;
        submitReport(report.build());
      } else if (!expired) {
        reportError(error);
      }
    }

    private void release() {
      if (!released) {
        released = true;
        attempts.remove(this);
        permit.releaser().run();
        if (receiverPermit != null) {
          receiverPermit.release();
        }
        timeoutTimer.cancel();
      }
    }

    private void reportError(String error) {
      failureCount.increment();
      submitReport(newReport().setError(Writes.truncateError(error)).build());
    }

    private AttemptReport.Builder newReport() {
      return AttemptReport.newBuilder()
          .setOutbox(attempt.entry().getOutbox())
          .setId(attempt.id())
          .setEnqueueVersion(attempt.entry().getEnqueueVersion())
          .setAttempt(attempt.entry().getAttemptCount());
    }

    private Request encodeRequest(Command<AttemptReport, Empty> command, AttemptReport report) {
      RandomGenerator random = scheduler.getRandom();
      var requestId = new RequestId(random.nextLong(), random.nextInt(), null);
      return Messages.addTraceParent(
          Messages.encodeWrite(Write.of(attempt.key(), requestId, command, report)), traceParent);
    }

    private void submitRequest(Request request, Consumer<Response> callback) {
      pendingReportCount++;
      submitter.submit(
          request,
          REPORT_TIMEOUT_NANOS,
          response -> {
            pendingReportCount--;
            callback.accept(response);
          });
    }

    private void submitReportAfter(long delayNanos, AttemptReport report) {
      MemoryBudget.Reservation memory = lane.permits.reserveReport(report.getSerializedSize());
      scheduler.schedule(
          delayNanos,
          () -> {
            memory.release();
            submitReport(report);
          });
    }

    private void submitReport(AttemptReport report) {
      if (report.hasAnswer() && barrier.isBlocking(attempt.binding().outbox())) {
        // If the replica stops meanwhile, the entry is delivered again.
        submitReportAfter(MILLISECONDS.toNanos(DeliveryBarrier.RECHECK_MILLIS), report);
        return;
      }
      Request request =
          encodeRequest(
              transitions.reportCommand,
              isMessageOmitted ? report.toBuilder().clearMessage().build() : report);
      // The message has passed its own limit, so only the answer counts as input.
      Response violation = Messages.findSizeViolation(report.getAnswer().size());
      if (violation != null) {
        handleResponse(report, violation);
        return;
      }
      submitRequest(request, response -> handleResponse(report, response));
    }

    private void handleResponse(AttemptReport report, Response response) {
      if (report.hasError()) {
        return;
      }
      var answer = new UnsavedAnswer(attempt.key(), report.toBuilder().clearAttempt().build());
      boolean isStale = response.getErrorCode().equals(OutboxTransitions.STALE_REPORT);
      boolean needsMessage = isStale && isMessageOmitted;
      if (needsMessage) {
        isMessageOmitted = false;
      }
      if (isSaved(response)) {
        completionCount.increment();
      } else if (response.getStatus() == Status.STATUS_REJECTED && !needsMessage) {
        if (!isStale) {
          String error = response.getErrorCode() + ": " + response.getErrorMessage();
          // A separate event, because the engine is in the middle of answering.
          scheduler.execute(() -> reportError(error));
        }
      } else if (isResubmitting || unsavedAnswers.add(answer)) {
        // A later attempt would repeat the delivery, and there is none if the entry is gone.
        isResubmitting = true;
        submitReportAfter(needsMessage ? 0 : RESUBMIT_DELAY_NANOS, report);
        return;
      }
      if (isResubmitting) {
        unsavedAnswers.remove(answer);
      }
    }
  }
}
