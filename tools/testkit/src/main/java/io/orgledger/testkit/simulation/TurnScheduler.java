package io.orgledger.testkit.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Starts the turns of all event loops on whole milliseconds. No turn sees the outputs of another
 * that starts at the same time, so they can run on several threads with the same result.
 */
final class TurnScheduler {
  private static final long QUANTUM_NANOS = MILLISECONDS.toNanos(1);

  private final SimulatedWorld world;
  private final Map<Long, List<SimulatedCpu>> batchesByStartNanos = new HashMap<>();

  TurnScheduler(SimulatedWorld world) {
    this.world = world;
  }

  /**
   * Schedules a turn of {@code cpu}. That of a busy core is rounded down, and continues where the
   * previous one ends, so a backlog leaves no idle time.
   */
  void scheduleTurn(SimulatedCpu cpu) {
    long nowNanos = world.getNanos();
    long startNanos =
        (nowNanos + Math.max(cpu.getLeadNanos(), QUANTUM_NANOS - 1))
            / QUANTUM_NANOS
            * QUANTUM_NANOS;
    List<SimulatedCpu> batch = batchesByStartNanos.get(startNanos);
    if (batch == null) {
      List<SimulatedCpu> newBatch = new ArrayList<>();
      batchesByStartNanos.put(startNanos, newBatch);
      world.schedule(startNanos - nowNanos, () -> runBatch(newBatch));
      batch = newBatch;
    }
    batch.add(cpu);
  }

  private void runBatch(List<SimulatedCpu> batch) {
    batchesByStartNanos.remove(world.getNanos());
    world.runIndependentTasks(batch.size(), index -> batch.get(index).runTurn());
    batch.forEach(SimulatedCpu::finishTurn);
  }
}
