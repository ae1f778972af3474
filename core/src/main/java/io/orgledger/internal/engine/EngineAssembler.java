package io.orgledger.internal.engine;

import io.orgledger.internal.base.MemoryBudget;
import io.orgledger.internal.base.Metrics;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.execution.OperationRunner;
import io.orgledger.internal.membership.Membership;
import io.orgledger.internal.store.StoreHealth;
import io.orgledger.internal.time.TimeSource;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;

/** Builds one engine from what it does not share with the others of its process. */
public final class EngineAssembler {
  private final Scheduler scheduler;
  private final Executor executor;
  private final Executor urgentExecutor;
  private final StoreHealth store;
  private final TimeSource timeSource;
  private final OperationRunner runner;
  private final Metrics metrics;
  private final EngineSettings settings;
  private final MemoryBudget memory;

  /**
   * Both executors run tasks on the engine's thread, and are called from any thread. The tasks of
   * {@code executor} run in order, and those of {@code urgentExecutor} overtake them.
   */
  public EngineAssembler(
      Scheduler scheduler,
      Executor executor,
      Executor urgentExecutor,
      StoreHealth store,
      TimeSource timeSource,
      OperationRunner runner,
      Metrics metrics,
      EngineSettings settings,
      MemoryBudget memory) {
    this.scheduler = scheduler;
    this.executor = executor;
    this.urgentExecutor = urgentExecutor;
    this.store = store;
    this.timeSource = timeSource;
    this.runner = runner;
    this.metrics = metrics;
    this.settings = settings;
    this.memory = memory;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  MemoryBudget getMemory() {
    return memory;
  }

  LogEngine createEngine(boolean isPrimary, Membership membership, LogEngine.Listener listener) {
    return new LogEngine(
        scheduler,
        store,
        timeSource,
        runner,
        metrics,
        settings,
        memory,
        isPrimary,
        membership,
        listener);
  }

  /**
   * Returns a mailbox from this engine's thread to that of {@code receiver}, whose tasks pass
   * through {@code wrapper} when they are sent.
   */
  Mailbox openMailbox(EngineAssembler receiver, UnaryOperator<Runnable> wrapper) {
    return new Mailbox(
        scheduler,
        task -> receiver.executor.execute(wrapper.apply(task)),
        task -> receiver.urgentExecutor.execute(wrapper.apply(task)));
  }
}
