package io.orgledger.internal.execution;

import com.google.protobuf.ByteString;
import io.orgledger.api.Application;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Limits;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.api.SavedRequest;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.TimeIndex.Position;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PageMissException;
import io.orgledger.internal.state.PagePins;
import io.orgledger.internal.state.RequestLookup;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Runs the requests, timers and outbox attempts of an {@link Application}. */
public final class ApplicationRunner implements OperationRunner {
  private static final Outcome PAGE_MISS = new PageMiss();
  private static final int SUBMISSIONS_HEAP_DIVISOR = 64;

  private final Scheduler scheduler;
  private final BooleanSupplier isRestored;
  private final OperationTable<StateTransaction> commands;
  private final OperationTable<StateReader> queries;
  private final RenamedCommands renamedCommands;
  private final AppliedSubmissions submissions =
      new AppliedSubmissions(Runtime.getRuntime().maxMemory() / SUBMISSIONS_HEAP_DIVISOR);
  private final TimerRunner timers;
  private final OutboxTransitions outboxes;
  private final OutboxDispatcher dispatcher;

  /** Routes a write to its key's holder, as {@code Engine.submit} does. */
  @FunctionalInterface
  public interface Submitter {
    void submit(Request request, long timeoutNanos, Consumer<Response> callback);
  }

  /**
   * Creates a runner. {@link Scheduler#execute} must be callable from the threads on which outbox
   * handlers complete.
   *
   * @param handlerExecutor calls the outbox handlers
   */
  public ApplicationRunner(
      Application application,
      Scheduler scheduler,
      Metrics metrics,
      Executor handlerExecutor,
      ExecutionSettings settings) {
    this.scheduler = scheduler;
    isRestored = settings.isRestored();
    commands = new OperationTable<>(scheduler, metrics, settings.slowCommandNanos());
    queries = new OperationTable<>(scheduler, metrics, settings.slowCommandNanos());
    timers =
        new TimerRunner(
            commands, new CatchUpLimiter(scheduler, application.getCommands()), metrics);
    outboxes = new OutboxTransitions(application.getOutboxes(), metrics);
    dispatcher =
        new OutboxDispatcher(
            outboxes.reportCommand,
            scheduler,
            metrics,
            handlerExecutor,
            settings.maxConcurrentDeliveries());
    application.getCommands().forEach(this::addCommand);
    application.getCommands().forEach(commands::addAliases);
    renamedCommands = new RenamedCommands(application.getCommands());
    application.getQueries().forEach(this::addQuery);
    addCommand(outboxes.reportCommand);
  }

  /** Sets the path by which the answers of outbox handlers are saved, before any timer fires. */
  public void setSubmitter(Submitter submitter) {
    dispatcher.setSubmitter(submitter);
  }

  private <I, R> void addCommand(Command<I, R> command) {
    commands.add(command, command::execute);
  }

  private <I, R> void addQuery(Query<I, R> query) {
    queries.add(query, query::execute);
  }

  @Override
  public Outcome runRequest(
      String key, long round, KeyState state, Request request, PagePins pins) {
    try {
      return request.getKind() == Request.Kind.KIND_WRITE
          ? runWrite(key, round, state, request, pins)
          : runQuery(key, round, state, request, pins);
    } catch (PageMissException e) {
      return PAGE_MISS;
    } catch (RejectedException e) {
      return createError(Status.STATUS_REJECTED, round, state, e.getCode(), e.getMessage());
    }
  }

  private Outcome runWrite(String key, long round, KeyState state, Request request, PagePins pins) {
    long nowMillis = scheduler.getWallMillis();
    // The id comes first, so that a holder without the command still recognizes a retry.
    RequestLookup lookup;
    try {
      lookup = state.findRequest(request, nowMillis, pins);
    } catch (PageMissException e) {
      recordCommandMisses(
          new StateTransaction(key, state, pins, nowMillis, isRestored), request, pins);
      return PAGE_MISS;
    }
    if (lookup instanceof RequestLookup.Conflict) {
      lookup = findUnderOtherHash(state, request, nowMillis, pins);
    }
    if (lookup instanceof RequestLookup.Duplicate duplicate) {
      long version = duplicate.version();
      Response.Builder response =
          newResponse(Status.STATUS_DUPLICATE, round, version)
              .setSameSubmission(submissions.contains(request.getSubmissionId(), round, version));
      return version < state.getErasure().getVersion()
          ? createErasedAnswer(response, duplicate, state.getErasure().getVersion())
          : createWriteAnswer(response, duplicate.result(), duplicate.rejected());
    }
    if (lookup instanceof RequestLookup.Conflict conflict) {
      throw new RejectedException(
          ErrorCodes.ID_CONFLICT,
          "the id was used at version " + conflict.version() + " with different content");
    }
    if (lookup instanceof RequestLookup.OutsideWindow outside) {
      throw new RejectedException(
          ErrorCodes.OUTSIDE_WINDOW,
          outside.reason()
              + "; this request was not applied, but an earlier attempt with its id may be saved");
    }
    var command = commands.find(request.getOperation(), request.getOperationVersion());
    return command == null
        ? createUnsupported(round, state, request)
        : applyRequest(
            command,
            new StateTransaction(key, state, pins, nowMillis, isRestored),
            round,
            request,
            pins);
  }

  /** Matches an id that was imported without its content, or saved under another command name. */
  private RequestLookup findUnderOtherHash(
      KeyState state, Request request, long nowMillis, PagePins pins) {
    LongFunction<RequestLookup> findWithHash =
        hash ->
            state.findRequest(request.toBuilder().setRequestHash(hash).build(), nowMillis, pins);
    for (long hash : renamedCommands.listRequestHashes(request)) {
      if (findWithHash.apply(hash) instanceof RequestLookup.Duplicate duplicate) {
        return duplicate;
      }
    }
    return findWithHash.apply(SavedRequest.ANY_HASH);
  }

  /** Runs the command for a new request id, and saves its result or rejection under that id. */
  private Outcome applyRequest(
      MonitoredOperation<StateTransaction> command,
      StateTransaction transaction,
      long round,
      Request request,
      PagePins pins) {
    KeyState state = transaction.state;
    ByteString result;
    boolean rejected = false;
    try {
      result = Writes.applyCommand(command, transaction, request.getInput(), request, pins);
    } catch (RejectedException e) {
      // Nobody retries the library's own requests after a rejection.
      if (command.isReserved() || !ErrorCodes.isSavedRejection(Writes.truncateError(e.getCode()))) {
        throw e;
      }
      result = SavedRejections.applyRejection(state, request, e, transaction.nowMillis);
      rejected = true;
    }
    if (result == null) {
      return PAGE_MISS;
    }
    submissions.add(request.getSubmissionId(), round, state.getVersion());
    return createWriteAnswer(
        newResponse(Status.STATUS_SAVED, round, state.getVersion()), result, rejected);
  }

  private static Outcome createWriteAnswer(
      Response.Builder response, ByteString result, boolean rejected) {
    return new Completed(
        (rejected ? SavedRejections.setError(response, result) : response.setResult(result))
            .build(),
        null);
  }

  /** Runs a command for its page misses only, so that a cold key loads in one round of reads. */
  private void recordCommandMisses(StateTransaction transaction, Request request, PagePins pins) {
    var command = commands.find(request.getOperation(), request.getOperationVersion());
    if (command != null) {
      command.run(transaction, request.getInput(), pins);
      transaction.close();
    }
  }

  private Outcome runQuery(String key, long round, KeyState state, Request request, PagePins pins) {
    var query = queries.find(request.getOperation(), request.getOperationVersion());
    if (query == null) {
      return createUnsupported(round, state, request);
    }
    var view = new StateReader(key, state, pins, scheduler.getWallMillis());
    try {
      ByteString result = query.run(view, request.getInput(), pins);
      if (result == null) {
        return PAGE_MISS;
      }
      StateTransaction.checkSize("the result", result.size(), Limits.MAX_QUERY_RESULT_BYTES);
      return createAnswer(Status.STATUS_READ, round, state.getVersion(), result);
    } finally {
      view.close();
    }
  }

  @Override
  public Outcome fireTimer(String key, long round, KeyState state, PagePins pins) {
    try {
      return fireEarliest(key, round, state, pins);
    } catch (PageMissException e) {
      return PAGE_MISS;
    } catch (RejectedException e) {
      return createError(Status.STATUS_REJECTED, round, state, e.getCode(), e.getMessage());
    }
  }

  private Outcome fireEarliest(String key, long round, KeyState state, PagePins pins) {
    long nowMillis = scheduler.getWallMillis();
    var transaction = new StateTransaction(key, state, pins, nowMillis, isRestored);

    boolean paused = transaction.isPaused();
    Position timer = paused ? null : DueTable.TIMERS.findEarliest(transaction.overlay);
    // Timers have their own queue, so that they fire while deliveries wait for capacity.
    Position entry =
        paused || !dispatcher.hasCapacity()
            ? null
            : DueTable.OUTBOX.findEarliest(transaction.overlay);
    Runnable afterSave = null;
    if (entry != null
        && entry.millis() <= nowMillis
        && (timer == null || entry.millis() < timer.millis())) {
      OutboxTransitions.Attempt attempt = outboxes.startAttempt(transaction, entry, round);
      afterSave = attempt == null ? null : dispatcher.reserve(attempt);
    } else if (timer != null && timers.canFire(transaction, timer)) {
      if (!timers.fire(transaction, timer, pins)) {
        return PAGE_MISS;
      }
    } else if (!Delays.restartLatestDelay(transaction)) {
      return createError(
          Status.STATUS_UNAVAILABLE, round, state, ErrorCodes.UNAVAILABLE, "no timer can fire now");
    }
    return new Completed(
        newResponse(Status.STATUS_SAVED, round, state.getVersion()).build(), afterSave);
  }

  private static Outcome createAnswer(Status status, long round, long version, ByteString result) {
    return new Completed(newResponse(status, round, version).setResult(result).build(), null);
  }

  private static Outcome createErasedAnswer(
      Response.Builder response, RequestLookup.Duplicate duplicate, long erasedVersion) {
    response
        .setRejected(duplicate.rejected())
        .setErrorCode(ErrorCodes.ERASED)
        .setErrorMessage(
            "the request was %s at version %d, and its answer was erased at version %d"
                .formatted(
                    duplicate.rejected() ? "rejected" : "applied",
                    duplicate.version(),
                    erasedVersion));
    return new Completed(response.build(), null);
  }

  private static Outcome createUnsupported(long round, KeyState state, Request request) {
    return createError(
        Status.STATUS_UNAVAILABLE,
        round,
        state,
        ErrorCodes.UNSUPPORTED_COMMAND,
        OperationTable.describeUnsupported(request.getOperation(), request.getOperationVersion()));
  }

  private static Outcome createError(
      Status status, long round, KeyState state, String code, @Nullable String message) {
    Response response =
        newResponse(status, round, state.getVersion())
            .setErrorCode(Writes.truncateError(code))
            .setErrorMessage(Writes.truncateError(message))
            .build();
    return new Completed(response, null);
  }

  private static Response.Builder newResponse(Status status, long round, long version) {
    return Response.newBuilder().setStatus(status).setRound(round).setVersion(version);
  }
}
