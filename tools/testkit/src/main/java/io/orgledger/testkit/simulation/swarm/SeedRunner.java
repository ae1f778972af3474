package io.orgledger.testkit.simulation.swarm;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Runs a range of seeds on several threads. */
public final class SeedRunner {
  private SeedRunner() {}

  /**
   * Runs the seeds from {@code firstSeed}, in ascending order of their starts.
   *
   * @param onResult is called by one thread at a time, and returns false to start no further seed
   */
  public static void runSeeds(
      long firstSeed, long seedCount, int threadCount, Predicate<Simulation.Result> onResult)
      throws InterruptedException, ExecutionException {
    AtomicLong nextIndex = new AtomicLong();
    AtomicBoolean stopped = new AtomicBoolean();
    Callable<Void> worker =
        () -> {
          for (long index = nextIndex.getAndIncrement();
              index < seedCount && !stopped.get();
              index = nextIndex.getAndIncrement()) {
            Simulation.Result result = Simulation.run(firstSeed + index, null);
            synchronized (stopped) {
              if (!onResult.test(result)) {
                stopped.set(true);
              }
            }
          }
          return null;
        };
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      List<Future<Void>> workers = new ArrayList<>();
      for (int index = 0; index < threadCount; index++) {
        workers.add(executor.submit(worker));
      }
      for (Future<Void> future : workers) {
        future.get();
      }
    } finally {
      stopped.set(true);
      executor.shutdown();
    }
  }
}
