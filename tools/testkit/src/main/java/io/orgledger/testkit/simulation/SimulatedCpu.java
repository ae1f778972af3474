package io.orgledger.testkit.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The event loop of a process whose work takes time. Like the production loop on one core, each
 * turn reads the inputs that have arrived, and then runs queued tasks for one slice.
 *
 * <p>A turn takes no time in the world. The process's clock runs ahead of the world's by the work
 * that the turn has done, and what the process sends leaves at that time.
 */
final class SimulatedCpu {
  private static final long TASK_SLICE_NANOS = MILLISECONDS.toNanos(20);

  /** Leaves the tasks a sixth of the core, the JVM's share of a machine saturated by packets. */
  private static final long INPUT_SLICE_NANOS = MILLISECONDS.toNanos(100);

  /** A new JVM spends this multiple of each cost on interpreting and compiling the code. */
  private static final double INITIAL_COLD_OVERHEAD = 2;

  /** The overhead falls by a factor of e with each such amount of work. */
  private static final double WARM_UP_WORK_NANOS = MILLISECONDS.toNanos(500);

  private final SimulatedWorld world;
  private final SimulatedProcess process;
  private final Queue<Input> inputs = new ArrayDeque<>();
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  private Machine machine;
  private double contention = 1;
  private double coldOverhead;
  private long busyUntilNanos;
  private long busyNanos;

  /** True while a turn runs or is scheduled. */
  private boolean turnPending;

  /** An urgent input overtakes the queued tasks, but not the inputs that arrived before it. */
  private record Input(long costNanos, boolean urgent, Runnable task) {}

  SimulatedCpu(SimulatedWorld world, SimulatedProcess process, Machine machine) {
    this.world = world;
    this.process = process;
    this.machine = machine;
  }

  CpuCosts getCosts() {
    return machine.costs();
  }

  void setMachine(Machine machine) {
    this.machine = machine;
  }

  void setContention(double factor) {
    contention = factor;
  }

  double getContention() {
    return contention;
  }

  void resetJvm() {
    coldOverhead = INITIAL_COLD_OVERHEAD;
  }

  long getBusyNanos() {
    return busyNanos - getLeadNanos();
  }

  /** Returns the time until the work done so far is complete. */
  long getLeadNanos() {
    return Math.max(0, busyUntilNanos - world.getNanos());
  }

  void chargeWork(long costNanos) {
    long elapsedNanos = (long) (costNanos * machine.slowdown() * contention * (1 + coldOverhead));
    coldOverhead /= 1 + costNanos / WARM_UP_WORK_NANOS;
    busyUntilNanos = Math.max(busyUntilNanos, world.getNanos()) + elapsedNanos;
    busyNanos += elapsedNanos;
  }

  /** Queues {@code task}, which does not run inside this call. */
  void addTask(Runnable task) {
    tasks.add(task);
    scheduleTurn();
  }

  /** Queues an input from the network or the store. */
  void addInput(long costNanos, boolean urgent, Runnable task) {
    inputs.add(new Input(costNanos, urgent, task));
    scheduleTurn();
  }

  void scheduleTurn() {
    if (!turnPending) {
      turnPending = true;
      world.getTurnScheduler().scheduleTurn(this);
    }
  }

  /** Touches no state of another process, so it may run in parallel with their turns. */
  void runTurn() {
    if (getLeadNanos() == 0) {
      chargeWork(machine.costs().wakeUpNanos());
    }
    long inputLimitNanos = getLeadNanos() + INPUT_SLICE_NANOS;
    while (!inputs.isEmpty() && mayRunUntil(inputLimitNanos)) {
      Input input = inputs.remove();
      chargeWork(input.costNanos());
      if (input.urgent()) {
        input.task().run();
      } else {
        tasks.add(input.task());
      }
    }
    long taskLimitNanos = getLeadNanos() + TASK_SLICE_NANOS;
    while (!tasks.isEmpty() && mayRunUntil(taskLimitNanos)) {
      chargeWork(machine.costs().taskNanos());
      tasks.remove().run();
    }
  }

  void finishTurn() {
    turnPending = false;
    if (isRunning() && !(inputs.isEmpty() && tasks.isEmpty())) {
      scheduleTurn();
    }
  }

  private boolean mayRunUntil(long leadNanos) {
    return isRunning() && getLeadNanos() < leadNanos;
  }

  private boolean isRunning() {
    return process.getState() == SimulatedProcess.State.RUNNING;
  }
}
