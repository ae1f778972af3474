package io.orgledger.testkit.simulation.cluster;

import io.orgledger.api.Application;
import io.orgledger.api.ErrorCodes;
import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.execution.ApplicationRunner;
import io.orgledger.internal.execution.ExecutionSettings;
import io.orgledger.internal.execution.InvocationInterceptor;
import io.orgledger.internal.execution.Messages;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.head.ReadReservation;
import io.orgledger.internal.head.StoredKeyLoader;
import io.orgledger.internal.page.PageFailure;
import io.orgledger.internal.page.PagePins;
import io.orgledger.internal.page.StateSettings;
import io.orgledger.internal.proto.Head;
import io.orgledger.internal.proto.Request;
import io.orgledger.internal.proto.Response;
import io.orgledger.internal.proto.Snapshot;
import io.orgledger.internal.state.KeyState;
import io.orgledger.internal.state.PagedStateStore;
import io.orgledger.internal.state.StateStore;
import io.orgledger.internal.store.CorruptObjectException;
import io.orgledger.internal.store.StoreClient;
import io.orgledger.internal.time.TimeSource;
import io.orgledger.testkit.audit.StoreAudit;
import io.orgledger.testkit.simulation.SimulatedProcess;

/** A process that answers queries from the store alone. It reports damage as unavailable. */
final class SimulatedReader {
  private final StoreAudit audit;
  private final SimulatedProcess process;
  private final StateStore states;
  private final StoredKeyLoader loader;
  private final OperationRunner runner;

  SimulatedReader(SimulatedProcess process, StoreAudit audit, Application application) {
    this.audit = audit;
    this.process = process;
    Metrics metrics = new Metrics();
    StoreClient store = new StoreClient(process.getStore(), process, () -> true);
    // Without a cache, every read proves that all of its pages exist.
    states =
        new PagedStateStore(
            process, store, store, metrics, StateSettings.DEFAULT.withCacheBytes(0));
    loader = new StoredKeyLoader(store, states);
    runner =
        new ApplicationRunner(
            application,
            process,
            InvocationInterceptor.create(process, process.getStore(), metrics),
            metrics,
            () -> process::execute,
            new TimeSource(process, () -> 0),
            new MemoryBudget(Integer.MAX_VALUE),
            ExecutionSettings.DEFAULT);
  }

  void read(Request query, Call call) {
    new Read(query, call, audit.getHead(query.getKey())).start();
  }

  private final class Read {
    private final Request query;
    private final Call call;
    private final Head headAtStart;
    private final PagePins pins = new PagePins();

    Read(Request query, Call call, Head headAtStart) {
      this.query = query;
      this.call = call;
      this.headAtStart = headAtStart;
    }

    void start() {
      MemoryBudget.Account account =
          new MemoryBudget(Integer.MAX_VALUE).getAccount("read", MemoryBudget.Priority.LOAD);
      loader.load(
          query.getKey(),
          new ReadReservation(account, process),
          result -> {
            if (result instanceof StoredKeyLoader.Loaded loaded) {
              runQuery(loaded.state(), loaded.round());
            } else if (result instanceof StoredKeyLoader.Corrupt corrupt && corrupt.isTransient()) {
              call.complete(
                  Messages.createError(
                      Response.Status.STATUS_UNAVAILABLE,
                      ErrorCodes.UNAVAILABLE,
                      corrupt.reason()));
            } else if (result instanceof StoredKeyLoader.Corrupt corrupt) {
              reportDamage(corrupt.reason());
            } else {
              runQueryOnEmptyState();
            }
          });
    }

    private void runQueryOnEmptyState() {
      try {
        runQuery(states.openState(query.getKey(), Snapshot.getDefaultInstance()), 0);
      } catch (CorruptObjectException e) {
        throw new AssertionError("the empty snapshot is corrupt", e);
      }
    }

    private void runQuery(KeyState state, long round) {
      if (runner.runRequest(query.getKey(), round, state, query, pins)
          instanceof OperationRunner.Completed completed) {
        call.complete(completed.response());
        return;
      }
      state.loadPages(
          pins,
          result -> {
            if (!(result instanceof PageFailure failure)) {
              runQuery(state, round);
            } else if (failure.absent() && !audit.getHead(query.getKey()).equals(headAtStart)) {
              read(query, call);
            } else {
              reportDamage(failure.reason());
            }
          });
    }

    private void reportDamage(String reason) {
      call.complete(Messages.createError(Response.Status.STATUS_UNAVAILABLE, "damaged", reason));
    }
  }
}
