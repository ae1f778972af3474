package io.orgledger.internal.execution;

import io.orgledger.api.Application;
import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.Query;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.base.Tracer;
import io.orgledger.internal.due.DueIndex;
import io.orgledger.internal.page.PageMissException;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response.Status;
import io.orgledger.internal.quarantine.QuarantineTable;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.time.TimeInterval;
import io.orgledger.internal.time.TimeSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Assembles the runners of an {@link Application}, and turns what they throw into outcomes. */
public final class ApplicationRunner implements OperationRunner {

  private final RequestRunner requests;
  private final DueWorkRunner dueWork;
  private final OutboxDispatcher dispatcher;
  private final InvocationInterceptor interceptor;
  private final TimeSource timeSource;
  private final ClusterStatus cluster;
  private final @Nullable Tracer tracer;

  /**
   * Creates a runner. {@link Scheduler#execute} must be callable from the threads on which outbox
   * handlers complete.
   *
   * @param handlerExecutors returns the executor for the handlers of one outbox
   */
  public ApplicationRunner(
      Application application,
      Scheduler scheduler,
      InvocationInterceptor interceptor,
      Metrics metrics,
      Supplier<Executor> handlerExecutors,
      TimeSource timeSource,
      MemoryBudget memory,
      ExecutionSettings settings) {
    this.interceptor = interceptor;
    this.timeSource = timeSource;
    cluster = settings.cluster();
    tracer = metrics.findTracer();
    var commands =
        new OperationTable<StateTransaction>(
            scheduler, interceptor, metrics, settings.slowCommandNanos());
    var queries =
        new OperationTable<StateReader>(
            scheduler, interceptor, metrics, settings.slowCommandNanos());
    var unsupportedWork = new UnsupportedWork(scheduler, metrics);
    var timers =
        new TimerRunner(
            commands,
            new CatchUpLimiter(scheduler, timeSource::getStoreMillis, application.getCommands()),
            unsupportedWork,
            metrics);
    var messages = new MessageTransitions(application.getMessages(), scheduler, interceptor);
    List<Application.OutboxBinding<?, ?>> bindings = new ArrayList<>(application.getOutboxes());
    if (!application.getMessages().isEmpty()) {
      bindings.add(messages.getOutboxBinding());
      addCommand(commands, messages.receiveCommand);
    }
    var outboxes = new OutboxTransitions(bindings, interceptor, unsupportedWork, metrics);
    Map<String, OutboxDispatcher.Lane> lanes = new LinkedHashMap<>();
    for (var binding : bindings) {
      lanes.computeIfAbsent(
          binding.outbox().name(),
          name -> {
            var account = memory.getAccount("outbox_" + name, MemoryBudget.Priority.BACKGROUND);
            return new OutboxDispatcher.Lane(
                new DeliveryPermits(
                    scheduler,
                    account,
                    settings.maxConcurrentDeliveries(),
                    settings.maxOverflowDeliveries()),
                name.equals(MessageTable.OUTBOX_NAME)
                    ? scheduler::execute
                    : handlerExecutors.get());
          });
    }
    var receiverPermits = new ReceiverPermits(scheduler, settings.maxConcurrentDeliveries());
    dispatcher =
        new OutboxDispatcher(
            outboxes,
            new DeliveryBarrier(timeSource, settings.cluster()),
            scheduler,
            metrics,
            lanes,
            receiverPermits);
    application.getCommands().forEach(command -> addCommand(commands, command));
    application.getCommands().forEach(commands::addAliases);
    application.getQueries().forEach(query -> addQuery(queries, query));
    addCommand(commands, outboxes.reportCommand);
    addCommand(commands, outboxes.renewCommand);
    requests =
        new RequestRunner(
            timeSource,
            settings.cluster(),
            commands,
            queries,
            new RenamedCommands(application.getCommands(), interceptor),
            new RestoreHolds(scheduler));
    dueWork =
        new DueWorkRunner(
            scheduler,
            timeSource,
            settings.cluster(),
            new TimerSelector(commands),
            timers,
            outboxes,
            new MessageSender(outboxes, messages, dispatcher, receiverPermits),
            dispatcher);
  }

  @Override
  public TimeInterval readTime() {
    return timeSource.readTime();
  }

  @Override
  public Deliveries getDeliveries() {
    return dispatcher;
  }

  @Override
  public QuarantineTable getQuarantine() {
    return interceptor.quarantine();
  }

  @Override
  public ClusterStatus getCluster() {
    return cluster;
  }

  @Override
  public Outcome runRequest(
      String key, long round, KeyState state, Request request, PagePins pins) {
    if (tracer == null || !request.hasTraceParent()) {
      return runOperation(key, round, state, request, pins);
    }
    Tracer.ActiveSpan span = tracer.startSpan("orgledger.command", request.getTraceParent(), 0);
    Outcome outcome = span.callAsCurrent(() -> runOperation(key, round, state, request, pins));
    span.setAttribute("orgledger.outcome", describeOutcome(outcome)).end(null);
    return outcome;
  }

  private static String describeOutcome(Outcome outcome) {
    if (!(outcome instanceof Completed completed)) {
      return "page_miss";
    }
    String errorCode = completed.response().getErrorCode();
    return errorCode.isEmpty() ? "completed" : errorCode;
  }

  private Outcome runOperation(
      String key, long round, KeyState state, Request request, PagePins pins) {
    interceptor.guard().setRequestInput(request.getInput());
    try {
      if (DueIndex.isIndexKey(key)) {
        return DueIndexRunner.runRequest(round, state, request, pins, readTime().latestMillis());
      }
      return request.getKind() == Request.Kind.KIND_WRITE
          ? requests.runWrite(key, round, state, request, pins)
          : requests.runQuery(key, round, state, request, pins);
    } catch (QuarantinedException e) {
      return Outcomes.createError(
          Status.STATUS_UNAVAILABLE, round, state, ErrorCodes.QUARANTINED, e.getMessage());
    } catch (PageMissException e) {
      return Outcomes.PAGE_MISS;
    } catch (RejectedException e) {
      return Outcomes.createError(
          Status.STATUS_REJECTED, round, state, e.getCode(), e.getMessage());
    } finally {
      interceptor.guard().setRequestInput(null);
    }
  }

  @Override
  public Outcome fireTimer(
      String key, long round, KeyState state, PagePins pins, Submitter submitter) {
    try {
      return dueWork.fireEarliest(key, round, state, pins, submitter);
    } catch (PageMissException e) {
      return Outcomes.PAGE_MISS;
    } catch (RejectedException e) {
      return Outcomes.createError(
          Status.STATUS_REJECTED, round, state, e.getCode(), e.getMessage());
    }
  }

  private static <I, R> void addCommand(
      OperationTable<StateTransaction> table, Command<I, R> command) {
    table.add(command, command::execute);
  }

  private static <I, R> void addQuery(OperationTable<StateReader> table, Query<I, R> query) {
    table.add(query, query::execute);
  }
}
