package io.orgledger.testkit.simulation.deploy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orgledger.testkit.simulation.Machine;
import io.orgledger.testkit.simulation.SimulatedWorld;
import io.orgledger.testkit.simulation.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Restarts replicas at a fixed interval, so a slow drain or join overlaps the next ones. */
public final class Deploy {
  /** From the start of a JVM to its first request to the store, on the median machine. */
  private static final Duration JVM_START_TIME = Duration.ofSeconds(4);

  static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration MAX_JOIN_TIME = Duration.ofSeconds(40);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** A join counts as complete once the replica holds this fraction of the mean number of keys. */
  private static final double JOINED_KEY_FRACTION = 0.95;

  /** The order of the two processes of one restart. */
  public enum Style {
    /** A replica drains, and then starts again on its machine under its name. */
    RESTART,
    /**
     * A replica starts on a new machine under a new name, and an old one drains once it is ready.
     */
    REPLACE
  }

  private final SimulatedWorld world;
  private final Fleet fleet;
  private final FleetSettings settings;
  private final BusyProfile drainProfile;
  private final BusyProfile joinProfile;

  /** The ready replicas whose restart has not begun, oldest first. */
  private final Queue<SimulatedReplica> idleReplicas = new ArrayDeque<>();

  private final Samples exitSeconds = new Samples();
  private final Samples joinSeconds = new Samples();

  Deploy(SimulatedWorld world, Fleet fleet, FleetSettings settings) {
    this.world = world;
    this.fleet = fleet;
    this.settings = settings;
    drainProfile = new BusyProfile(world, DRAIN_TIMEOUT.toSeconds());
    joinProfile = new BusyProfile(world, MAX_JOIN_TIME.toSeconds() / 2);
  }

  /** Returns the load of the draining replicas, from SIGTERM. */
  public BusyProfile getDrainProfile() {
    return drainProfile;
  }

  /** Returns the load of the new replicas, from their readiness. */
  public BusyProfile getJoinProfile() {
    return joinProfile;
  }

  /** Returns the times from SIGTERM to exit. */
  public Samples getExitSeconds() {
    return exitSeconds;
  }

  /** Returns the times from readiness until a replica holds 95% of its keys, at most 40 s. */
  public Samples getJoinSeconds() {
    return joinSeconds;
  }

  /** Restarts the oldest replica {@code restartCount} times, and waits for the drains and joins. */
  void run(Style style, int restartCount, Duration interval) {
    idleReplicas.addAll(fleet.getServingReplicas());
    for (int index = 0; index < restartCount; index++) {
      world.schedule(
          index * interval.toNanos(),
          () ->
              pollUntil(
                  () -> !idleReplicas.isEmpty(),
                  world.getNanos(),
                  seconds -> restartReplica(style, idleReplicas.remove())));
    }
    world.waitUntil(
        () -> exitSeconds.getCount() == restartCount && joinSeconds.getCount() == restartCount,
        interval.multipliedBy(restartCount).plusMinutes(2));
  }

  private void restartReplica(Style style, SimulatedReplica old) {
    switch (style) {
      case RESTART -> drainReplica(old, () -> startReplica(old.getName(), () -> {}));
      case REPLACE -> startReplica(old.getName() + "-new", () -> drainReplica(old, () -> {}));
    }
  }

  private void drainReplica(SimulatedReplica replica, Runnable onExit) {
    drainProfile.addProcess(replica.getProcess());
    replica.drain(DRAIN_TIMEOUT);
    pollUntil(
        () -> !replica.getProcess().isAlive(),
        world.getNanos(),
        seconds -> {
          exitSeconds.addValue(seconds);
          onExit.run();
        });
  }

  private void startReplica(String name, Runnable onReady) {
    Machine machine = fleet.getMachine(name);
    world.schedule(
        (long) (JVM_START_TIME.toNanos() * machine.slowdown()),
        () -> {
          SimulatedReplica replica = fleet.startReplica(name);
          replica.getProcess().setColdMachine(machine);
          pollUntil(
              replica::isReady,
              world.getNanos(),
              seconds -> {
                idleReplicas.add(replica);
                measureJoin(replica);
                onReady.run();
              });
        });
  }

  private void measureJoin(SimulatedReplica replica) {
    long readyNanos = world.getNanos();
    joinProfile.addProcess(replica.getProcess());
    pollUntil(
        () ->
            replica.getHeldKeyCount() >= JOINED_KEY_FRACTION * settings.keysPerReplica()
                || world.getNanos() - readyNanos >= MAX_JOIN_TIME.toNanos(),
        readyNanos,
        joinSeconds::addValue);
  }

  /** Passes the seconds since {@code startNanos} to {@code action} once {@code condition} holds. */
  private void pollUntil(BooleanSupplier condition, long startNanos, Consumer<Double> action) {
    if (condition.getAsBoolean()) {
      action.accept((world.getNanos() - startNanos) / 1e9);
    } else {
      world.schedule(POLL_INTERVAL_NANOS, () -> pollUntil(condition, startNanos, action));
    }
  }
}
