package io.orgledger.testkit.simulation;

import io.orgledger.internal.base.Scheduler;
import io.orgledger.internal.network.Network;
import io.orgledger.internal.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;

/**
 * One process and its protocol thread.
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
  private State state = State.RUNNING;
  private long wallOffsetMillis;
  private long lastTaskNanos;

  SimulatedProcess(SimulatedWorld world, String address, RandomGenerator random) {
    this.world = world;
    this.address = address;
    this.random = random;
    // System.nanoTime has an arbitrary origin, which may be negative.
    nanosOrigin = random.nextLong(-(1L << 50), 1L << 50);
    store = world.getStore().createClient(this);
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

  public State getState() {
    return state;
  }

  public boolean isAlive() {
    return state == State.RUNNING || state == State.PAUSED;
  }

  /** Like SIGKILL: its connections close, and new ones are refused. */
  public void crash() {
    if (isAlive()) {
      transitionTo(State.CRASHED);
      world.getNetwork().closeConnections(this);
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
    }
  }

  public void resume() {
    if (state == State.PAUSED) {
      transitionTo(State.RUNNING);
      world.schedule(0, this::runDeferredTasks);
    }
  }

  /** Moves the wall clock, in either direction. Monotonic time is unaffected. */
  public void jumpClock(Duration offset) {
    world.traceEvent(() -> address + " clock jumps by " + offset);
    wallOffsetMillis += offset.toMillis();
  }

  @Override
  public long getNanos() {
    return nanosOrigin + world.getNanos();
  }

  @Override
  public long getWallMillis() {
    return world.getWallMillis() + wallOffsetMillis;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    lastTaskNanos = Math.max(lastTaskNanos, world.getNanos() + world.sampleTaskDelayNanos());
    world.schedule(lastTaskNanos - world.getNanos(), () -> runTask(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return new Timer(Math.min(delayNanos, Long.MAX_VALUE / 2) + world.sampleTaskDelayNanos(), task);
  }

  /** Runs {@code task} in the current event, defers it during a pause, or drops it if dead. */
  void runTask(Runnable task) {
    if (state == State.RUNNING && deferredTasks.isEmpty()) {
      task.run();
    } else if (isAlive()) {
      deferredTasks.add(task);
    }
  }

  private void runDeferredTasks() {
    while (state == State.RUNNING && !deferredTasks.isEmpty()) {
      deferredTasks.remove().run();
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

    Timer(long delayNanos, Runnable task) {
      event = world.schedule(delayNanos, () -> runTask(() -> runUnlessCancelled(task)));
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
