package io.orgledger.testkit.simulation;

import static java.util.Objects.requireNonNull;

import io.orgledger.internal.base.Lifetime;
import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One process and its protocol thread. Its work takes no time until it is given a {@link Machine}.
 *
 * <p>RUNNING and PAUSED alternate by {@link #pause} and {@link #resume}. {@link #crash} and {@link
 * #powerOff} end either for good. Requests and messages that it has already sent still arrive.
 */
public final class SimulatedProcess implements Scheduler {
  /** The life cycle of a process. */
  public enum State {
    RUNNING,
    PAUSED,
    CRASHED,
    POWERED_OFF
  }

  private final SimulatedWorld world;
  private final String address;
  private final RandomGenerator random;
  private final long nanosOrigin;
  private final ObjectStore store;
  private final SimulatedNetwork.Endpoint endpoint;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Set<ConnectionEnd<?>> connectionEnds = new LinkedHashSet<>();
  private State state = State.RUNNING;
  private @Nullable SimulatedCpu cpu;
  private long loadSampleNanos;
  private long loadSampleBusyNanos;
  private double externalCpuLoad;
  private long wallOffsetMillis;
  private long lastTaskNanos;
  private long pauseStartNanos;
  private long pausedNanos;

  SimulatedProcess(SimulatedWorld world, String address, RandomGenerator random) {
    this.world = world;
    this.address = address;
    this.random = random;
    // System.nanoTime has an arbitrary origin, which may be negative.
    nanosOrigin = random.nextLong(-(1L << 50), 1L << 50);
    store =
        world.getFeatureLevels().wrapStore(world.getZones().createClient(world.getStore(), this));
    endpoint = world.getNetwork().createEndpoint(this);
  }

  public String getAddress() {
    return address;
  }

  public ObjectStore getStore() {
    return store;
  }

  public Network getNetwork() {
    return endpoint;
  }

  SimulatedNetwork.Endpoint getEndpoint() {
    return endpoint;
  }

  /** Returns the open ends of connections between clients and replicas. */
  Set<ConnectionEnd<?>> getConnectionEnds() {
    return connectionEnds;
  }

  public State getState() {
    return state;
  }

  public boolean isAlive() {
    return state == State.RUNNING || state == State.PAUSED;
  }

  /** Makes all later work take time on {@code machine}, which may replace an earlier one. */
  public void setMachine(Machine machine) {
    world.traceEvent(() -> address + " runs at a slowdown of " + machine.slowdown());
    if (cpu == null) {
      cpu = new SimulatedCpu(world, this, machine);
    }
    cpu.setMachine(machine);
  }

  /** Like {@link #setMachine}, with a JVM that has yet to compile the code. */
  public void setColdMachine(Machine machine) {
    setMachine(machine);
    requireNonNull(cpu).resetJvm();
  }

  /** Leaves a process that has a machine one part in {@code factor} of its core; initially 1. */
  public void setContention(double factor) {
    if (cpu != null) {
      world.traceEvent(() -> address + " has a contention of " + factor);
      cpu.setContention(factor);
    }
  }

  /** Adds {@code load} to each {@link #sampleCpuLoad}, without slowing the process. */
  public void setExternalCpuLoad(double load) {
    externalCpuLoad = load;
  }

  public CpuCosts getCosts() {
    return cpu == null ? CpuCosts.NONE : cpu.getCosts();
  }

  /** Adds work to the current task, which delays all that the process does after it. */
  public void chargeCpu(long costNanos) {
    if (cpu != null) {
      cpu.chargeWork(costNanos);
    }
  }

  /** Returns the CPU time that the process has used. */
  public long getBusyNanos() {
    return cpu == null ? 0 : cpu.getBusyNanos();
  }

  boolean hasMachine() {
    return cpu != null;
  }

  /** Returns the time until the work done so far is complete, and its outputs leave. */
  long getLeadNanos() {
    return cpu == null ? 0 : cpu.getLeadNanos();
  }

  /** Like SIGKILL: its connections close, and new ones are refused. */
  public void crash() {
    if (isAlive()) {
      transitionTo(State.CRASHED);
      world.getNetwork().closeConnections(this);
      List.copyOf(connectionEnds).forEach(end -> end.close("the process has exited"));
    }
  }

  /** Stops the process with no sign to its peers. */
  public void powerOff() {
    if (isAlive()) {
      transitionTo(State.POWERED_OFF);
    }
  }

  /** Like SIGSTOP: timers, responses and messages wait, while the clocks advance. */
  public void pause() {
    if (state == State.RUNNING) {
      transitionTo(State.PAUSED);
      pauseStartNanos = world.getNanos();
    }
  }

  public void resume() {
    if (state == State.PAUSED) {
      transitionTo(State.RUNNING);
      pausedNanos += world.getNanos() - pauseStartNanos;
      world.schedule(0, this::runDeferredTasks);
    }
  }

  /** Alternates pauses and runs, and returns the action that ends that. */
  public Runnable pauseRepeatedly(Duration pauseDuration, Duration runDuration) {
    Lifetime lifetime = new Lifetime();
    pauseRepeatedly(lifetime, pauseDuration.toNanos(), runDuration.toNanos());
    return () -> {
      lifetime.close();
      resume();
    };
  }

  private void pauseRepeatedly(Lifetime lifetime, long pauseNanos, long runNanos) {
    pause();
    world.schedule(pauseNanos, lifetime.bindTask(this::resume));
    world.schedule(
        pauseNanos + runNanos,
        lifetime.bindTask(() -> pauseRepeatedly(lifetime, pauseNanos, runNanos)));
  }

  /** Moves the wall clock, in either direction. Monotonic time is unaffected. */
  public void jumpClock(Duration offset) {
    world.traceEvent(() -> address + " clock jumps by " + offset);
    wallOffsetMillis += offset.toMillis();
  }

  @Override
  public long getNanos() {
    return nanosOrigin + world.getNanos() + getLeadNanos();
  }

  @Override
  public long getWallMillis() {
    return world.getWallMillisAfter(getLeadNanos()) + wallOffsetMillis;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public DoubleSupplier createProcessLoadSampler() {
    long[] previous = {world.getNanos(), getBusyNanos()};
    return () -> {
      double load = (double) (getBusyNanos() - previous[1]) / (world.getNanos() - previous[0] + 1);
      previous[0] = world.getNanos();
      previous[1] = getBusyNanos();
      return cpu == null ? load : load / cpu.getContention();
    };
  }

  @Override
  public double sampleCpuLoad() {
    long elapsedNanos = world.getNanos() - loadSampleNanos;
    long busyNanos = getBusyNanos() - loadSampleBusyNanos;
    loadSampleNanos += elapsedNanos;
    loadSampleBusyNanos += busyNanos;
    return externalCpuLoad + (double) busyNanos / (elapsedNanos + 1);
  }

  @Override
  public long getPausedNanos() {
    return pausedNanos;
  }

  @Override
  public void execute(Runnable task) {
    if (cpu != null) {
      cpu.addTask(task);
      return;
    }
    lastTaskNanos = Math.max(lastTaskNanos, world.getNanos() + world.sampleTaskDelayNanos());
    world.schedule(lastTaskNanos - world.getNanos(), () -> runTask(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return new Timer(delayNanos, /* urgent= */ false, task);
  }

  @Override
  public Cancellable scheduleUrgently(long delayNanos, Runnable task) {
    return new Timer(delayNanos, /* urgent= */ true, task);
  }

  /** Sends one packet out of the simulated network, and runs {@code onSent} outside the process. */
  public void sendPacket(Runnable onSent) {
    chargeCpu(getCosts().packetNanos());
    world.schedule(getLeadNanos(), onSent);
  }

  /** Runs {@code task} once the process has spent {@code costNanos} on reading an input. */
  void receiveInput(long costNanos, boolean urgent, Runnable task) {
    if (cpu != null && isAlive()) {
      cpu.addInput(costNanos, urgent, task);
    } else {
      runTask(task);
    }
  }

  /**
   * Runs {@code task} in the current event, defers it while busy or paused, or drops it if dead.
   */
  private void runTask(Runnable task) {
    if (cpu != null && isAlive()) {
      cpu.addTask(task);
    } else if (state == State.RUNNING && deferredTasks.isEmpty()) {
      task.run();
    } else if (isAlive()) {
      deferredTasks.add(task);
    }
  }

  private void runDeferredTasks() {
    while (state == State.RUNNING && !deferredTasks.isEmpty()) {
      deferredTasks.remove().run();
    }
    if (cpu != null) {
      cpu.scheduleTurn();
    }
  }

  private void transitionTo(State newState) {
    world.traceEvent(() -> address + " is " + newState);
    state = newState;
  }

  /** A task that can still be cancelled while a pause defers it. */
  private final class Timer implements Cancellable {
    private final Cancellable event;
    private boolean cancelled;

    Timer(long delayNanos, boolean urgent, Runnable task) {
      Runnable expiry = () -> runUnlessCancelled(task);
      event =
          world.schedule(
              Math.min(delayNanos, Long.MAX_VALUE / 2)
                  + getLeadNanos()
                  + world.sampleTaskDelayNanos(),
              urgent ? () -> receiveInput(0, urgent, expiry) : () -> runTask(expiry));
    }

    private void runUnlessCancelled(Runnable task) {
      if (!cancelled) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      event.cancel();
    }
  }
}
