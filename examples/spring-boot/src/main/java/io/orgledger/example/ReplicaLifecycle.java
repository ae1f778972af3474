package io.orgledger.example;

import io.orgledger.api.Replica;
import java.time.Duration;
import org.springframework.context.SmartLifecycle;
import org.springframework.stereotype.Component;

/** Starts the replica before the web server, and drains it after the last HTTP request. */
@Component
class ReplicaLifecycle implements SmartLifecycle {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  private final Replica replica;
  private volatile boolean running;

  ReplicaLifecycle(Replica replica) {
    this.replica = replica;
  }

  /** Lower phases start earlier and stop later; the web server's is near the maximum. */
  @Override
  public int getPhase() {
    return 0;
  }

  @Override
  public void start() {
    replica.start();
    running = true;
  }

  @Override
  public void stop() {
    replica.drain(DRAIN_TIMEOUT);
    running = false;
  }

  @Override
  public boolean isRunning() {
    return running;
  }

  /** A drained replica cannot start again. */
  @Override
  public boolean isPauseable() {
    return false;
  }
}
