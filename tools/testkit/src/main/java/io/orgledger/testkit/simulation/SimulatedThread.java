package io.orgledger.testkit.simulation;

import com.google.protobuf.ByteString;
import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.proto.ZonalSet;
import io.orgledger.internal.store.ForwardingObjectStore;
import io.orgledger.internal.store.ObjectStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The thread of a secondary engine. It shares the clock, the CPU and the faults of its process, and
 * can also stall by itself.
 */
public final class SimulatedThread implements Scheduler {
  private final SimulatedProcess process;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final DoubleSupplier cpuLoad;
  private int stallCount;

  public SimulatedThread(SimulatedProcess process) {
    this.process = process;
    cpuLoad = process.createProcessLoadSampler();
  }

  /** Returns a client of the process's store whose callbacks run on this thread. */
  public ObjectStore openStore() {
    return new ThreadStore(process.getStore());
  }

  /** Defers the thread's events until the returned action has run. */
  public Runnable stall() {
    stallCount++;
    return () -> process.execute(this::endStall);
  }

  private void endStall() {
    stallCount--;
    while (stallCount == 0 && !deferredTasks.isEmpty()) {
      deferredTasks.remove().run();
    }
  }

  private void runTask(Runnable task) {
    if (stallCount > 0) {
      deferredTasks.add(task);
    } else {
      task.run();
    }
  }

  @Override
  public long getNanos() {
    return process.getNanos();
  }

  @Override
  public long getWallMillis() {
    return process.getWallMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return process.getRandom();
  }

  @Override
  public double sampleCpuLoad() {
    return cpuLoad.getAsDouble();
  }

  @Override
  public void execute(Runnable task) {
    process.execute(() -> runTask(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return startTimer(expiry -> process.schedule(delayNanos, expiry), task);
  }

  @Override
  public Cancellable scheduleUrgently(long delayNanos, Runnable task) {
    return startTimer(expiry -> process.scheduleUrgently(delayNanos, expiry), task);
  }

  /** The timer can still be cancelled while a stall defers it. */
  private Cancellable startTimer(Function<Runnable, Cancellable> starter, Runnable task) {
    var lifetime = new Lifetime();
    Cancellable timer = starter.apply(() -> runTask(lifetime.bindTask(task)));
    return () -> {
      lifetime.close();
      timer.cancel();
    };
  }

  private final class ThreadStore extends ForwardingObjectStore {
    ThreadStore(ObjectStore delegate) {
      super(delegate);
    }

    private <T> Consumer<T> bindToThread(Consumer<T> callback) {
      return result -> runTask(() -> callback.accept(result));
    }

    @Override
    public void get(GetRequest request, Consumer<GetResult> callback) {
      super.get(request, bindToThread(callback));
    }

    @Override
    public void put(
        String name, ByteString body, PutCondition condition, Consumer<PutResult> callback) {
      super.put(name, body, condition, bindToThread(callback));
    }

    @Override
    public void list(
        String prefix, @Nullable String continuationToken, Consumer<ListResult> callback) {
      super.list(prefix, continuationToken, bindToThread(callback));
    }

    @Override
    public void delete(List<String> names, Consumer<DeleteResult> callback) {
      super.delete(names, bindToThread(callback));
    }

    @Override
    public ObjectStore openZonalBucket(ZonalSet set, int index) {
      return new ThreadStore(super.openZonalBucket(set, index));
    }
  }
}
