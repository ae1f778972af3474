package io.orgledger.internal.base;

/** Cancels the callbacks of a component when it closes. */
public final class Lifetime {
  private boolean active = true;

  public boolean isActive() {
    return active;
  }

  public void close() {
    active = false;
  }

  /** Returns a task that runs {@code task} unless this lifetime has been closed by then. */
  public Runnable bindTask(Runnable task) {
    return () -> {
      if (active) {
        task.run();
      }
    };
  }
}
